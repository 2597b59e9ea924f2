# Usage and quotas by user

Finding who fills the file system took a walk, and only directories had limits.

## The rows

Each shard has a row for each owner, which changes in the transaction that writes an inode. Three ways to know what an inode was
charged before:

| Option | Cost |
| --- | --- |
| Store the charged uid and bytes in the inode, as directory quotas do | The upgrade rewrites every inode, and a snapshot preserves each old one |
| Charge at each place that changes the owner or the size | None, but the next such place is forgotten |
| **Compare with the stored row where an inode is written** | One cache lookup, and a parse of the attributes |

A directory quota counts a new inode on the shard of its entry, and its deletion on the inode's shard. A rollback of one of them leaves
the count wrong (`quota-count-after-a-rollback.md`). A user's row counts only its own shard's inodes instead. For `mkdir` across shards, the
participant admits the inode when it prepares, and counts it as pending until the decision.

## One count for the upgrade and for `fsck`

`fsck` cannot compare a walk with the rows while clients run. A second set of rows would need a swap and a cleanup. So each row has an
unverified part, which starts as the whole row, and from which a scan subtracts each inode. The rest is the error. The upgrade is the same
count from empty rows, with repair. `fsck` starts it only on a shard whose rows differ from its own walk, so it writes nothing to an idle cluster.

## Limits

They reuse the allowances and rounds of directory quotas, with their own mutex. A stream has one reservation, which counts under both.

A shard must know who has a limit without a request:

| Option | Problem |
| --- | --- |
| The list in the cluster map | Every client would hold up to 10,000 uids |
| Fetch it at each takeover | Every failover would depend on shard 0, also without any limit |
| The authority sends marks | A delayed duplicate of a removal ends a later limit |
| **Each shard journals a copy, and fetches a new one when told to** | An added or rolled-back shard has none. Until it has, it treats every user as limited, which is slow but right |

## `chown`

No limit refuses it, because only root can give a file away, and ext4 and XFS let root exceed a limit that way. That needs two steps:

- The other shards' allowances may now be too high. So if the shard exceeds its own, the reply waits for a new round.
- The caller's own stream is never revoked, and would stay under the previous owner's limit. Closing it at each `chown` would add a commit
  to each file of `tar` and `cp -a`. So the shard answers `kBusy` only if one of the two owners has a limit, and the client then closes the stream.

## Cost

Without a limit, no request is added. In the main job, `perf` attributed 2.1% of the metadata servers' CPU time to the rows (58 of 2,800 samples),
spread over cache lookups, parsing and serializing.

Medians through a mount in ms, in three runs, on a virtual Xeon with a load of 80 on 32 cores:

| Call | User without a limit | With one |
| --- | --- | --- |
| Create, write 4 KiB, close and rename | 4.6, 3.5, 3.3 | 5.0, 4.1, 5.1 |
| `fchown` to the user after a write, and close | 1.0, 0.9, 0.9 | 1.8, 1.9, 1.8 |

`epochfs usage` took 50 ms and `quota set --user` 150 ms, as whole commands.

## An independent test

By a model, on real processes, in the runs of [the exchanges' test](unnamed-files-and-exchanges.md#an-independent-test). It found nothing. The usage
equaled a walk after 11,145 `chown` calls on open, mapped and unnamed files, beside failovers, evictions, `shard add`, changing limits and 23 runs of `fsck`.
No snapshot showed a limited user above a limit. Single runs covered an upgrade from 0.2.0 under load with two failovers, the loss of a shard,
and 360 links of unnamed files beside six counts of directory quotas.
