# Direct reads into a shared mapping

Function names are those of Linux 6.12.124. The tests ran on it under QEMU, and on 7.3.

## Problem

A direct read pins the pages of its buffer and fills them later. `invalidate_complete_folio2` removes a page
from its file whatever its reference count, and `folio_mark_dirty` then does nothing. The read succeeds, and
its data is lost. `FillReadBuffer` repaired only synchronous reads from the same mount, with ptrace access.

`test_mount_pinned_pages.py` pauses the source's mount during the read. Of 29 cases in which the data must be
kept, all failed at 11556a4. These calls drop pinned pages:

| Cause | Request before the drop |
| --- | --- |
| The mount's own notification | Not needed |
| `open`, or a new size or mtime in a reply | Yes |
| `ftruncate` to any other size, for the whole file | Yes, but no reply avoids the drop |
| A direct write, for its range | Only the writeback of a dirty page |
| `mmap` of a `direct_io` file, for the whole file | Only the writeback of a dirty page |

## Options

- Not built: evict with `POSIX_FADV_DONTNEED`, which skips pinned pages. `mapping_evict_folio` also skips mapped
  ones, `MADV_PAGEOUT` skips those of two processes, and neither affects the last three rows.
- Not built: open in cached mode under a page grant. The descriptor keeps that mode after the grant has
  ended, and `ftruncate` still drops the pages.
- Not built: send `SIGBUS` whenever a dirty page is dropped. That is every transfer of SQLite's index.
- Not built: test for pins by migrating pages with `mbind`. It needs `CAP_SYS_NICE`, and a pin can follow the test.
- Chosen: keep a reference to the page, and compare it later with what was written back (`fuse/page_watch.h`).
  Pinning for a read makes a page dirty, so its writeback always precedes the drop. This needs no knowledge of the
  drop's cause or of the read's source, and no ptrace access. An ordinary store cannot reach a dropped page, so no other
  program is signalled. The difference is merged before each later use of the range. If the kernel had loaded the
  page again first, a load may have seen the old content, so the mount sends `SIGBUS` too.

`FUSE_NOTIFY_RETRIEVE` with `splice` would give such references, but a write of 1 MiB that precedes its reply needs
257 pipe buffers, and fails with `EIO` otherwise. That exceeds `fs.pipe-max-size` without `CAP_SYS_RESOURCE`. So the
mount opens the file itself, and calls `sendfile` to a socket, which it then reads with `MSG_PEEK`.

`FillReadBuffer` stays, although the plan was to delete it. It has none of the limits below, and it saves two
threads that read into one page from `SIGBUS`. Where it cannot act, the watch applies.

## What remains

No request reports a pin or its end, a pinned page is dirty like any other, and no interface shows the reference
count of a page that has left its file. So the mount cannot know when to stop watching a page. A referenced
page cannot be reclaimed, so watching every page would exhaust a job's memory, and signalling at the limit would end
every program that writes a large mapping. The limits in `docs/mappings.md` therefore remain silent.
`active-reads.md` has since removed them for synchronous reads.

One queue would let a large writeback displace a pinned page. A pinned page usually comes back with its last bytes
unchanged, so such pages have their own queue. The mount also fails readahead over them, after which the kernel
loads only the pages that are used. Refusing only reads of several pages was not enough: a single AIO read once got
`SIGBUS`, probably from a readahead of one page. Such a read now counts as readahead if its thread sends another.

Long-term pins need nothing: `writable_file_mapping_allowed` refuses them, and so io_uring's registered buffers.

## Linux 6.12

It writes back a copy, so the page can be gone before the request arrives. The stress test had four threads that read
16 MiB into a mapping, and two that called `fsync`, `mmap`, `stat`, `ftruncate` and another client's `read`. The sources
were a mount without ptrace access, another mount and, in some runs, ext4 with `O_DIRECT`. The host was heavily loaded.

| Version | Runs | Silent losses | `SIGBUS` |
| --- | --- | --- | --- |
| References from the writeback on | 18 | 1 | 0 |
| Also from the load on, in one queue with the writebacks | 72 | 6 | 2 |
| Loads bypass that queue; the inode lock timeout starts after the running writebacks | 86 | 0 | 0 |

- The references of loads had waited for up to 850 ms behind those of writebacks whose pages were gone.
- `SIGBUS` came from the 500 ms wait for the inode lock, which had included the time of `fsync`'s own writes.
- A pool of 8 workers deadlocked: all waited for pages that a queued job would have unlocked.
- Referencing a page with the readahead flag starts a readahead of the mount's own descriptor. After its failure, the
  kernel loaded single pages, and storing 128 MiB took 2.4 to 2.7 s instead of 0.6. Discarding those empty pages gives
  1.0 to 1.8 s. Both figures are from 7.3 with these references enabled; kernels from 6.16 on no longer take them.

On 7.3, with 64 MiB, 11556a4 lost 144 to 896 pages in 4 of 9 runs, and the first version in none of 9.

## Cost

Seconds on 7.3, in three alternating runs with the cluster in memory.

| Workload | 11556a4 | With the watch |
| --- | --- | --- |
| Store 128 MiB and `msync` | 1.29, 0.56, 0.57 | 1.07, 0.63, 0.57 |
| Store 64 MiB, and read on another client | 0.33, 0.30, 0.28 | 0.32, 0.32, 0.31 |
| 100 transfers of one page between clients | 0.84, 0.81, 0.93 | 0.86, 0.83, 0.86 |
| 300 SQLite transactions in WAL mode | 1.21, 1.63, 1.76 | 1.59, 1.81, 1.84 |
| Create and map 200 files | 1.19, 0.54, 0.84 | 0.70, 0.81, 0.70 |
| 200 times 16 random stores and `msync` | 0.33, 0.28, 0.32 | 0.99, 0.92, 0.89 |
| 1,000 times a store and a write to one page | 0.84, 0.78, 0.78 | 1.68, 1.51, 1.10 |
| 5,000 `fsync` calls, which now send a request | 0.005, 0.005, 0.005 | 0.10, 0.10, 0.11 |

Without the limit of 64 earlier pages at one offset, the stores and writes to one page took 7.5, 8.6 and 7.6 s.
