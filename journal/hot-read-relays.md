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
- **A relay has its own response buffer,** and takes it only after the fetch, so that neither its disk nor a slow group delays other readers.

## An independent test

A model that had not written the code had 32 clients read a file at once, after each append, overwrite or replacement, and compared the bytes. Two nodes were killed or paused during the reads, or had
damaged replicas. It ran 44 rounds on six nodes, 29 with erasure coding turned on, and 49 with half of the nodes at 0.2.0 and only pauses. All bytes were right, and no read failed.

**It found a hang.** Relayed responses first shared the node's read buffer, which reads of a hung disk never release. The relay still answered pings, so its readers waited, and with four nodes
every hedge went to that relay. In two runs of two, reads of groups without that node took 50 s, until the disk responded; without relays they took 0.3 s. With the separate buffer they take 0.7 s.
A reader also returns to the group after 10 s. Test: `HungDiskOfTheOnlyRelayDelaysNoRead`.

### The second test, and the default

Another model had 30 mounts read a file of 8 MiB at once, after each replacement or overwrite, on seven nodes. In 114 rounds, relays returned over 4 GiB. The rounds had killed, paused, erased
or damaged relays and members, relays that were cut off from two members, evictions during the reads, a deletion or replacement of the open file, a snapshot, and coding. **All bytes were right,** and the slowest
round took 1.1 s. An evicted client's old descriptors gave `EIO`, and those of a revoked key `EACCES`. After the accepted loss of all three members, reads gave the right bytes or `EIO`.
A relay fetches with the server key, but checks the reader's role first (`RelaysOnlyTheDataPoolToClients`).

Relays are therefore the default at feature level 2. The gain at the design size outweighs the slower unrelated writes on 64 nodes, which last only as long as the reads.
The fragments of coded segments are not relayed, so a file that is older than the coding delay may gain less. That is not measured.

## Measurements

`scripts/scale.sh shared-files --mounts 1008 --count 8` ran on 24 client hosts, 16 hosts with 64 storage nodes, and 2 metadata hosts, of 3 or 4 vCPUs. Runs without and with relays alternated. Steal time was not examined.

| 1,008 mounts | Without relays | With relays |
| --- | --- | --- |
| Read 8 MiB at once: the median mount, in s | 6.6; 7.3; 6.7 | **2.1; 2.4; 2.1** |
| The last mount | 9.3; 10.3; 9.5 | **4.5; 4.8; 6.0** |
| An unrelated small file meanwhile: median, longest (ms) | 16, 63; 16, 163; 19, 149 | 16, 333; 51, 594; 21, 276 |
| The same before the reads: median | 17; 17; 17 | 20; 40; 29 |

Each client host receives 336 MiB, which takes 1.7 s at 200 MiB/s, so the median is near that limit. **The cost:** for those seconds all storage hosts are busy instead of three, and the longest unrelated write is two to five times as long.

### At the design size

One run each of `shared-files --mounts 4046 --count 2 --seconds 12` at 0385055a, with 119 client hosts and 600 storage nodes on 87 hosts. Steal time of client hosts was about 19% in the runs around them.

| 4,046 mounts | Without relays | With relays |
| --- | --- | --- |
| Read 2 MiB at once: the median mount, and the last (s) | 13.2, 16.7 | **3.6, 4.9** |
| An unrelated small file meanwhile: median, longest (ms) | 67, 1,403 | 17, 1,018 |
| Start a copy of the Python interpreter: the median mount, and the last (s) | 6.6, 13.6 | 4.8, 13.1 |
| An unrelated small file meanwhile | 115, 911 | 18, 53 |

Without relays, the reads outlasted their phase and so staggered the starts; its last two rows are no fair comparison. The last starts with relays were on hosts with much steal time.
Here relays also protect the unrelated client, unlike with 64 nodes. A step of the main job to 20,000 files/s was no better with them, because it lacked CPU time everywhere.

## A log that all follow, and a directory's owner

These do not depend on relays. Each range covers the six runs.

| With 1,008 mounts | Median (ms) | Longest |
| --- | --- | --- |
| An append, while each mount polls the file every second | 67 to 79 in four runs; 131; 311 | 151 to 794 |
| An unrelated small file on the same shard meanwhile | 18 to 28 in four runs; 54; 143 | 81 to 452 |
| `chown` of the directory | 119 to 416 | 179 to 507 |

In the two slow runs, the unrelated file was already twice as slow before the load. An append costs two requests for each follower, a poll and its answer, so about 70 µs per follower.
It cannot skip a mount that has read nothing since the last append, because that kernel uses the file's size without asking (`kernel-file-cache.md`).
Sending the answer with the next poll would halve the requests, but delay that poll by the kernel's update.

### A window of 64 checks

The shard sent all checks of a change at once, and other requests then queued behind the answers. Now one change has 64 in flight, and a check stops counting after 20 ms, so that slow or dead mounts delay no other check.

| Median, longest (ms) | An unrelated small file | An append | `chown`, median |
| --- | --- | --- | --- |
| 500 mounts on one loaded machine, all checks at once | 16, 325; 19, 141 | 203; 62 | 381; 171 |
| The same with the window, alternating | 12, 190; 9, 117 | 101; 86 | 296; 211 |
| 4,046 mounts at the design size, with the window | 44, 182; when idle 18, 54 | 956 | 1,275 |

The one-machine runs are noisy, and the design size was not run without the window. There, an unrelated file waits for a twentieth of an append. The append itself costs 0.24 ms per follower,
against 0.07 ms on other machines with 1,008 followers and no window, so the window may cost the writer up to a factor of three.

Both runs at the design size ended with evictions that the scenario caused. Hosts began to unmount before the last `chown` had ended, `fusermount3 -u` failed on most of them, and the script then killed its
mounts. The last `chown` waited 14 s for those. The probable cause of that failure is the mount's own access to the directory, by which it updates its kernel. Hosts now wait for the coordinator.
