# One user's mappings used up a mount's descriptors, and other users' writes tore

**Found by** an independent test of the mount at its limits, by a model.

## How it showed

With a hard `RLIMIT_NOFILE` of 4,096, one process mapped 4,200 files with `O_RDWR`. It got `EIO` or `SIGBUS`. For every other process, a 4 MiB `pwrite` was applied in
parts, supplementary groups were ignored, and `open(O_CREAT)` gave `EIO` but created the file.

## Cause

The mount kept one descriptor for each such file, and one pidfd for each process that had loaded a page, without a bound. Each reader of `/proc` took `EMFILE` for "no information".

## Rules and fix

**What the mount keeps open has a budget.**

| Descriptors | Bound, as a part of the limit |
| --- | --- |
| Hidden inodes and cached files in `/proc` | Kept only if their number is in the first eighth. Otherwise each use opens them again |
| Hidden inodes that are opened again for a writeback | 1/32 at once |
| Watched pages, each range with up to two descriptors | 1/16 for each of three kinds, and 1/8 for active direct reads |
| Processes to signal | None. The inode number of a pidfd is unique since Linux 6.9, so a signal opens a new one and compares it |

That is 25/32 in all. The first version had a quarter each for the caches and the direct reads. An independent test, by a model, showed that this sum exceeded the limit,
and that the reads of `status` and `limits` still failed then.

**A lack of descriptors changes no result.** After `EMFILE`, a read or listing in `/proc` and a signal are repeated on a thread with an empty descriptor table
(`close_range` with `CLOSE_RANGE_UNSHARE`). The open of a hidden inode, and that of a node for a refresh of its attributes, wait.

**Rejected.** Waiting in the inspection could deadlock, because it often runs on the event loop, which closes the descriptors. Any thread can take the
number that a closed spare descriptor frees. An error from each inspection would have needed a safe path at each of its uses.

## Cost

Beyond the budget, an unlock, `close` or writeback of a mapped file opens its hidden inode first, and an inspection opens its file in `/proc` each time.
Below a hard limit of 32,768, the mount watches half as many ranges as before, and at any limit half as many buffers of active direct reads. A page read of a writable file makes three more system calls.

**What remains.** If descriptors run out for another reason, such as a limit that is lowered while the mount runs, pages that are written back meanwhile are not watched for
direct reads, and an io_uring call whose queue the mount must read is refused.

**Tests.** `tests/integration/mounts/test_mount_descriptor_limit.py`. Each failed before.
