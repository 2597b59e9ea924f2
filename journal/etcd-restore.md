# Restoring after the loss of etcd

etcd holds each shard's manifest: its checkpoint and its registered journal segments. A backup is
out of date after the next checkpoint, because the segments that it names are then deleted.

## Options

1. **Segments that describe themselves** (the original design; not built). The restore would scan
   the metadata pool and rebuild the manifests. It needs a second reader of the journal and
   checkpoint formats, and a way to tell a committed checkpoint or recovery result from an abandoned
   one. It also cannot tell which nodes a group has moved to since the backup.
2. **Mirror the records themselves to storage nodes** (chosen). After a commit that changes a
   manifest, a node or a group, the leader sends the record to five nodes and waits for three. A
   restore takes the highest version of each record. Manifests stay opaque, and a backup file is
   merely one more source of the same records.

The cost is one file replacement on five nodes for each such commit.
The wait is limited to 0.5 s, because the map service must work while storage does not. A
change is lost only if etcd and every mirror that received it are lost together.

## Two defects in the detection

- A rollback within one epoch is detected because a mirror refuses an older record. The first
  version missed it in a test: a shard without a manifest had no record to send. Every shard now has
  one from epoch 1.
- A restarted storage node used to wait in silence for a map service that was behind it. An empty
  etcd starts a new history, whose epochs could overtake the node's. The node now reports its epoch,
  which halts the service until the restore.

## Mirroring every epoch

At first, evictions, pool quotas and registrations were not mirrored, and only the epoch that servers persist every
few seconds revealed their loss. A test stopped the cluster just after `pool set-quota`, and started three etcd members
that all lacked that commit. Nothing halted, and the quota was gone. A lost registration would reuse an instance id.

Each epoch now mirrors the map, and each registration advances one manifest's version. A separate small record would
write fewer bytes, but older storage nodes reject an unknown key. Mirroring without the wait would leave a window.
On an idle local cluster on disk, with old and new map servers alternately:

| Mean, ms | Before | After |
| --- | --- | --- |
| Connect and disconnect a library client | 6.2, 6.1, 9.9 | 13.3, 13.8, 12.9 |
| `pool set-quota`, the whole command | 32.7, 32.6, 32.2 | 40.8, 41.8, 37.4 |

The cost with a large map or saturated disks was not measured. Versions are only counters, so a leader that runs
while every storage node is down can still overtake a loss of a few epochs. map-lineage.md closes that with a term id in each record.
