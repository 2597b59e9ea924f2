# Design review

This is a model's review of code that it did not write. It asked four questions: is the layering
kept, has each file one job, is any logic written twice, and is any code dead?

## Method

- The `#include` graph of `src/` was compared with `src/CMakeLists.txt` and `docs/architecture.md`.
- Most `.cc` files of `src/`, `tests/support/` and `bench/`, the scripts and the Python harness were
  read. Not read: most headers and test cases, `python/`, most of `src/stream/`,
  `src/storage/store/` and `src/metadata/sessions/`, and the checker's judge.
- Searches covered all files: repeated runs of five lines, names defined twice, symbols without a
  relocation, proto fields without a reader or writer, RPC methods without a caller, error codes,
  options, trace points, and informal vocabulary.

The search for repeated lines found nothing worth merging: 240 of its 243 pairs were alike only in
shape. Every duplicate below was found by reading, or by its name.

## Findings and changes

| Kind | Finding | Change |
| --- | --- | --- |
| Defect | The client and the shard each defined `epochfs::GrantKey`, in one program. It worked only because the layouts were equal | One definition in `protocol/grant_key.h`; a test rejects a type that two headers define |
| Defect | `client list` showed pid 0 for benchmark clients: one of four copies of their options omitted it | `MakeProcessClientOptions` |
| Defect | The scale scenarios read metrics through `http_proxy`, unlike the other tests | They use the harness's HTTP client |
| Layering | No include violated it, but nothing checked that: all modules share one include directory | `tests/integration/repository/test_layering.py` |
| Layering | `simulation_test` compiled sources of a unit test | They moved to `tests/support/` |
| Two jobs | `etcd_member.cc`: the admission protocol and the command line of etcd | `etcd_admission.cc` |
| Two jobs | `tls_network.cc`: certificate generation and the transport | `runtime/tls/` |
| Two jobs | `status_command.cc`: the report and the wait for redundancy | `cluster_health.cc` |
| Two jobs | `src/feed/` mixed the shard's side with the consumer's | `feed/server/` |
| Flat directory | `src/client/` and `src/bench/` had over 40 files each | Four subdirectories each |
| Duplicate | An event loop on its own thread, in the C API and the benchmark | `EventLoopThread` |
| Duplicate | Pool capacity (2 copies), the check of a shard id (3) | Methods of `ClusterMap` |
| Duplicate | Building a health problem (6), splitting an address (4), flushing standard output (2), server options (2), waiting for all or the first of several tasks (3), an extent's end (6), the tests' full-flag query (2) | One function each |
| Duplicate | Health problem codes were string literals in the servers and again in the commands | The enumeration `HealthProblem.Code` |
| Dead | The `ListGroups` RPC and its messages, two functions, two CMake fallbacks for empty modules | Removed |

Every error code is produced somewhere, and every trace point that a test names exists. No comment
tells history.

## Kept, and why

- `stream_writer.cc` (370 lines) and `shard_session.cc` (over 300) are each one state machine. A
  split would expose their invariants in headers.
- `shard/` declares the table numbers of its users, and knows which feed records grow the namespace.
  The numbers share one key space, and the admission check must see every transaction.
- Consumers link the `feed` module, which depends on `shard`. They need only `FeedChunk` from it, and
  the static link takes no server code that they do not call.
- `NodeInfo.start_epoch` and `PoolInfo.last_full_epoch` are read only by tests, which assert with them
  that two changes share an epoch. `MapLeaderRecord.term_id` has no reader, but makes the records of
  two terms differ.
- Eleven trace points have no test that names them. `scripts/simulate.sh` counts them, and
  `EPOCHFS_CRASH_POINT` can stop a process at each.
- `metadata_device_class` and `collection_interval` are options that nothing sets. Each documents a
  default next to related ones that tests do set.
- SplitMix64 appears in the storage digests and in the benchmark's content. The first is a disk
  format, and must not change with the second.
