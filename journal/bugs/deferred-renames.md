# A rename held up its mount's other renames

## Problem

While the feed has a consumer, a directory's rename [exchanges clocks](feed-paths-and-clocks.md) with every shard. The kernel holds one
lock per mount through each rename between directories. So one unresponsive shard stopped all such renames of that mount, also those of files
on healthy shards, until its failover.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Skip a silent shard | It may only be cut off from this shard, and still commit. Its records would get wrong paths |
| Bound a silent shard's clock by its measured skew | A hybrid clock jumps with any client's, so the bound is not exact |
| Ask only the shards that hold descendants | Nobody knows those without a walk |
| Wait before the lock if an outage is already known | The first rename of an outage still takes the lock, and keeps it to the end |
| Give up without an effect, and wait in the restarted call | Chosen |

After 500 ms without all clocks, the shard answers that it has deferred the rename. The mount replies `ESTALE`, so the kernel releases its locks and
restarts the call. The first permission check of that path walk waits for the shards.

The kernel restarts only once, and only in a system call. So a thread that may already have restarted waits under the lock as before, and so does one
whose call the mount cannot read, such as the NFS server's.

## Dead clients and participants

A rename also kept the lock for 12 s if a dead client had cached one of its names, and through the failover of a shard that it changes. The rule now covers every wait before
the commit: after 500 ms the shard cancels the attempt, and journals the deferral as its response. The restarted call waits in `WaitForRename`, which revokes and prepares
like the rename, and then aborts. It is a method of its own, because a server of 0.2.0 would ignore a flag and rename.

A file's rename within its directory is not deferred. It does not take that lock, and it is the main job's, whose cost in an overload would triple.

## Deferrals that detached entries

An independent test paused a second mount for 1.2 to 2 s during a rename, and found two wrong answers. Neither occurred without the pause.

| Design | Wrong answer | Now |
| --- | --- | --- |
| The kernel looks up both names under the lock, and a lookup waits for the file's writer. So commit e34372aa deferred that lookup too, for a regular file that is not open on this mount | `ESTALE` unhashes the entry. A bind mount on the file disappeared, and the rename succeeded instead of giving `EBUSY`. A bind mount of the file and an `O_PATH` descriptor showed as deleted, even after a failed rename | Removed. The mount cannot see those users, so no condition makes it safe |
| A directory's second attempt got a private node for the target's name, as after a concurrent change of the target | That rule matches by name alone, so `mv a/x b/` replaced the source's entry too. It showed as deleted, and the mounts below it disappeared | A deferral gives no private node. A rename that replaces a directory may need one, so it is not deferred |

## What remains

| Wait under the lock | Why |
| --- | --- |
| The failover of the source directory's shard | The rename may have committed there, so the call can neither restart nor return |
| The failover of a shard that stops between the two clock exchanges, a few milliseconds apart | The rename has committed. A restart would give `ENOENT`, and a return would let that shard record a later change with the old path. Publishing a future time before the commit does not work: the responses carry it back, so the commit's time exceeds it |
| A second dead client, or any wait in a thread's first rename within 10 minutes of a restarted call | The kernel restarts a call only once |
| A dead client's stream or page grant on either file, or any wait of a rename that replaces a directory | See above |
