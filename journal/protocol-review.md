# Review of the server protocols

Random faults miss narrow races, so a model that wrote none of the code read each protocol that changed
after 0.1.0, and listed the interleavings that could break a guarantee. "Read" means that the conclusion
rests on the code alone.

## Splits

| Interleaving | Result |
| --- | --- |
| The first batch reaches the receiver before the decision that creates the partition | **Entries were lost.** See below |
| `chmod` while another client caches a partition's mode and entries | **The old mode still decided lookups.** The ACL change had the fix; `ModeAppliesToTheCachedEntriesOfEveryPartition` fails without it |
| Either shard crashes at each step | Holds in 20 seeds of 14 schedules, and in 100 seeds of random faults |
| A mutation applies, its reply is lost, and the name moves before the retry | Read: the saved reply precedes the check of the name |
| An entry moves between the calls of one listing page | Read: the receiver is asked after the source, and waits for the batch |
| `rmdir` or `chmod` overlaps a split or a batch | Read: preparing checks the counts of splits and of moved entries |
| A pool fills with a batch in transit | Read: the receiver's commit is always admitted |
| `stat` overlaps the rename of a subdirectory between partitions | Read: **the link count can be off by one** for each such rename. Fixed later; see `directory-split.md` |
| A change on a shard whose clock is behind | Read: **the directory's mtime can stay unchanged.** Not fixed |

The receiver took a missing partition for a removed directory, and acknowledged the batch. But the
decision and the batch are retried independently, so one connection reset could reorder them. Pausing
the receiver at the decision and resetting its connections lost entries at the fourth seed. The batch
now waits for the lock of the creating transaction, and 100 seeds pass.

On real processes, with a crash of the receiver before its commit, the only batch was lost in 4 of 12
trials, and the listing never returned. With the fix, 24 of 24 pass. The earlier crash tests ran one seed
for each step. A first schedule that also restarted the source found nothing in 6 trials.

## Replication

| Interleaving | Result |
| --- | --- |
| The writer dies during hedges, and two storage nodes and all metadata servers are erased | Holds on real processes: `test_hedged_appends.py`, 3 runs of at least 100 hedges |
| Recovery sees only one replica of the losing copy, or three copies exist | Holds in 1,000 further seeds of `StreamSimulationTest`: a part with another copy is rewritten |
| The winning segment is deregistered before the losing one | Read: only after the commit of all of its records |
| The hedge is refused while the first segment is redundant | Read: the records are queued again, and `ENOSPC` waits for those in flight |
| A standby segment's group changes its version | Read: the append is refused and resent elsewhere |
| A cancelled append is dropped while later ones are queued | Read: they fail the offset check, and a resend keeps the order |
| The writer is blocklisted while its append waits for the queue | Read: the blocklist is checked after the wait |
| A cancellation or an urgent request overtakes a queued request | Read: equivalent to a lost or delayed message |

## Repair and the storage log

The schedules stop a process after each number of wake-ups, so they cover every suspension of one run.
Rows that name no test were only read.

| Interleaving | Result |
| --- | --- |
| A source restarts with an empty or old disk during a copy, or all members lose power | Holds in 30 seeds of `InterruptedRepairTest`, with about 110 schedules each |
| An incomplete member rebuilds its index | It stays incomplete, in the same test |
| Every member fails its disk check | Two complete logs are merged; with fewer the group waits for the operator |
| Comparisons find the tails of lost hedges, and then the other two members fail | Recovery waits until a copy or the group's repair ends. A delay, not a loss |
| A crash between the release of a cataloged container and the next checkpoint | Holds at all 19 steps of `ReleaseSurvivesAPowerLossAtEachStep` |
| Defragmentation overlaps a compaction, a deletion or a power loss | Holds in 30 seeds of `DefragmentationTest`, with about 90 steps each. Its first two versions passed without any rewrite, so it asserts the trace points |

Overlapped commits of file data were removed during the review.

## Space, new shards and times

| Interleaving | Result |
| --- | --- |
| A coordinator waits for space, or is refused, after preparing | Holds through 8 power losses in each of 24 seeds: `RenameThatIsRefusedAfterItsPreparationNeverApplies` |
| The journal is at its limit, a checkpoint uploads nothing, and a file's inode is on another shard than its name | Read: **the unlink got `ENOSPC`**, because its shard did not see that it frees data. Fixed |
| A consumer registers or deregisters while a new shard copies the cursors | Holds in `ShardAdditionTest` |
| An older shard fails over at any step of the addition, beside those two calls | Holds in 500 seeds |
| Holders of `TIMES` meet renames across shards, attribute changes, splits and failovers | Holds in 30 seeds of `DirectoryTimesTest`, which fails without the revocation |
| A reply with `TIMES` is handled after the client's own later change | Read: old times could stay cached. Fixed as for `COMPLETE`, without a test: no schedule that reorders these replies is known |