- The checker and the simulator each model the namespace. Their independence is the point.
- `tcp_network.cc` and `toml_reader.cc` both parse `host:port`, with different rules: only the first
  accepts port 0.
- Varints, the feed's JSON writer and the epoll loop are written by hand although a library has them.
  They are on hot paths; `event-loop.md` has the loop's figures.
- "Victim" stays in the space reclaimer, where it is the standard term of log cleaning.

## Second review: the changes since 746a7a4

A model read every added line of `src/` and `proto/` that it had not written. Of the tests and
benchmarks it read the list of new functions and five files. Searches covered repeated runs of six
lines, names without a user, and the paths, links, test names, flags, metrics and problem codes that
`docs/` mentions. The layering test passed throughout, and no new code was dead.

| Kind | Finding | Change |
| --- | --- | --- |
| Defect | `check-defects.sh` patched the first `WriteAndSync` of `container_set.cc`. After a refactoring that was the zero fill, so a commit kept its sync | It patches the commit's call; all seven defects were detected at 91aa4b4 |
| Defect | `bench` accepted `--no-shared-directory` with `--only-shared-directory`, and ignored the second | They exclude each other |
| Two jobs | `ContainerSet`: the container files, and sharing the disk between logs | `write_scheduler.cc` |
| Two jobs | `serve_command.cc`: starting a role, and four checks of the disk and memory | `node_resources.cc` |
| Duplicate | The checker's search for a mount's instance id | The harness's function |
| Duplicate | Returning a result from a worker thread (3 copies) | `ComputeOnWorker` |
| Comment | `is_replenished` had been inserted between `is_pool_full` and its comment | Moved |
| Name | `CheckOwnership` waited for a lease and acquired it | `ClaimCursor` |
| Redundant | A parameter of `AvoidSmallExtensions` repeated a field of its other one | Removed |

Kept:

- `CacheInvalidator`, `KernelSizes` and `LeaseExpirer` each have a stop flag and a scope for their
  kernel notifications. That is three lines each, and each must wait for its own notifications only.
- `LibraryCaller` and `SystemCaller` start with the same six lines. They are two backends of the
  checker, and every call after that differs.
- `ListingCache::size_bytes` is read only by the test of its memory budget.
- `Checkpointer::ReportProblems` also sets a gauge, because it is the one function of that class that
  runs while an upload waits.
- The other 12 pairs of repeated lines are lists of constants, enumerators or includes.

## The changes since 0.1.0

Searches covered the whole difference. Only the mount's scheduler and caches, the locks, the
capability table and the client's file streams were read.

| Kind | Finding | Change |
| --- | --- | --- |
| Format | Adding a pool would have changed the pool of every stored group id | `kGroupIdStride`, with static assertions |
| Two jobs | `LockService` also implemented the questions to a client, which `stat` now needs too | `HolderChecks` |
| Duplicate | Creating a C handle in Python (2 copies) | `create_handle` |
| Comment | The bound on draining the kernel's queue described the earlier dispatcher | Rewritten |

The first 40 of 63 pairs of repeated lines are alike only in shape, except one list of imports. No added
function is named only once, apart from a RocksDB override, and no added line reads an environment variable.

## A second review of those changes

It searched all of `src/` mechanically, and read the product changes after 11556a4.

| Search | Result |
| --- | --- |
| Runs of six or more repeated lines | None is identical. The 40 longest of 105 similar ones are constants, declarations and setup |
| Declarations without a use | None. Only tests call `SetSuspended`, `SetLogPrefixFunction` and `AcknowledgeDelivered` |
| Hand-written LRU lists | None is left |
| Names | A split's `giver` is now `source`, and `AskHolder` is `QueryHolder` |
| Files with several jobs | `page_cache.cc` also did the I/O of late stores, and was split meanwhile. `stream_writer.cc`, at 537 lines, stays |
| Plumbing | `AsyncWriter` makes four system calls that libaio wraps. Kept: the library would replace only those four lines |
