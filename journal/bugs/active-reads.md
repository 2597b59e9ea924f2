# Direct reads into a mapping were lost beyond the watch's limits

**Found by** earlier tests of `pinned-pages.md`, which documented the limits. A model's audit reproduced them on real processes.

**Symptom.** A program filled a 48 MiB mapping and read into it from another mount, while another client read the file. `read`,
`msync` and `close` succeeded, and the data was lost. Without the original mount point, the same happened at any size.

## Limits of the watch

**Cause.** The mount released its references to pages by age, because no request reports the end of a pin. Three earlier
changes only made that window larger.

**Fix.** A pin exists only during a read, and `/proc` shows the reads. A page beyond a limit is now released only after a scan
that started after its writeback has found it in the buffer of no active read (`fuse/active_reads.h`). The pin precedes the
writeback, so such a scan sees its read unless that has ended. A later pin causes a new writeback. One scan covers all older pages, so there
is one per turnover of a queue. If the pages of active reads need more than a quarter of `RLIMIT_NOFILE`, the mount sends `SIGBUS`.

The scan reads every process's mappings, because a child can use pages that its parent loaded without any request. `/proc` does not show
the call of a runnable thread, so the scan waits until such a thread blocks or has used 10 ms of CPU time.

**Rejected.**

- `nr_foll_pin_acquired` and `nr_foll_pin_released` in `/proc/vmstat` are approximate and cover the host, where long-term pins never end.
- Keeping all pages of each process that has an AIO context or an io_uring, or that the mount cannot inspect. Nothing shows the buffers of
  those reads, so a correct program that writes a large mapping would exhaust the mount's memory or get `SIGBUS`.

**What remains.** The old limits still apply to io_uring, to AIO from a local disk, and to threads that the mount cannot inspect. For a slow scan, see `slow-scan-for-reads.md`.
`test_known_issues_mappings.py` shows the case without ptrace access. AIO from a FUSE mount is covered, because it runs inside `io_submit`.

## No descriptor for the file

**Cause.** The mount opened the file only through its mount point, and merely logged a failure.

**Fix.** It now falls back to `/proc/PID/fd` and `/proc/PID/map_files` of the thread that loads the page. If that fails too, it refuses the
pages of writable mappings with `SIGBUS`. So a mount without root cannot serve a writable mapping of a file that its user may not read.
A permanent clone of the mount would be simpler, but would keep the file system alive after `umount`.

## Test and cost

Eight cases in `test_mount_pinned_pages.py` lose the data at 7726553. Seconds in three alternating runs, at a load average of 60 to 80 on 32 cores:

| Workload | 7726553 | With the scan |
| --- | --- | --- |
| Store 128 MiB and `msync` | 1.63, 1.10, 1.11 | 1.33, 1.45, 1.84 |
| 200 times 16 random stores and `msync` | 2.00, 2.17, 2.00 | 1.92, 2.50, 2.57 |
| Create and map 200 files | 3.14, 3.57, 4.30 | 3.95, 5.50, 3.52 |

The second build also has the release's other fixes. During a direct read from another file system, the mount keeps up to twice the size of its buffer.
