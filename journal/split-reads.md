# One large read on a mount returned parts of two writes

**Found by** an independent test of the clients, by a model: about 20% of the reads of 2 MiB beside another mount's atomic writes.

**Cause.** The kernel sends a read as requests of 256 pages, and the mount answered each from the then current content.

**Fix.** As [for writes](split-writes.md), the first request finds the call's size in `/proc`. It reads the whole range at once, and the later requests get parts of that
snapshot (`fuse/split_reads.h`). A request continues a snapshot only if its call has the same arguments and the same start offset. The file position changes only at a call's
end, so a call that an invalid buffer has ended leaves no old data to the next one.

| Rejected | Why |
| --- | --- |
| A short count once the file has changed | Many programs take that for the end of the file |
| Keeping only the extents | An overwrite can delete their segments during the call |
| Reading again, and correcting the caller's buffer | No correction takes back bytes after a truncation |
| Inspecting each read of 256 bytes or more | It would take longer than a cached read, so a call with over 32 small buffers stays split |

**Test.** `test_mount_large_reads.py`; the six cases beside overwrites failed before. Its AIO cases are expected failures.

**Cost.** Up to 512 MiB of memory. A call's fetch no longer overlaps its copy. One run each on an overloaded machine, in MiB/s:

| Buffer | Cached, before | After | Uncached, before | After |
| --- | --- | --- | --- | --- |
| 1 MiB | 2,089 | 1,939 | 532 | 483 |
| 16 MiB | 1,527 | 1,143 | 618 | 424 |
| 200 MiB | | | 595 | 389 |
