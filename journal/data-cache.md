# The size and the memory of a client's data cache

## Problem

The cache was an LRU list of 256 MiB on the heap. Three reads of a 400 MiB file fetched it three times, and reference
genomes have 5 GB. Yet it was also too large: a fifth of a new mount's CPU time went into zeroing pages for pipeline outputs
that are read once, and 80 mounts would take 20 GiB of a 16 GiB host.

## Whose memory

| Option | Result |
| --- | --- |
| A share of the host's memory, on the heap | Not built. Mounts do not know of each other, and our heap never shrinks |
| Follow `MemAvailable` and the cgroup's files | Not built. A job can allocate gigabytes between two checks |
| The kernel's page cache | Not built. Reads bypass it for coherence; see `fuse-adapter.md` |
| **Anonymous pages marked with `MADV_FREE`** | The kernel takes them when it needs them, without the mount's help |

A reclaimed page reads as zeros. The cache remembers which pages were not all zero, copies a range, and then checks that they
still are not. That costs one copy on admission and one per hit.

Under QEMU with Linux 6.12, a mount with the default capacity in a cgroup of 160 MiB read a 300 MiB file three times. The
content was right each time, and the cgroup reached its limit 6,218 times without an OOM event.

## Admission

The first read of a reference looks like a scan. Admitting only at the second read fetches it twice, and admitting everything
faults in the whole capacity. The file's size decides:

- A small file stays in 32 MiB of heap, whose pages are reused. Its blocks are admitted when they are read again. So a set of small
  files between 32 and 256 MiB is now fetched twice, not once.
- A larger file that fits is admitted at once. Such data takes at most twice the size of the largest such file, so a scan of
  many files reuses its pages. It displaces reread data only up to a quarter of the capacity.

## The cost of the first read

The guess was that zeroing a page is cheap beside fetching it. That holds for pages that the virtual machine's host has
mapped: one thread faulted in 21 GiB/s. Other huge pages came at 0.8 GiB/s to eight threads.

MiB/s on tmpfs, on a 32-vCPU machine with a load average of 20 to 230. The streams alternated, and read 5 GiB once through 8 mounts.
Each set of 5 GB runs alternated with a cache too small to admit the file, whose rate is in parentheses.

| Variant | First read of 5 GB | 8 streams |
| --- | --- | --- |
| No admission at the first read | | 3,036; 1,715; 2,727 |
| Huge pages, faulted in on the event loop (354fab9) | 205; 306; 402 (1,259; 1,105; 1,151) | |
| Huge pages, faulted in by six workers (d94e5e2) | 618; 336; 636 (1,222; 1,072; 1,076) | 1,170; 1,368; 1,247 |
| The same, admitting nothing while no buffer is ready | | 1,429; 3,094; 1,072 |
| **Small pages, faulted in by six workers** | 856; 798; 765 (2,587; 1,709; 1,295) | 1,668; 2,406; 2,671 |

The fourth variant skipped almost nothing, and would give up fetching a file once. Small pages probably win because the host
still has the guest's small free blocks mapped; if so, they gain less on a machine that has just started.

Later reads of the 5 GB ran at 2,274 to 4,608 MiB/s and fetched nothing. So on this machine a single reader's first pass has half its former
rate, its later passes have twice that rate, and the storage nodes send a third of the bytes.
