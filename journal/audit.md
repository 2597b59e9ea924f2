# The independent audit

## Problem

The checker (`promise-checker.md`) was written before most of the manual. An independent audit, with no
part in the product's code, listed every promise of the requirements and of `docs/`, and looked for the
recorded history that checks each while nodes fail under load. Many had none. It extended the checker,
searched for violations, and then repeated every run on the final code. A second audit did the same
after the last changes to the mount. [The third](#the-third-audit) covers the changes after 0.1.0,
and [the fourth](#the-fourth-audit) those after 11556a4.

## The promises

"History" means that every scenario of the checker judges it. **New** marks what the audit added.

| Promise | Checked by |
| --- | --- |
| An acknowledged write or name change survives any two nodes, an old or empty disk, and its client's death | History; pairs of erased nodes; killed clients |
| It survives a power loss of every node | Separate machines; **new:** also of a client, and with buffered container writes |
| A damaged replica is not returned | **New:** two nodes with corrupted containers |
| A writer that leaves a slow replica loses nothing | **New:** briefly paused storage nodes, then evictions and failovers |
| Draining, removing and losing a node, and a restore of etcd, lose nothing | **New:** three scenarios under recorded load |
| Reads, writes, appends, truncations, holes, extended attributes, links and renames are linearizable, and apply once | History; **new:** `RWF_APPEND`, `O_EXCL`, `RENAME_NOREPLACE`, `mkdir` against `rmdir`, `chmod`, link counts, `listxattr`, `O_TRUNC`, appends and overwrites through AIO |
| A write that the mount refuses, because it cannot read its flags, has no effect | **New:** history, of the content and the mtime |
| `SEEK_END` includes every completed write | **New:** history |
| The libraries have a mount's guarantees | **New:** a Python client takes part in the local histories, except for locks and large listings |
| An open file works after any client unlinks it | **New:** history |
| Cached data, attributes, entries and absences are never stale | **New:** history of rarely changed keys; a client isolated in both directions |
| Operations on several shards are atomic | History; a crash at each of eight steps |
| A listing has each unchanged entry once | **New:** history, with up to 20,000 entries through failovers |
| All clients see the same times and inode numbers | **New:** history, also with skewed clocks |
| Locks exclude, through failovers, until an eviction | History; **new:** shared locks and byte ranges |
| No storage node applies a blocklisted client's append | Audit trace; **new:** a storage node cut off from the map service during an eviction |
| No grant is used before its barrier; each release has an epoch | Audit trace; **new:** a client whose map relay is cut off from the map service |
| An outage or overload evicts nobody; every call returns after healing | History, in which only a deliberately evicted client may get `EIO` |
| A write to a full pool is whole or absent; reads, mounts and deletions work; a full node fails no write | History and block contents over 90 cycles |
| The feed has each change once, in order, without gaps, and resumes anywhere | History; **new:** its replay must equal a scan, and a consumer resumes after its host's power loss |
| Stalls, the delay after a dead client, and the quota overshoot stay within their limits | `test_failure_targets` |

These have tests, but no recorded history under faults:

| Promise | Tests |
| --- | --- |
| An output is newer than its input under clock skew | `OutputIsNewerThanItsInputUnderClockSkew`, and four assertions in the run with skewed clocks |
| Held grants delay no other file; a writer's release epoch becomes the barrier | `EpochGateTest`, the `held-grants` scale scenario, `ReleaseEpochBecomesTheDurableBarrierOfOnlyThatFile` |
| A lagging consumer delays no mutation; a full `feed` pool refuses new names | The `feed-backlog` scale scenario, `FullFeedPoolRefusesGrowthUntilConsumerAcknowledges` |
| Mappings, kernel copies, the refusal of io_uring, permissions, keys and roles | `test_mount*.py`, `test_security.py`, pjdfstest and fsx, without faults. One run read back stores and writes to one page on another mount, through crashes and a 33 s storage outage |
| The indexer's tables equal the namespace | `test_index_equals_the_namespace_after_repeated_kills` |

## Do the checks detect defects?

`test_promise_checks*.py` gives each check a valid and an invalid history. These defects were also
built into the program, one at a time, and run on real processes:

| Defect | Result |
| --- | --- |
| A listing ends after its first page | Omitted entries |
| The listing cache misses one change in 64 | Omitted and nonexistent entries |
| A participant's feed record lacks its name | The replay differs |
| `rmdir` removes a directory with entries | Not linearizable |
| A shared write keeps the mtime | Times |
| A client keeps a revoked `COMPLETE` grant | Calls never return |
| A client uses its cache after its lease | A stale read, after the two corrections below |
| A storage node skips the sync, and all machines lose power | With buffered containers: every file and feed record is lost, and the main job fails |
| A client ignores the barrier | Not detected, because it has no effect: each reply carries the missing deltas |
| A client ignores those deltas | No violation: the gate holds the work |
| Both | 1,714 violations once the client's map relay is cut off. Twenty evictions alone show none |

The lease defect passed at first. The partition dropped only the client's outgoing packets, so it still
received each revocation. Its recorded threads also block at their first cache miss. The scenario now
drops both directions and reads a file that is certainly cached.

## Violations found

Several came from runs with only a few key types, two threads per mount and almost no pause between calls.

| Violation | Rate | Outcome |
| --- | --- | --- |
| A file's mtime decreased: of two shared writes, the one with the older client timestamp committed second | Once in 15 scenarios | Fixed: the shard stamps a shared write |
| A directory with entries was listed as empty. Another client had moved it during a rename onto its name, so the kernel marked it deleted | Once in 39,000 concentrated calls | The request names the expected directory and restarts on a mismatch. The second attempt uses a node of its own |
| A mount's other threads saw a directory's old name or owner during its own rename or `chown`, after another client had seen the new one: the kernel still had its lease | The rename once in 700,000 calls of a soak; 48 stale answers in 91 concentrated `chown` calls | Fixed: path walks wait for the change. Then 0 in 464 changes |
| A storage node reported lost entries after a plain crash, so the only running replica was untrusted and its groups stayed unavailable. On a full disk it had freed a container whose release entry had failed | Simulator seeds 665 and 4134 | Fixed: a release waits for its entry |
| The library's `listdir` returned `ENOENT` for a name that always existed, because a rename replaced the directory after its resolution | Two of the first 50 scenarios on 2cdef8d | Fixed at the second attempt: it resolves the path again |
| An empty pool of 83 MiB refused a 40 MiB write. At a load average of 220, timeouts had resent it as 64 records in seven segments. No answer was wrong | One of 72 scenarios on 2f9330e | The bytes that timeouts duplicate for one write are now bounded. Whether that overload recurs in a run is chance, so a pass alone does not prove the fix |
| `stat` returned an old size while the same mount truncated the file. A trace showed that the mount's reply was correct, and that the kernel substituted its own size | 0.6 to 1.8% of a tight loop | Narrowed to 0.05% on an idle machine, but still 1.3% on an overloaded one; the rest is a documented exception |
| `link` returned `ENOENT` for a file that had a name: the kernel had decremented a stale link count to 0 | Once in 98,000 concentrated calls, even after an `fstat` | A documented exception |

The second audit raced every way to write, truncate and query one file: two to four processes on each of up to
three mounts, one of them without ptrace access, beside mappings, `sendfile` and copies. The checker's model
judged these histories. It also compared random calls on one mount with ext4.

| Violation | Rate | Outcome |
| --- | --- | --- |
| A write was undone by a store to other bytes of its page, on the same mount | 1,247 of 1,250 writes | Fixed: writebacks omit the range of a running write |
| `copy_file_range` discarded concurrent stores to its target page | 794 of 6,521 stores | Fixed: the kernel's fallback copies into a mapped file |
| Two mappings on one mount undid each other. After `readlink` of one hard link, `open` of another got the alias node, with its own pages | Always | Fixed: an alias is never opened |
| `SEEK_DATA` skipped dirty mapped pages | Always | Fixed: they are written first |
| An AIO append landed at offset 18,000 of an empty file: a late notification restored a size that the mount had ruled out | Once in 54,000 changes, and not again in 180,000. Always, once a preloaded library delayed that notification by 1 s | Fixed: no size is ruled out while a notification is pending |
| `SEEK_END` missed a completed append, because its notification timed out beside `sendfile` | 4 of 558 calls | Fixed: it waits |
| A refused AIO write changed the mtime, through the truncation with which the kernel undoes it | 63 reports for 1,900 refusals | Fixed |
| Without ptrace access, a plain `ftruncate` got `EINTR`, and a write after each `fstat` never succeeded | Always, after another client's change of the size | Fixed. One `EINTR` for a write at a former end is a documented exception |
| `SEEK_END` was too large after another client's truncation, often a page multiple that the file never had | 650 of 39,940 calls beside `sendfile`; none alone | A documented exception: no notification lowers the kernel's size |
| On a full pool, a read of a file with dirty mapped pages gave `ENOSPC` | Always | A documented exception: the kernel writes them first |
| A store was dropped although it followed a load of a running write's data in the same bytes | 2 of 1,068 | A documented exception |
| After an eviction, an old mapping wrote again once the file was mapped anew | Always | A documented limit: the kernel writes through any mapping's descriptor |

One wrong answer came from `test_named_command_restarts_a_node_of_each_role` under ThreadSanitizer, after the
runs on 9dd93e2. A change of etcd's leader fails the reads in progress, so `status` briefly named a healthy member as
down. The probe now retries once within the same timeout (41ac9b0). A review found no defect in that
change, and `OneFailedReadDoesNotMarkAMemberAsDown` tests it. The checker does not judge the output of `status`.

The checker accepts five documented exceptions, each narrowly:

- Any size from a `stat` that overlaps a truncation by the same mount.
- Too large a `SEEK_END`, if another client has truncated the file and another call of the same mount overlaps.
- `EINTR` or `ESTALE` from an AIO write, which must then have no effect.
- `EEXIST` from `RENAME_NOREPLACE` whenever the destination exists.
- It calls `fstat` before it links a descriptor. With several threads per mount that is not enough, so the
  concentrated runs also ignore `ENOENT` from a `link` that overlaps an `unlink` by the same mount.

libfaketime could not skew the clocks: `cluster start` never returned under it. A preloaded `clock_gettime`
that shifts only the real-time clock worked.

Simulator seed 5367 failed because of the test: a cancelled rename, which may still apply, did so between
the final snapshot's listing and its lookup. The snapshot now waits 15 s; a review accepted that.

Concentrated runs made the search for a linearization exceed 5 GB. Three reductions that lose no
valid order brought every key under a second: a query that fits is taken at once, blocks that nobody
read are interchangeable, and an append that was read has a known offset.

## The first audit's final runs

They started three times before they ran through on 14742af:

| Commit | Outcome |
| --- | --- |
| 2cdef8d | Two scenarios failed on `listdir`. Three more ended when a rebuild removed the running program; their histories had no violation |
| 7b09d45 | Abandoned: the first fix of `listdir` tested the wrong error code. Both power-loss runs passed |
| 2f9330e | 71 of 72 scenarios passed; the empty pool refused a write |

| Run on 14742af | Result |
| --- | --- |
| `scripts/check-promises.sh`: 72 fault scenarios, nine at a time beside the simulation | 71 passed, with 961,220 calls, 1.4 million feed records and 38 million trace events in 58 histories, and 90 cycles of a full pool. One deadlocked in the test; see below |
| `-k test_failure_targets` | 18 of 18 passed; `docs/guarantees.md` has the figures |
| `scripts/simulate.sh 10000` | Every seed passed |
| `scripts/check-defects.sh` | 7 of 7 detected |
| Power loss on eleven machines, with direct and with buffered containers | 245,469 calls in six histories, no violation; no error in the main job; `fsck` clean |
| Concentrated directory calls by three mounts and the library | 30,050 calls, no violation |

`test_etcd_erased_and_restored` timed out without a verdict. It had killed every node, and the child that
should start them was blocked in closing the recorder's descriptors, as its kernel stack showed: a mount
waits while the cluster is down. That child is now created beforehand. The faults and checks are the same,
and both tests that use it then passed their first run on the same program.

## The second audit's first attempt

It ran once on 9dd93e2. No history had a violation. One stall exceeded its limit.

| Run on 9dd93e2 | Result |
| --- | --- |
| `scripts/check-promises.sh`: 72 fault scenarios and three memory tests, nine at a time, at a load average of up to 225 | All passed, with 960,960 calls, 1.7 million feed records and 46 million trace events in 59 histories, and 90 cycles of a full pool |
| `-k test_failure_targets` | **17 of 18 passed.** One killed storage node stalled a call for 589 ms; the limit is 500 ms |
| `scripts/simulate.sh 10000` | Every seed passed |
| `scripts/check-defects.sh` | 7 of 7 detected |
| Power loss on eleven machines, with direct and with buffered containers, and with a library client | 260,396 calls in eight histories, no violation; no error in the main job; `fsck` clean |
| Mounts at +8, -8 and 0 h and metadata servers at +3 to -3 h, each server killed in turn | 12,417 calls, no violation |
| Concentrated calls on data, links, directories and names, by three mounts and the library | 119,298 calls, no violation |
| The races on one file, partly with delayed notifications | 237,551 calls, of which 39,360 were changes; no violation |
| Random calls on one mount beside ext4, and the reproduction of each fixed violation | 8,022 calls without a difference; none recurred |

The failed case was not repeated on that machine, and its cause is not proven. With equal CPU load, the main
job's p99 was 39 to 99 ms in the storage cases, against 24 to 34 ms on 14742af, which suggests a slower disk.
The start of the power-loss machines also overlapped that case. To look for a regression, both versions then
ran the cases with a killed storage node alternately, on another idle 32-vCPU machine with Linux 6.18:

| Product code | Longest stall of each run, ms | p99, ms |
| --- | --- | --- |
| 14742af | 123, 96, 36, 47, 40, 30, 38, 42, 66 | 9 to 23 |
| 9dd93e2 | 36, 32, 44, 42, 35, 33, 48, 43, 49 | 10 to 13 |

That shows no regression, but does not explain the 589 ms.

## The second audit's final runs

The fix of `status` changed the product, so every run was repeated once, on one build of 41ac9b0. All passed.
The mount has changed since, for callers that it cannot inspect, and that change is not audited.

| Run on 41ac9b0 | Result |
| --- | --- |
| `scripts/check-promises.sh`: 72 fault scenarios and three memory tests, nine at a time, at a load average of up to 160 | All passed, with 985,739 calls, 1.5 million feed records and 40 million trace events in 59 histories, and 90 cycles of a full pool |
| `-k test_failure_targets`, on the otherwise idle machine | 18 of 18 passed. A killed storage node stalled a call for 301, 203 and 153 ms |
| `scripts/simulate.sh 10000` | Every seed passed |
| `scripts/check-defects.sh` | 7 of 7 detected |
| Power loss on eleven machines, with direct and with buffered containers, and with a library client | 295,905 calls in eight histories, no violation; no error in the main job; `fsck` clean |
| Mounts at +8, -8 and 0 h and metadata servers at +3 to -3 h, each server killed in turn | 14,410 calls, no violation |
| Concentrated calls on data, links, directories and names, by three mounts and the library | 103,912 calls, no violation |
| The races on one file, partly with delayed notifications | 354,352 calls, of which 51,593 were changes; no violation |
| Random calls on one mount beside ext4, and the reproductions of the fixed violations | 4,167 calls without a difference; none recurred |

This pass does not explain the 589 ms either: the fix does not touch the data path, so that stall can recur.
This time `vmstat` ran beside the failure targets, and the main job's p99 tended to rise with the CPU time that the
hypervisor withheld. That is a possible cause, but the failed run has no such record.

| Cases | Highest steal time over 5 s | p99, ms |
| --- | --- | --- |
| Storage node paused | 0% | 27 to 42 |
| Metadata server killed | 3% | 35 to 71 |
| Storage node killed | 9% | 47 to 67 |
| Metadata server paused | 14% | 67 to 153 |

Not covered: torn writes on real disks, a reboot of the kernel, and histories on any kernel but Linux 7.3,
although several fixes depend on its internals. On separate machines the clocks were not skewed, and the history was on storage
that kept its writes. Mappings are in no recorded history. The races, the comparison with ext4 and the run with
skewed clocks used temporary scripts; `test_mount*.py` has the regression tests.

## The third audit

It covers what was added after 0.1.0: split directories, added shards, hedged writes, coherent mappings, quotas,
keys per host and the mount's reply threads. The auditor had written none of that code. The promises above still
hold as listed, and these are new:

| Promise | Recorded history under faults |
| --- | --- |
| A split keeps the meaning of calls and listings, resumes after a crash, and keeps each name's records in order | A crash at each of seven steps; **new:** random faults, and power loss |
| An added shard's feed reaches every consumer from record 1 | A crash at each of five steps; **new:** between random faults |
| Writable mappings are coherent across clients and with system calls | **New:** counters that processes on several mounts store and load, through random faults and power loss |
| A hedged write applies once and has three copies | Slow disks, packet loss, paused nodes and killed writers; **new:** power loss |
| A slow, hung or failing disk, or packet loss, evicts nobody | Seven scenarios |
| A revoked key's writes end, and its earlier ones stay | A revocation during the failover of each role |
| A stopped consumer in a full pool stops neither reads nor deletions | Three stopped consumers with map churn |
| A quota's usage is exact | **New:** equal to a walk after random faults, splits and added shards |
| The indexer's tables equal the namespace | **New:** after the same history |

These have only directed tests: a quota's limit and `EDQUOT`, ACLs, feed paths and `close_reason`, `SIGBUS` for a
lost store, subdirectory mounts and io_uring.

### The first pass

It ran on f8c4b43 at a load average of 80 to 260. Of 100 long tests, 98 passed, with 1.36 million calls in 79
histories. Of 1,500 simulator seeds, 1,497 passed.

| Finding | Cause | Outcome |
| --- | --- | --- |
| `SEEK_END` returned 72,000 after another client's truncation to 18,000. No other call of the mount overlapped | See below | Fixed |
| Two runs of `test_crash_in_split` made too few calls in 180 s | The load average was 250. Clients kept progressing | Limit unchanged; they take 54 s at a load of 55 |
| Seeds 1035, 1395 and 1515: a directory's version was 2 higher in the feed | The test. Its last snapshot caused a split, which the live consumer saw | The snapshot is retaken if the feed grew |
| ThreadSanitizer reported a race at the start of most mounts | The kernel probe's thread has its own descriptor table, which the sanitizer does not model | The probe keeps that number in use |
| One of the eight deliberate defects no longer applied | The code had changed | Updated |
| The new combined scenario got one `EXDEV` | The test. It set its quota during the recording, when the manual allows that error | It sets the quota first |

The wrong `SEEK_END` was in the history of a run that had timed out, and which therefore had no verdict. Judge the
history of every failed run.

Once a second, a mount raises the kernel's cached size of each open file that has grown. If that notification is
late and arrives during an `lseek`, it restores the size from before the truncation and makes the kernel ignore the
reply. The history does not prove this cause, but a preloaded library that delays the notification gave the same wrong
answer. The documented exception did not cover it, since no program used the file.

- Not chosen: widen the exception. Any open file would then be subject to it.
- Not possible: hold back the notification during an `lseek`. The kernel samples its version before the mount sees the request.
- Chosen: if a notification has exceeded the current size, a worker calls `statx` on the caller's descriptor before the
  reply. Unlike a notification, that lowers the cached size. It needs ptrace access; without that, the fault remains.

The first correction of the simulation was wrong. It repeated a snapshot until one caused no split, but which requests
reach a shard depends on the drawn client's cache, and seed 1515 still failed.

With the two changes of the mount, its 236 tests passed under ASan and under TSan.

### The final runs, on 5191612

The first attempt ran 14 scenarios at once on 32 cores, beside builds, the simulation and the failure targets, at a
load average of 250 to 370. That was a mistake. Four runs of `test_crash_in_split` timed out, without a violation in
their histories, and the first five failure targets failed. It was stopped after 64 scenarios had passed. The same
program and tests then ran on 8-vCPU machines, with two scenarios or one failure target on each at a time.

| Run | Result |
| --- | --- |
| 114 long tests | All passed, with 1.48 million calls, 1.9 million feed records and 54 million trace events. Two had not finished when those machines were released, and ran on the 32-core one |
| `-k test_failure_targets` | 18 of 18 passed; `docs/guarantees.md` has the figures |
| `scripts/check-defects.sh` | 8 of 8 detected |
| Power loss on eleven machines, with buffered containers | 100,354 calls in four histories, 3,570 accesses to a mapped file and 3.3 million trace events; no violation; no error in the main job; `fsck` clean |
| 9,879 of the simulator seeds 1 to 10,000 | **Four failed**; see below |

Power was cut for each of three pairs of storage machines, for all metadata machines, and four times for all servers
with one client machine, once during recovery. A control file on each server lost its unsynced writes. The root had a
quota, directories split at 64 entries, and one storage machine had 30 ms of jitter. That gave 85 splits, 352 hedged
appends by the three surviving recorded mounts, and 2,104 by the shards.

| Seeds | Failure | Cause | Outcome |
| --- | --- | --- | --- |
| 4863, 7671 | A call failed because an added shard "does not exist" | The fault that withholds a client's maps also discards those in replies, which no network can do. It ended before the client had fetched them | The fault now delivers that map at its end |
| 6665 | After three crashes within 1.3 s, a consumer's acknowledgement got `EBUSY` | A dead predecessor's waiting request still takes the lease. No record is lost | Fixed after these runs: a cancelled request is dropped |
| 5724 | `node remove` was refused although the drain had finished | A leader that was replaced 4 s earlier answered from epoch 18, while the cluster was at 46 | Fixed after these runs: see `map-service.md` |

Seed 3415 had failed before that run: the restarted consumer waited for its predecessor's lease, and so delivered a
split's records after the comparison. The test now waits 10 s.

Not repeated: power loss with direct I/O, skewed clocks on real processes, the concentrated calls and the races on
one file. The sanitizers ran only on the first pass's code. The earlier limits on torn writes and kernels still apply.

## The fourth audit

`protocol-review.md` has its reading of the changes after 11556a4, and its directed schedules. They found two
ways to evict a healthy client. The auditor fixed both, and had written no other product code. The earlier lists
of promises still apply, with these additions:

| Promise | Checked by |
| --- | --- |
| A write through AIO is synced before it is acknowledged | Power loss with buffered containers |
| ACLs, a quota's limit, feed paths and subdirectory mounts | `test_sharing_features_through_faults_and_splits` |
| A forwarded lease keeps caches coherent, and an outage evicts nobody | Every history; `DeadConnectionTest` and `OverloadTest` |
| Times and leases do not depend on the machines' clocks | The power-loss histories, with skewed and stepped clocks |
| A shard without checkpoints keeps serving | Only simulated: `RefusedCheckpointTest` |
| A direct read into a mapping is kept | Only without faults: `test_mount_pinned_pages.py` |
| Data of 0.1.0 and of 11556a4 opens after a crash | Stored clusters, and histories across the upgrade |

### The final runs, on 4dac444

Each ran once. The first four used 22 machines with 8 vCPUs: two scenarios or one failure target at a time.

| Run | Result |
| --- | --- |
| The 118 long tests of `scripts/check-promises.sh` | All passed, with 1.68 million calls, 1.9 million feed records and 52 million trace events in 84 histories |
| Its 18 failure targets | All passed; `docs/guarantees.md` has the figures |
| Seeds 3 to 46 of `test_combined_features_under_random_faults` | All passed, with 1.39 million calls |
| Simulator seeds 1 to 22,000 | All passed |
| `scripts/check-defects.sh` | 8 of 8 detected |
| Power loss, partitions and clock skew on two clusters of eleven machines | 706,225 calls in eight histories, 46,422 accesses to mapped files and 15.9 million trace events; no violation; no error in the main job; `fsck` clean |
| Concentrated calls on sizes, `SEEK_END` and names, by three mounts and the library | 107,722 calls, no violation |
| Under ASan: 91 tests of mappings, sizes and attributes, and three combined scenarios | All passed |
| A crash of 11556a4 under load, with splits, a quota and an added shard, then a start of the new program | 12,404 calls, no violation; `fsck` clean |

One power-loss cluster used direct I/O. In the other, a preloaded library removed `O_DIRECT` and `RWF_NOWAIT`,
so that only a sync saved a write, also through AIO. Every storage node had created its AIO context, and a control
file on each server lost its unsynced write. Both clusters got the same faults within six minutes:

- Power loss of each pair of storage machines, of all metadata machines, and four times of all servers with one
  client machine, once 6 s after a restart.
- Partitions of a metadata machine, a pair of storage machines and a client machine, and one in one direction.
- Clocks that were off by up to 8 h in either direction, and then a step of up to 5 h. Metadata servers only
  stepped forward, because the manual has an exception for a backward step.

The longest call took 31 s. The mounts that were neither isolated nor powered off got no `EIO`.

Two upgrade runs used earlier commits. A rolling restart from 11556a4 under its old mounts had no violation and no
failed call in 27,003. A history of 5,452 calls across a crash of 0.1.0 lost nothing. Its five reports were
outdated directory times on 0.1.0's own mounts, a defect that is fixed since. Its feed replay first failed,
because 0.1.0's reader does not print `new_entry_shard`, and matched once that field was derived from `new_parent`.

Not covered: these machines keep direct writes without a sync, so the direct run cannot show a missing flush of a
disk's cache. Also torn writes on real disks, a disk that hangs inside an AIO submission, histories on other
kernels than Linux 7.3, and ThreadSanitizer. The mount changed after these runs, in 549a5c8, which was only read.
