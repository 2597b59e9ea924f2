# The second synced write of a commit

## Problem

A commit was followed by a synced mark ([damaged-last-commit.md](bugs/damaged-last-commit.md)), so each call waited for two synced writes in
series. Programs that write 4 or 8 KiB per call ran at that latency.

All figures are from otherwise idle 32-vCPU AMD EPYC virtual machines with one virtio disk (ext4 without a journal, no FUA). A temporary build
had switches and a trace in shared memory, so that variants alternated on one cluster. Machines differ by 20%: compare only within a table.

## Timeline

Median microseconds since the mount read the request. A range goes from the first to the last of the three nodes.

| Step | 4 KiB, mark | 4 KiB, copy | 4 KiB, neither (unsafe) | 128 KiB, mark |
| --- | --- | --- | --- | --- |
| The mount starts to send | 42 | 41 | 43 | 121 |
| The node has the request | 85 to 108 | 83 to 106 | 83 to 110 | 376 to 761 |
| Its write starts | 95 to 117 | 92 to 115 | 91 to 117 | 417 to 815 |
| The container is synced | 346 to 419 | 397 to 500 | 318 to 371 | 901 to 1,289 |
| The mark or copy is synced too | 560 to 652 | 475 to 531 | | 1,281 to 1,600 |
| The mount has the reply | 596 to 682 | 505 to 561 | 351 to 396 | 1,403 to 1,688 |
| It answers the kernel | 692 | 569 | 404 | 1,721 |
| It reads the next request | **763** | **639** | **478** | **1,889** |
| 3,072 calls, three runs, s | 2.72; 2.33; 1.98 | 2.29; 1.68; 1.85 | 1.62; 1.61; 1.62 | |

The disk alone, with three threads that commit at once. Medians of 800 rounds on two machines:

| Each thread | 8 KiB | 32 KiB | 132 KiB |
| --- | --- | --- | --- |
| A write without a sync | 107; 107 | 148; 140 | 271; 241 |
| A synced overwrite, with AIO | 298; 284 | 314; 346 | 422; 466 |
| The same, then a mark | 488; 546 | 521; 588 | 692; 702 |
| **The same, and a copy in parallel** | **388; 369** | 433; 437 | 730; 701 |
| Both in one `io_submit` | 399; 375 | 503; 457 | 724; 678 |
| Both without a sync, then one asynchronous flush | 373; 356 | 429; 384 | 671; 619 |
| A synced extension, without a mark | 670; 540 | 705; 584 | 708; 644 |
| The same after `fallocate`, with AIO | 353; 315 | 407; 456 | 674; 554 |

## Options

A mark that is written in parallel detects nothing. A power loss can keep the mark and lose a sector of the commit, and that
state equals an acknowledged commit with a zeroed sector. So the parallel write must be able to replace the commit.

| Option | Result |
| --- | --- |
| **A copy in another file, in parallel** | Built. It saves 16% of a 4 KiB call. One fault is now repaired instead of reported |
| A copy of larger commits | No gain at 132 KiB. The limit of 20 KiB keeps the file at 480 KiB, and covers stdio, `tar` and journals |
| Both copies in one write | Not built: one fault erases both |
| One flush for both files | 4% less disk time, but a sync of one file does not promise to flush another |
| No second write: fill files with a pattern instead of zeros, and call a commit torn only if a sector still has it | Not built. It would save 25% more (the third column). But it misses a lost write, and a disk that garbles a sector in a power loss would make all three nodes report damage. Recycled files would need the pattern again |
| A mark without a sync | Not built: damage after a power loss would be silent again |

A copy is made only for an overwrite after a container's first commit. So it proves that the container exists, and restoring it needs no space.
Release 0.2.0 ignores the file, and would take damage to a copied commit for a torn write, so copies need feature level 2.

Tests: `CommitCopiesTest`, `DamagedLogTest`, and the model and overlap tests with both settings.

## An independent test

A model that had not written the code ran three nodes as real processes. In each round, 1 to 8 writers had at least 1,500 small calls acknowledged. Then
the writers, storage nodes and metadata servers were killed. In most rounds, a preloaded library first left writes missing, partial or garbled, as a power loss does.
A new client compared every file with the acknowledgements.

| Fault after the crash | Rounds |
| --- | --- |
| None; one node's index removed | 26; 15 |
| Two disks erased | 22 |
| The same, and the third's copies removed, truncated or random | 17 |
| The same, and one of its last four copied commits damaged; its container truncated there | 45; 17 |
| The same damage, and a power loss during the restore | 18 |

Those 160 rounds had 852 interrupted writes. In 21 of them the third disk was full, and two clusters were upgraded from 0.2.0 under load. No write was lost, changed or
applied after its refusal, no deleted file returned, and every node started. Only one round, with a truncated container, failed the disk check.

Reading the code gave one find, which does not depend on copies: [a refused write hid damage](bugs/damaged-last-commit.md#a-refused-write-hid-damage).

## What limits the calls

- **4 KiB.** Three parallel synced writes take 290 us, and the kernel, the mount and the round trip 210. So even without any second write
  a call takes 63% of its former time. With the copy it is within 1.3 times that limit.
- **128 KiB.** Three extensions and their marks take about 880 us of the disk. Sending to each replica takes the mount 190 us, mostly in the
  kernel, which allocates, clears and fills the socket's pages. `MSG_ZEROCOPY` copies on loopback, and `splice` was not tried.
- **Zeros.** On a new cluster, 32 MiB in calls of 4 KiB write 197 MiB to containers and 508 MiB of zeros. Smaller first files would save
  an estimated 0.15 s of the disk's time; not built.

## The main job

Eight library clients on a new cluster wrote 4,512 files/s, where `fio` wrote 933 MiB/s of new data, or 4,590 files/s. A file took 248 KiB
of the disk: 219 of file data with headers and padding, 8 of journals, 8 of zeros, and 13 of marks and inodes. It took 1.5 commits, 7.5
write requests and 0.9 flushes of the device. That was one interval of 7 s. So group commit leaves little to save at saturation.

Later intervals of 1 s ranged from 1,220 to 5,860 files/s, and the host withheld CPU time. No variant differed by more than that noise:
copies of up to 16 or 64 KiB, no marks, threads instead of AIO, unsplit bulk writes, and 2 or 4 ms between data commits.
