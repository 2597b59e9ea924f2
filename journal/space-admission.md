# Keeping the journal writable in a full cluster

## Problem

Six nodes of 16 MiB were full of file data, one consumer was stopped, and eight processes renamed
files. After 30,645 records no shard could write its journal. `rm` and `feed deregister` hung, and
after a restart no takeover finished; only two new storage nodes helped. In another run, renames put
59 MiB into a feed pool with a quota of 8 MiB in 90 s.

Even a read needs the journal, for its session and the shard's lease. Six things could exhaust it:

1. Only changes that add a name were ever refused, but every change adds a record.
2. The archive, and repair copies of feed and metadata groups, used the journal's space class.
3. Nothing slowed the journal while a checkpoint or a full flag was on its way.
4. A checkpoint sealed the journal's segment only if archiving finished within 300 ms. Otherwise it
   freed nothing.
5. The first checkpoint after a takeover is a second copy of the shard, for which no space was kept.
6. A takeover copied the journal's tail in the repair class, two classes below the journal itself.

## Options

Only the last was built, so the others have no figures.

- Refuse renames once a pool is flagged full. The flag takes a heartbeat and an epoch, while one reserve
  of that cluster is 1.3 MiB, or about a thousand renames. It also leaves causes 2 to 6.
- Let each shard lease bytes from the storage nodes. That is exact, but adds durable state, recovery
  and round trips to every node, and still needs a rule for deletions.
- Renew the lease without a journal write. Reads would survive, but not a new mount, `rm` or a
  deregistration.
- Give each shard a fixed share of the reserves, computed from the map, and admit changes against it.

## Design

`SpaceBudget` compares two amounts with the shard's share: the journal since the last checkpoint, and
the unarchived records, both including what is not acknowledged yet. So admission is the reservation.
It costs a few comparisons, and a successor derives both amounts from the journal. At a limit the
change waits, or gets `ENOSPC` if storage has refused what it would wait for.

The exempt changes are finite. Each removal needs an earlier creation. A commit needs a stream's
segments, which a full pool refuses. A participant's record needs a coordinator's, which was admitted.

Below the repair class, a node counts its metadata twice. That is the room for a second checkpoint,
and it also pays for the records of deletions: a deleted name frees twice its size. While the archive
is refused, those records stay in the shard's memory and checkpoints.

## Results

| Case | Before | After |
| --- | --- | --- |
| Renames in a full pool, then a read, `feed deregister` and `rm` | 2 of 3 hang | All succeed |
| Feed pool with a quota of 8 MiB, after 90 s of renames | 59 MiB, growing | 8 MiB |

No change waited for space in 15 s of the main job on a default cluster with a stopped consumer
(29,085 records, on a busy machine). The cost in throughput was not measured.

The worst case for deletion is a cluster full of empty files, with a stopped consumer. After a restart
of every node, all files were unlinked. No unlink failed, and the consumer then read each record.

| Node quota | Name | Files | Metadata and feed when full | After the deletion |
| --- | --- | --- | --- | --- |
| 16 MiB | 16 bytes | 124,468 | 7.5 and 4.9 MiB | 2.4 and 10.0 MiB |
| 16 MiB | 240 bytes | 24,620 | 7.3 and 4.0 MiB | 3.4 and 7.7 MiB |
| 64 MiB | 240 bytes | 118,070 | 33.9 and 18.9 MiB | 9.0 and 37.5 MiB |

## What failed

- The second copy did not fit although its space was free. A chunk of 2 MiB that one node refused
  stayed on the two others, and a reserve of these nodes is 0.7 MiB. Chunks now shrink with the capacity.
- It then still failed for 3 of 20 seeds. The wrong guess was that random groups had left the free
  space on two nodes. Retrying in the old copy's groups failed for 3 of 30 seeds, using those whenever a
  node is full for 2 of 30, and preferring the nodes that had not refused for 7 of 50. In fact one
  segment had put the whole checkpoint on three nodes, which could not hold it twice. With segments of
  at most 1/128 of the capacity, no checkpoint was refused in 50 seeds.
