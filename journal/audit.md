# The independent audit

## Problem

The checker (`promise-checker.md`) was written before most of the manual. An independent audit, with no
part in the product's code, listed every promise of the requirements and of `docs/`, and looked for the
recorded history that checks each while nodes fail under load. Many had none. It extended the checker,
searched for violations, and then repeated every run on the final code.

## The promises

"History" means that every scenario of the checker judges it. **New** marks what the audit added.

| Promise | Checked by |
| --- | --- |
| An acknowledged write or name change survives any two nodes, an old or empty disk, and its client's death | History; pairs of erased nodes; killed clients |
| It survives a power loss of every node | Separate machines; **new:** also of a client, and with buffered container writes |
| A damaged replica is not returned | **New:** two nodes with corrupted containers |
| A writer that leaves a slow replica loses nothing | **New:** briefly paused storage nodes, then evictions and failovers |
| Draining, removing and losing a node, and a restore of etcd, lose nothing | **New:** three scenarios under recorded load |
| Reads, writes, appends, truncations, holes, extended attributes, links and renames are linearizable, and apply once | History; **new:** `RWF_APPEND`, `O_EXCL`, `RENAME_NOREPLACE`, `mkdir` against `rmdir`, `chmod`, link counts, `listxattr` |
| The libraries have a mount's guarantees | **New:** a Python client takes part in the local histories, except for locks and large listings |
| An open file works after any client unlinks it | **New:** history |
| Cached data, attributes, entries and absences are never stale | **New:** history of rarely changed keys; a client isolated in both directions |
| Operations on several shards are atomic | History; a crash at each of eight steps |
| A listing has each unchanged entry once | **New:** history, with up to 20,000 entries through failovers |
| All clients see the same times and inode numbers | **New:** history |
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
| An output is newer than its input under clock skew | `OutputIsNewerThanItsInputUnderClockSkew`. The checker's clients share a clock |
| Held grants delay no other file; a writer's release epoch becomes the barrier | `EpochGateTest`, the `held-grants` scale scenario, `ReleaseEpochBecomesTheDurableBarrierOfOnlyThatFile` |
| A lagging consumer delays no mutation; a full `feed` pool refuses new names | The `feed-backlog` scale scenario, `FullFeedPoolRefusesGrowthUntilConsumerAcknowledges` |
| Mappings, kernel copies, permissions, keys and roles | `test_mount*.py`, `test_security.py`, pjdfstest and fsx, without faults |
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

The checker accepts three documented kernel exceptions, each narrowly: the size of a `stat` that overlaps
a `truncate` by the same mount; `EEXIST` from `RENAME_NOREPLACE` whenever the destination exists; and it
calls `fstat` before it links a descriptor.

Simulator seed 5367 failed because of the test: a cancelled rename, which may still apply, did so between
the final snapshot's listing and its lookup. The snapshot now waits 15 s; a review accepted that.

Concentrated runs made the search for a linearization exceed 5 GB. Three reductions that lose no
valid order brought every key under a second: a query that fits is taken at once, blocks that nobody
read are interchangeable, and an append that was read has a known offset.

## The final audit

It started three times before it ran through on the last product code, 14742af:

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

Not covered: torn writes on real disks, a reboot of the kernel, and skewed clocks outside the simulation.
On separate machines no library client was recorded, and the history was on storage that kept its writes.
The three long memory tests that share the scenarios' marker were not part of this audit.
