# The audit of 0.3.0

## Problem

Each feature of 0.3.0 had its own fault tests, but no recorded history had them all at once, or across an upgrade under faults. The independent tests of snapshots
used temporary scripts, so nobody could repeat them after a fix. A model that had written none of the code listed the promises, and wrote a workload and a checker for them.
[The earlier audits](audit.md) cover 0.1.0 and 0.2.0. [Fault tests](../docs/fault-tests.md#the-release-audit) has the command.

## Design

| Option | Verdict |
| --- | --- |
| Add snapshots to the search for a linearization | That search takes one object at a time, but a snapshot is one instant of all objects |
| One sequence of calls, as in `test_snapshot_faults.py` | Exact, but nothing is concurrent |
| **Several trees, each changed by one process through random mounts** | Chosen. Each state of a tree has a known interval, and the intervals of a snapshot's states must intersect |

The history checker and the main job run beside that workload in four of the six scenarios, and supply the contention on single objects. Each client is a process: a child of a process with open files
blocks in closing them during an outage, so the injector could not heal its fault.

## The promises

"History" is the [history checker](promise-checker.md). The other names are functions in `tests/checker/audit/checks.py`, or steps of `test_release_audit.py`.

| Promise | Check |
| --- | --- |
| A successful write or change survives any two nodes and their disks, and a crash of all | `replay_tree`; history. Each scenario ends with two storage disks and all metadata disks erased, and reads everything again |
| A node with an old, empty, corrupt, foreign or cloned disk gives no wrong answer | The same, with such disks on two nodes at once. The foreign and cloned ones have later epochs and other data |
| Calls are linearizable and apply once; a failed one applies as a whole or not at all | `replay_tree`; history |
| A fault of a server changes no result, and evicts no client | `check_errors`; history. No node may exit by itself |
| A blocklisted client cannot write; no grant is used before its barrier; each release has an epoch | The audit trace, in all six scenarios |
| The feed has each change once, in order and without gaps, also across the upgrade and an added shard | History. It ignores the trees' records and the `snapshot` records, except for their numbers |
| A write to a full pool applies completely or gives `ENOSPC`; reads, truncations, removals and snapshots work | `replay_tree` and `check_errors` in `test_full_pool` |
| A snapshot is one instant of its creation, and has each call that returned before one that it has | `check_snapshot_instant` |
| It never changes, also while others are deleted and its data is coded | `check_snapshots`: content, attributes and times |
| It is listed and readable from the end of `create`, and neither after `delete` | `check_snapshot_listings`, `check_snapshots`, `check_errors` |
| An excluded directory is empty, but a file that is linked or moved out of it is kept | Each tree has one, which all its calls use |
| Renames and exchanges between shards are atomic, also in snapshots | `check_shared_tree`: three mounts move the same 40 inodes |
| A clone equals its source, and the two are independent | `replay_tree`, with `copy_file_range` at unaligned offsets |
| `O_TMPFILE`, `RENAME_EXCHANGE`, `fallocate`, holes, and stores after `msync` | `replay_tree`; history for the first two |
| A cached directory entry is never stale | `replay_tree`: 14 names are reused, and each call takes a random mount |
| Coding and its repair lose nothing | All of the above with 4+2, no delay and a minimum of 64 KiB; lost and drained nodes; `fsck` |
| Deletions return all space, also that of snapshots, clones and stripes | The pool's raw bytes must reach 0 |
| Servers are replaced one by one beside old mounts; `cluster upgrade` survives faults; the new features then work on old data | `test_upgrade_under_faults` |
| Encryption can be turned on while clients run | The same scenario: each later restart applies it. The other five are encrypted throughout |
| A user's quota is not exceeded, and refuses at most 4% early; `usage` is exact | `check_user_quota`; a comparison with a walk |
| An evicted or killed lock holder overwrites no later holder's update | `check_lock_fencing`; history for exclusion |
| `copy-tree` restores a snapshot, and `remove-tree` removes a tree | `check_snapshots` on the copy, whose link counts omit excluded directories. Its times are not compared |
| A relay returns the right bytes | `replay_tree` on 24 library clients; a node must have relayed |
| A client that alone cannot reach a metadata server is not evicted | `check_errors` in `test_partitions` |

These have only their own tests: schedules, permissions in snapshots, poisoned files, whether a lock is reclaimed rather than lost, directory quotas, full nodes, a full feed pool,
the secrecy of the traffic, codes other than 4+2, a downgrade, a restore of etcd, and power loss. So do a consumer that lags or resumes from an earlier record, consumer keys,
mappings that two clients use at once, mounting on a full pool, the failure of descriptors from before an eviction, that a wait for a barrier delays no other file, and that a release's epoch is the client's last.
No feed is checked in `test_full_pool` or with the short faults.

## Do the checks detect defects?

`test_release_audit_checks.py` changes one event of a valid record for each kind of violation. These defects were also built into the program, one at a time.
The first eight ran the workload for about 35 s. The same run without a defect had no violation.

| Defect | Result |
| --- | --- |
| A cut without synchronous commits | 22 snapshots with a wrong state, and 2 that were no instant |
| No freeze, and the shards cut 150 ms apart | 11 snapshots with a wrong state, and `EIO` |
| A deletion passes no undo row to the previous snapshot | 10 scans or copies of a changed snapshot, and `EIO` |
| No segment is retained | `EIO` in snapshots |
| A file with a second link counts as excluded | `EIO` in snapshots |
| A client with a lost lock is not fenced | 4 overwritten updates in 4 evictions |
| No user quota applies | 341 writes above the limit |
| A relay ignores the offset | 182 wrong reads |
| The disk check accepts every disk with records | A foreign disk halted the map service, so the cluster did not recover. A cloned and two old disks had passed before that; their record was not checked |

## Findings

No run of the unchanged programs lost data or gave a wrong answer through a client of 0.3.0.

| Finding | Outcome |
| --- | --- |
| A mount that was cut off from one metadata server was evicted while a second one was isolated | [Fixed](bugs/eviction-during-the-choice-of-a-relay.md) |
| An AIO append on a mount of 0.2.0 was not linearizable, in one of three runs | The history matches [a known bug of that release](posix-exceptions.md#the-end-of-an-overwrite). Mounts of 0.2.0 now make no AIO appends |
| A storage node of 0.3.0 that was paused during `cluster upgrade` exited afterwards | The manual requires that restart. The scenario was wrong |
| A copy of a snapshot had lower link counts | The checker was wrong: the other links were in excluded directories |

A temporary script tested the limit on probes with 128 library clients of one shard, once for each fault. At 20% packet loss, the shard moved after 7.7 s. After 15 s in which its server ran for 50 ms
of every 750, the shard had not moved, and a cut then moved it after 6.2 s. No call failed or took over 6.2 s.

## Runs

All ran on Linux 7.3, on 32 cores that other jobs kept at a load average of 80 to 330.

| Program | Result |
| --- | --- |
| 4abff1aa, on tmpfs, while the scenarios were written | 14 runs: 11 passed, and 3 had the last three findings |
| With the first changes of this release's mount, on ext4, seed 0 | 5 of 6 passed; the other had the eviction |
| With its fix, on ext4, seed 1 | 6 of 6 passed in 471 s, three at a time: 136 faults, 349 snapshots, 20,885 changes of trees, and five histories with 124,822 calls and 305,316 feed records |

## Review of the checks

A second model, which had written none of the code or the checks, compared them with the guarantees. It found these gaps:

| Gap | Repair |
| --- | --- |
| Both upgrade tests had dropped AIO appends on every client, so no mount of 0.3.0 sent one to a server of 0.2.0 | Only the mounts of 0.2.0 omit them |
| Copies were compared without link counts, so a copy that separated hard links passed | A copy's link count must be the number of the inode's names in the snapshot |
| The server that was paused during `cluster upgrade` was killed right after it resumed, so it answered almost nothing | It runs for 5 s beside the clients, unless it exits |
| Two scenarios wrote audit traces that nothing checked | They check fencing, barriers and releases too |
| The victim may give `EIO` at any time after its first fault, so a failed last listing skipped its scans of the snapshots, and it never had to write again | No call of the last scans may fail, and the victim must write afterwards |
| The checks of copies, locks and quotas passed on a record without such events | Three scenarios require a copy, a write under the lock and an `EDQUOT` |
| Any `snapshot create` could fail after 45 s | Only one that overlaps a fault may |

Until the last scans, the victim's errors are still unbounded in time, and an eviction of it is accepted after a pause of any length.
The four directed scenarios of `SnapshotSimulationTest` alone reach its minimum of expired rounds, so the random seeds now need one such round instead of four. That is a count of coverage, and every invariant is still checked in both.

The same review covered other late changes of tests. When lookups were no longer deferred, two cases of `test_mount_deferred_renames.py` became one expected failure, which stops before
it compares the content. A new test compares it again. `CodingLoadTest` got more files for a second measurement; its first bounds also hold with the former number (1.31 MiB/s).

## The second pass

It followed the last change of the programs, e7ab7c1c, and used the repaired checks. It ran on Linux 7.3 and ext4, at a load average of 16 to 390.

| Commit | Run | Result |
| --- | --- | --- |
| 9d0a6586 | The audit, seed 2 | 6 of 6 passed in 531 s: 137 faults, 362 snapshots, 35 copies, 19,549 changes of trees, and five histories with 149,153 calls and 317,030 feed records. The longest call took 31.7 s |
| 9d0a6586 | The audit, seed 3 | 5 of 6 passed. `test_old_foreign_cloned_and_empty_disks` [failed its last check](#space-that-was-not-returned) |
| 9d0a6586 | pjdfstest; fsx with seed 4 | 8,798 checks passed; so did six variants of fsx, on one mount and across two |
| 9d0a6586 | The simulator, seeds 33,001 to 33,097 | All passed |
| ad11da06 | Under each of ASan and TSan: a server that one client cannot reach, coding under faults, a crash in a transaction, and the combined features | All passed, without a report |
| ad11da06 | `fuse_test` under ASan; 11 files of mount and tree tests under TSan | 188 and 116 passed, without a report |

The programs of ad11da06 differ from the last ones only by an unused kind of lookup. Before the pass, three scenarios passed with seed 7 at bc60439a, as a trial of the repaired checks.

### Space that was not returned

This failure is open, and the run was not repeated. The record, the history, the traces and `fsck` had passed. All files and snapshots were then deleted, but `raw_bytes` did not reach 0 within 180 s,
while the host was mostly idle. The test kept neither the remaining size nor the disks.

The traces have no deletion on any node for four segments of one shard: three with six fragments, written at epochs 24 to 62, and one that a stable mount wrote at epoch 26. So that shard probably still referred to them.
A fifth segment has a deletion on other nodes, but none on `storage-0`. The traces do not tell whether a snapshot's retention, an unlinked file that counted as open, or a process of the test kept them.