- At first any refused checkpoint made the removal of a name fail. Removals may now use the shard's
  share of what the refused attempt had uploaded, which is known to be free above the journal's reserve.
- The promise checker assumed that `chmod`, any truncation and the rename that it uses to remove a
  directory never need space. With finite space and no dropped record, that cannot hold. It now accepts
  `ENOSPC` for those that delete nothing, only in a scenario that fills the feed.

## Costs

- Metadata, journals included, takes twice its size from file data. While a whole checkpoint is replaced
  it counts four times, so a cluster that is over a fifth metadata can be flagged full for that time.
- With a full node, a checkpoint that cannot commit, as in an outage of the map service, stops changes
  after 1/128 of the capacity has been journaled. Reads continue.

## A journal that is not trimmed

Lost nodes can take the checkpoints' space away. In one simulation, two of six full 16 MiB nodes failed before
a takeover. After about 90 minutes without a change, the journal had used up its reserve, and listings, `rm` and
`feed deregister` all failed. Only restarting the two nodes or adding three restored service.

The first guess was that the lease alone did this. A test that requires a constant journal end needed four fixes:

| Writer in an idle shard | Now |
| --- | --- |
| An empty batch per lease renewal | A fence check, while checkpoints fail |
| An empty batch after each checkpoint retry's seal | A retry seals only if the journal has grown |
| The segment registrations of each refused archive attempt | While checkpoints fail, one attempt per epoch or change of the buffer |
| An id allocated for each collection query of a storage node | The query reads the committed counter |

With a read per second, the journal took about 240 batches in 2 minutes. The first three fixes left 30 to 34,
and the last left none, also in 200 minutes, after which `rm` and `feed deregister` succeeded. The first three
were not measured separately.

A fence check is as strong as an append. Recovery makes at least one trusted replica of each unfinished segment
adopt the blocklist, and the successor waits for a lease's duration from then. The check needs all three replicas
of such a segment, which run the append's own blocklist and version checks. So if it succeeds, it was sent before
the fence ended. If it fails, the shard sends an empty batch, which finds another group or ends the stream.

A healthy shard keeps its empty batches. Checkpoints trim them, and they exercise the disks, so an idle
journal leaves a hung disk before a change waits for it.

## Compacting the journal

That left new sessions, file locks, feed acknowledgements, a consumer's clock barriers and the pages of `fsck`.
Each needs durable state. In the same cluster, rounds of one session, 100 lock requests and one acknowledgement
stopped the shard before they had journaled 6 MiB. Only the last option was built:

| Option | Assessment |
| --- | --- |
| Refuse them at a second limit | Refusing a session also refuses its `rm` |
| Slow them down | Only postpones the outage |
| Keep them in memory while checkpoints fail | A failover would lose locks and acknowledgements |
| Reuse the predecessor's table files | Helps only after a takeover, and only if the replica came from that checkpoint |
| Append the current values, and drop the older batches | A replica inside the dropped range needs a tombstone for every session, without bound |
| **Replace a range with one batch of its net effect** | These requests overwrite or delete their own keys, so the batch stays small |

The range keeps its journal offsets, so replicas before and after it are not affected. A replica inside it is
restored from the checkpoint, which is why the writer first waits for its standby. Each compaction extends the
previous range, once the new batches are as large as its batch. If a range does not fit, the next starts later.

With compaction the 6 MiB pass, through failovers and erased metadata disks. In 7 of 16 seeds a checkpoint
fitted again before the end.

The manifest has format 3 only while it lists a range, because an older server would read the range as zeros.
Compaction needs the map service and some of the journal's reserve. Nothing slows these requests during an
outage of the map service, so they can still exhaust the reserve of a full cluster then.