## Changed tests

| Test | As strict as before? |
| --- | --- |
| Feed replay in dependency order | No: it skipped records whose dependency was outside the recording. Restored |
| io_uring refusals, replaced by tests of results | No: none used a stale cached size. Restored |
| `may_fill_feed` | Looser in one scenario, as the guarantee now is. Removing a name or data must still succeed |
| Revoked keys | Yes: `EACCES` is accepted only from the revoked client |
| Directory times in the checker | Stricter: a new check |
| `ExhaustsSpaceClassesInOrderWithinTheQuota` | Yes: two classes share one reserve, and their bounds add up to the old one |
| Four `CacheTest` cases of postponed releases | The mechanism is gone. `DirectoryObserverTest` checks the same orders for its replacement |
| `PausedServerIsReplacedAndRejoins` | Yes: the same window of 700 ms, around a shorter timeout |
| `ClosesIdleConnections` | Yes: a longer timeout, now bounded on both sides |
| `HedgingTest`, `HedgesPausedReplicas` | Yes: only the setup changed. The simulation covers the third copy that it now prevents |
| `DeletionQueueTest` | Yes: without pacing it fails, with about 980 requests against a bound of 565 |
| `PlacementTest` | Yes: twice the sample and twice the bound |
| `BusyPollPolicyTest` | Yes: the negative cases outlast the new warm-up |
| An unknown shard gives `kWrongServer` | Follows from added shards |
| Checksum of a read response | Yes: the frame's checksum covers it, and the bytes are still compared |
| Skips and exceptions for older kernels | Yes: they depend on the kernel's version, not on the product's probe |
| An unsupported attribute name, format versions, frame encoding | Yes: new constants |
| Rename prefetch, stall meter, overlapped data commits | Deleted with their features |

## Changes after 11556a4

| Interleaving | Result |
| --- | --- |
| A passive session's connection is dead, and its shard revokes a grant | **The client was evicted in 13 of 20 seeds.** It replaced the connection after 15 s instead of 9.5 s. Fixed: an overdue renewal starts a probe. `DeadConnectionTest` passes 150 seeds |
| All of a client's connections die | Holds. This first schedule missed the fault above, because the shards had one more renewal than the client knew |
| A shard's responses arrive only every 7 to 9 s | **The client was evicted.** Fixed; see `overload-collapse.md` |
| Two mounts map one file | **Most mounts crashed,** from a dangling reference after two concurrent changes. 53ef76d had just fixed it |
| A forwarded renewal is delayed beyond a takeover or an eviction | Read: it names the session, and the client's lease runs from its sending |
| A metadata server loses power during a journal compaction | Holds through 8 power losses in each of 24 seeds: `PowerLossDuringACompactionKeepsEveryLock` |
| A checkpoint trims the journal to a standby's offset inside a compacted range | Read: the range stays, and that standby restores the checkpoint |
| An AIO write is cancelled, short or refused | Read: its buffers outlive it, and a thread repeats the whole write |
| A disk hangs during an AIO submission | Read: the event loop can block, which equals a paused node. The disk fault tests refuse the submission instead, so they do not cover this |
| A replaced map leader answers | Read: only heartbeats, watches, failure reports and the end of an instance succeed without a later commit |
| A first `stat`'s lookup reply is applied after another client's change | Read: the next lookup waits for the invalidation. `test_delayed_lookup_does_not_restore_a_mode` has the case of one thread |
| Two renames make a directory an ancestor of the path by which a `stat` reached it, while its shard is slow | Read: **that `stat` can return old times.** Not reproduced or fixed |

| Changed test | As strict as before? |
| --- | --- |
| `LapsedLeaseCausesNoQueriesAndNoEviction` | Restored: its intervals are 4 to 9 s, instead of 4 to 6 s |
| `test_mount_that_is_killed_during_a_page_invalidation_exits` | Yes: `SIGTERM` now causes the invalidation, and a blocked thread is still required |
| `pool set-quota metadata` | Yes: the command refuses it, and a unit test keeps the server's refusal |
| `RefusedCheckpointTest`, the outdated etcd majority, delayed lookups | Yes: the same assertions, and more |
| `DirectoryListingTest` | Yes: four times the entries for four times the page size |
| `FillsFilesWithZerosOnlyForSmallCommits` | Follows the new threshold: 50,000 bytes against 48 KiB |
| Two `BusyPollPolicyTest` cases | Removed with the rule that a saturated process does not poll |
