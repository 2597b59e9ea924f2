# Files that every client uses at once

## Problem

On one machine, 299 mounts read one new file of 24 MiB at the same time. Six of 36 nodes sent all 7,390 MiB, and three of them 1,700 MiB each. At the design size
that is 32 GiB from each of three nodes for a program of that size. The main job has the same case: a fifth of its tasks read one reference file, which is new to every mount at the start of a burst.

## Question for several machines

One machine has no network limit, so it shows only who sends the bytes. With 1,000 mounts on real hosts: how long does that read take with and without relays, how much does
it delay an unrelated client, and what does an append cost while all of them follow the log?

## Options

| Option | Problem |
| --- | --- |
| More replicas of hot segments, through the map | It takes epochs and copies, while the burst lasts seconds. Not built |
| Clients serve each other | They would need listening ports and each other's trust. Not built |
| Clients always read large ranges through a node chosen by hash | Every cold read pays a second hop. Not built |
| **A member redirects readers of a hot range to a relay** | One more round trip, and only while the range is hot |

A segment's bytes never change, so a relay needs no invalidation, and nothing is stored. With D readers and R relays, the group sends R copies and each relay D / R, so R grows with the square root of D.

- **A hedge goes to another relay,** not to the group. Relays are slow exactly when all clients read, and every new client has a retry budget, so direct hedges would bring the load back.
- **The first choice of relays was uneven.** With a hash for each relay and a search for the next eligible node, one of 12 nodes sent 28% of the bytes, against 33% without relays. Even spacing by bit reversal gave 25%,
  because the group's members passed their shares to one neighbor. The positions now refer to the eligible nodes only.
- **A relay takes its read buffer only after the fetch.** Otherwise two nodes that relay each other's segments could fill their buffers with waiting reads.
