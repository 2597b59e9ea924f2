# Splitting directories

## The problem

A directory lived on one event loop, at about 45 µs a request. Creates in one directory ran at 25,000
a second with one shard and 23,000 with eight. The main job puts a tenth of its files in one
directory, so the cluster stopped near 18,000 files/s with any number of servers.

## The roofline of listings

At 50,000 files/s, that directory has 50,000 entries and is listed 625 times a second: 31 million
entries/s. These are estimates, from about 10 bytes and 100 ns of client time per entry.

| Resource | Demand | Limit |
| --- | --- | --- |
| Server network | 310 MB/s | About 200 MB/s a host, so one host cannot do it with any number of cores |
| Server CPU | 47,000 name requests/s, and 625 listings/s on every partition | 22,000 requests/s a loop |
| Client CPU | 3 cores in all, 5 ms a listing | 400 cores |

So listings must spread over hosts, and a `std::string` per entry at the client can stay. Every
partition gets every listing, so more partitions than the load needs are a loss.

## One shard on several cores

`multi-core-shard.md` has a prototype. In a profile of one shard that served only the shared directory at
2,000 files/s, transaction bodies took 42% of the loop, those of mutations 29%, and system calls 23%.
With one commit order and everything else on other cores, the gain is at most 3.4 times, or 2.4 while
queries share the store's cache with mutations. The target needs 2.8 times without any slack, and the
network limit above remains.

## Decisions

**A partition is a nameless directory inode with an id of its own.** The first sketch gave it the
directory's id on another shard. But an id names its shard, and sessions, grants, locks, the listing
cache and two-phase commit all rely on that. With separate ids none of them changed; only the feed
and the mount's observer translate ids. Moving the directory involves no partition.

**A partition knows only its own splits.** A layout replicated in every partition would make each
split a transaction on all of them. In a tree, a split has two parties, and a client's copy needs no
grant because it can only be too old. A new client pays two calls per level, once.

**Entries move through a stored batch, not by two-phase commit.** The coordinator holds no lock and
plans again, so a batch would never commit in a busy directory; a range lock would break the lock
order that excludes deadlocks. The receiver cannot refuse a batch, so one local commit on each side
is enough. The cost is a state in which an entry is in neither partition: requests wait for it at
the receiver, and `rmdir` compares the counts of moved and received entries.

**Link counts and times do not move with entries.** Each partition counts what requests changed
there, so `stat` and feed consumers add up the same values at any point of a split. The highest mtime
would be wrong after `utimes`, and that of the highest ctime after `chmod`, hence `mtime_change_ns`.

**Renames within the directory are left out of the sum.** A `stat` reads the partitions at different times, so
it saw one half of a rename: 30 to 34 links instead of 32, under three renamers. Reading until two rounds agree
doubles the calls and may never end. Counting every subdirectory in the first partition would serialize `mkdir`.
Not counting such a rename at all would take the first partition's unsigned count below 2, and change what feed
consumers add up. So each partition also records its share of these renames, which the client subtracts.

**A `stat` advances the clocks of lagging shards.** At first, a change on such a shard got a time below
the highest, and left the directory's times unchanged: 2 of 30 creations in a test. Adding a count of
changes to the times would break `utimes`. Instead, a `stat` returns only once every partition's shard
has reached its ctime. Comparing with the shards' last timestamps would take a second round in every busy
directory, so responses carry the server's wall clock, from which the client derives a lower bound.
With synchronized clocks, that test makes no extra call. A wall clock that is set back invalidates the
bound until the next response, at most 2.5 s later. Feed consumers that combine partitions get no such guarantee.

**The routing key has four fields:** hashes of the name up to its first dot, up to its second, without
temporary affixes, and whole. Removing "the last extension" fails on paper: `x.3.tmp` gives `x`, and
`x.3.out` gives `x.3`. Cuts are at sampled medians, so names that agree in three fields still divide.

**A page of a listing no longer shows one instant** in a split directory. That would need snapshots
at a common timestamp; reading until two rounds agree never ends at thousands of changes a second.
Each entry that exists throughout a listing still appears once.

## Measurements

All are from a 32-vCPU virtual machine with clusters on tmpfs, which other work held at a load
average of 65 to 130. The runs alternated. The first has 32 library clients, 2,048 workers and 10 s,
of which the seven splits took about four.

| `bench --case creates` | Files/s | Longest call, ms |
| --- | --- | --- |
| 1 shard | 24,324; 25,263; 24,466 | 151; 142; 178 |
| 8 shards | 64,765; 74,542; 52,858 | 307; 279; 323 |

| 4 shards and partitions, 8 clients, 64 workers | Files/s | Median, ms |
| --- | --- | --- |
| `shared-directory`: `x.tmp` to `x` | 7,482; 8,402; 3,966 | 8.0; 6.9; 14.2 |
| `mkstemp`: three renames in four cross shards | 4,908; 3,284; 2,483 | 10.3; 18.1; 21.6 |

A directory of a million entries, stored by 0.1.0 and read from cold caches, was split while six
threads created, read, renamed and removed names. Their longest calls took 72, 94 and 68 ms.

The main job's namespace calls ran in the simulator at 20,000 files/s on 32 shards:

| Threshold, requests/s | Partitions after 5 s | Busiest shard over the mean |
| --- | --- | --- |
| Before the first split | 1 | 9 |
| 4,000 | 7 | 2.2 |
| 2,000, which is the default | 11, and 14 after 7 s | 1.6, and then 1.5 |

## What went wrong

The first routing key used the cookie's hash function and seed. For names without a dot, the first
entries in cookie order then had only two ranges of keys, and their median moved all of a million
entries. Small tests sampled whole directories and passed; the counter of moved entries showed it.

New partitions at first got creation times like any inode, so a split changed the directory's ctime.

The first batch could overtake the decision that creates its partition. The receiver took the missing
inode for a removed directory and acknowledged the batch, whose entries were lost. A crash at each
step and 430 simulation seeds had not produced that order. The batch now waits for the creation's lock.
