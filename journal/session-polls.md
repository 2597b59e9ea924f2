# The cost of idle session polls

## Problem

A client renews its lease on each shard with a long poll that lasts 2.5 s. 4,000 clients with sessions
on 32 shards would send 51,000 polls a second without doing any work, and this was suspected of
limiting the main job.

## Measurement

The main job ran at 1,112 files/s through 4,000 library clients, on 32 metadata servers and 12 storage
nodes on tmpfs, without the shared listing. Processor time was summed over 20 s after a warm-up of 60 s.
A session closes after 60 s without use, so the clients had 24,300 sessions, not 128,000, and sent 9,700
polls a second. That is still 43% of the requests to the metadata servers.

Each of three machines with 8 vCPUs ran all three variants, in two different orders. Three more machines
ran out of memory or missed the rate, and are left out.

| Variant | Requests/s | Metadata servers (cores) | Clients (cores) |
| --- | --- | --- | --- |
| Unchanged | 22,100 to 22,600 | 2.26, 2.23, 2.28 | 2.03, 2.04, 2.04 |
| Almost no polls: a lease of 400 s, as an upper bound for any gain | 11,800 to 13,300 | 2.05, 1.78, 1.93 | 1.99, 1.86, 2.10 |
| Polls end together, at multiples of 100 ms (commit 77e7a59) | 22,300 to 23,000 | 2.21, 1.92, 2.21 | 2.03, 2.01, 2.02 |

The storage nodes used about 2 cores in each. The run with 1.92 was still working off a backlog, and
so had larger batches. On a 32-vCPU machine with a load average of 70, two runs each gave the metadata
servers 2.71 and 2.47 cores, 2.11 and 2.03 without polls, and 2.78 and 2.26 with aligned ones.

A poll thus costs about 35 us on a lightly loaded server, and all polls 5% of the job's processor time.
At 51,000 a second that would be 0.06 cores for each of 32 shards. They are spread evenly, and the mean
metadata server is two thirds idle at the highest measured rate.

## First decision

The polls stayed as they were.

| Option | Why not |
| --- | --- |
| Aligned polls | The guess was that a poll costs mostly a wake-up, and that sharing it would save two thirds. It saved about a sixth, or 1% of the job, and makes a shard answer up to 160 polls in one burst |
| A longer poll | A lease counts from the sending of a poll, so it must cover two. Polls of 3.3 s would save a quarter, and shrink the margin for a retry from 5 s to 3.3 s. Not built |
| One lease for all shards, through the map relay | It removes at most those 5%, but a shard would have to learn of each renewal before it may regrant, and revocations still need a channel. Not built |
| Closing idle sessions sooner | A new session costs two journal writes and loses the client's cached names. Not built |

## Forwarded renewals

That measurement was on one machine and at a twentieth of the target rate. At 15,000 files/s on 255 machines, every client used
every shard. Polls were 52,000 of the shards' 188,000 requests a second, and each is three packets, because its
request is acknowledged long before its response. Between these machines, packets cost more than the requests' work.

| Option | Polls saved | Problem |
| --- | --- | --- |
| Let the leases of unused sessions lapse | About half, by calculation | The next path walk waits for a renewal. Not built |
| Confirm a renewal at once, and renew every 5 s | Half | A pause of 7 s evicts a client, instead of 9.5 s. Not built |
| One lease at the map service | Nearly all | Leases would end during its outages. Not built |
| **One shard forwards the renewals in batches** (b115368) | Nearly all | Up to 992 calls a second between 32 shards |

Each shard still grants its own lease, checks that it has no successor, and counts its own 12 s. So the safety argument is
unchanged, and a lost batch only makes clients poll directly. A shard refuses a forwarded renewal while a revocation is
unconfirmed. Otherwise a client that reaches only the forwarder would keep its lease until its eviction, and block others for 22 s.

| 4,000 mounts, one run each | da18191 at 15,000 files/s | f1a5a82 at 14,000 |
| --- | --- | --- |
| Polls a second | 52,000 | 8,900, and 900 batches |
| Requests per file at the shards | 12.7 | 9.7 |
| Packets per file at the shards | 36 | 26 |
| Packets per file at the clients | 64 | 52 |

The runs had different machines, and the second has the other changes of `uneven-machines.md`, which do not concern polls.
The remaining polls mostly follow revocations.
