# Mapped pages in a hidden inode

## Problem

After a reply to `setattr`, `fallocate`, a copy or any request with a new size, the kernel zeroes or discards cached pages on the
calling thread, and blocks no page fault meanwhile. With the mapped pages in that inode, a thread that got no CPU time could erase a later
store. Release 0.2.0 had five mechanisms against that: zeroing grants, `TailRestorer`, a fallback for copies, failing the reads of truncated
pages, and waits for threads through `/proc`. Four tests still lost stores, and were expected failures.

## Design

The mount serves a second FUSE connection, which it creates with `fsmount` and never attaches. Each open replies with `FOPEN_DIRECT_IO` and
`FOPEN_PASSTHROUGH`, backed by an inode of that connection. Reads and writes arrive as before, and only mappings use the hidden inode. Its pages leave
only through `PageGate`, so a truncation is one more gated change. All five mechanisms are gone for mappings.

A prototype with one client lost 1,375 of 36,732 stores beside hole punches with one inode, and none of 39,654 with a hidden one. It had no grants.
With two clients, those four tests passed at the first run.

| Decision | Alternative, and why not |
| --- | --- |
| The size is fixed at 2^62. A read of a page beyond the real end fails, which is `SIGBUS` | The real size: every change of it makes the kernel truncate and drop pages again. The price is that a readahead across the end fails, and those pages load singly |
| Hidden inodes are interchangeable, and unused ones are pooled with their backing ids | One named after each file costs a lookup and a worker at each open, and stays in the dentry cache |
| `O_WRONLY` opens get the backing file too | If a later open finished first, the kernel would fail the earlier one with `EIO` |
| A visible page and a writable hidden page at one offset exclude each other, like two clients | Failing `sendfile` with `EINVAL` while the file has writable pages breaks callers without a fallback |
| Another client's read still drops the pages | A writeback alone leaves them writable, and no request announces the next store |

## Evictions no longer admit reads

A drop blocks on a page whose read is held. The gate used to admit such a read and evict again, which needed a page without a grant, and was
impossible during a change. Truncations are now changes, and can wait for a client that waits for this release, so that would have been a deadlock.

The kernel reads only pages that it lacks. So a stalled eviction now starts another drop without them, and abandons the blocked worker. That also replaced the
separate drop around slow reads, the mutex among evictions, and the 500 ms timeout for the inode lock: only `fsync` takes the hidden inode's lock.

## What went wrong

- **Every open without `O_LARGEFILE` failed.** `generic_file_open` checks the hidden inode's size too. Starting at 2 GiB and raising the size
  would need a hook wherever a program can learn of a larger file. Instead, such an open lowers the size through a short read, which drops no page, and
  the hidden open raises it again. [The file must not grow](bugs/sigbus-during-a-small-file-open.md) within that open.
- **The two releases of a `close` arrive on different connections.** While a handle awaits its hidden release, the mount reads that connection
  before it starts any visible request. Otherwise a `flock` could outlive the close.
- **`umount -f` aborts only the visible connection.** A mount that is killed together with its watchdog needs the other one aborted through fusectl.
- **The kernel no longer writes stores back before `read`, `fsync` and `close`.** The mount does so through its own descriptor, and counts
  failed writebacks for each handle. On Linux 6.12 that takes `fdatasync`, because `sync_file_range` returns once the pages are copied.

## The page watch stays at the writebacks

The plan was to reference pages only at the gate's own drops. But a direct read can fill a pinned page between its writeback and that reference, without making it dirty. Only the content of
the writeback shows that change, so the watch still starts there.

## Cost

Each open has two more requests, the hidden open and release, which the event loop answers without the client. The prototype took 127 us instead of 97 to create, write and close a file;
the mount itself has not been timed. The code did not shrink: the second connection takes as many lines as the five mechanisms did, and `sendfile` still needs the tracking of visible pages.

## Tests

`page_cache_test.cc` runs two `PageCache` objects on a simulated cluster, over a model of the kernel's page locks. `test_mount_hidden_inode.py` covers what
the two inodes could expose.
