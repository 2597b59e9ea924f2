# Operations on several shards

## Problem

A rename can involve four shards: both parents, the moved inode and the replaced inode. Its POSIX
checks have a fixed order and need state from all of them. The rules should exist once, a local
operation should stay one commit, and a remote `mkdir` must not serialize a busy parent.

## Options

These were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where are the rules checked? | In each participant: the errno would depend on the order of the shards | In one planner, which reads any shard. Each read becomes a requirement that a participant only compares and locks |
| What does the coordinator lock? | Its names, from the start | Nothing. It plans again in the deciding transaction, and commits if the remote steps are the prepared ones |
| How are cycles prevented? | A cluster-wide lock for directory moves, as first designed. It needs its own failover protocol and serializes unrelated moves | The ancestors that the cycle check reads are requirements like any other, with shared locks. A move within one shard stays one commit |
| How are deadlocks prevented? | A timeout, which stalls each pair of opposite renames | Ascending shard order; a coordinator that would wait out of order aborts first |

The costs: a remote `rmdir`, `link` or `rename` needs a read round trip before it prepares, each
ancestor's shard takes part in a directory move, and an error that depends on remote state costs a
prepare. Without that prepare, `rename(a, b)` could see one inode under both names at different times
and report success without an effect.

## Hazards found

- A revocation may wait for a stream's closing commit, and that commit could wait for a prepared
  lock, which closes a cycle outside the lock order. Stream commits therefore ignore these locks, and
  steps are deltas that commute with them.
- The first design sent each prepare once, but the shared call helper retries. A duplicate that
  arrives after the commit would prepare again, and the retained decision would commit it twice. A
  decision now names each participant's vote id.
- The concurrent random test counted one more `mkdir` record than successes. After a remote `mkdir`
  the client fetches the attributes, and it returned `ESTALE` if another client had already removed
  the directory. It now returns success.

## Evidence

- 300 seeds pass of: the model test, the concurrent test with faults, and a four-shard rename with
  the coordinator, a participant or both crashing at each of eight steps.
- With lock conflicts disabled, the cycle, opposite-rename and atomicity tests fail. Without the abort
  for out-of-order waits, the cross-shard tests, which take about 2 s, did not end within 60 s.
- A one-time comparison with ext4 ran 100,000 random operations as root and two users, with random
  modes and groups (links as root only); 32,450 succeeded. Modes, owners, link counts and sizes always
  matched. The errno differed in 71 renames, `ENOTDIR` for the kernel's `EACCES`: the kernel checks
  search permission on the source's parent before it resolves the destination's path.
