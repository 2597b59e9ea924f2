# Adding shards, and ordering their feeds

A metadata server that joined later could only be a standby. Adding a shard to the map is easy, but a
shard without cursors discards its feed, and a process with an older map answers `ESTALE` for the new
shard's inodes. The rejected options below were analyzed, not built.

## Registrations

| Option | Verdict |
| --- | --- |
| The command copies the cursors | A killed command leaves a shard that loses records or never starts |
| The map holds the consumers | Each registration is an epoch for 4,000 clients, and stored cursors need a migration |
| A new shard keeps all records until a consumer appears | Unbounded if one never does |
| A new shard copies the consumers of shard 0 before it serves | Chosen: one journaled step, which a successor repeats |

Before the copy, the new shard makes every older shard apply its map. That one rule settles two races:

- A registration or deregistration on shard 0 either precedes the copy, or its reply names the new
  shard. The client then repeats it there.
- A reply that names a new inode comes from a server that has the map, and replies carry map updates.

The price is that a shard cannot start while an older one is down. A server also can no longer reject
an unknown shard as invalid, because its own map may be the outdated one.

With the main job at 3,000 files/s on one machine, four `cluster add-metadata` commands took 0.94 s in
all, and no call failed. The shards' records per second went from 1,770 to 2,980 on four, to 1,350 to
1,970 on eight, three seconds later. Adding 24 shards at once took 2.7 s.

## Causal delivery

A split moves a name's history to another shard. Merging all shards by time would order it, but then
the slowest or an idle shard delays every record, and workers cannot divide the shards. Explicit
dependencies delay only the shard that receives entries. Across workers, a dependency is met by the
other worker's acknowledgement, so no new coordination state exists.

The shards report their ends at different instants, so a set of ends can include a record without its
dependency. A reader that stops at the end therefore reads beyond one shard's end as far as
dependencies require. The indexer uses that for its starting cursors.

With 220,000 records/s from 32 shards and three consumers, the worst consumer's p99 lag was 72, 29 and
20 ms in three runs of 10 s, on one 32-vCPU machine at a load average above 100.
