# Hot reference files and shared software

## Mappings and programs

The pages of a hidden inode were freed at the file's last close, so each run of a program loaded its libraries and its mapped index again.
An import of pandas and SciPy read 103 MB through the mount, of which 66 MB were pages of shared libraries.

`RetainedPages` now keeps the hidden inode of a closed file. No program can reach it, so it needs no lease, and no writer waits for it. The
next open uses it only if the content version is the same and the client holds a read grant. The grant matters: another client's page
grant changes the content without a new version, and its start drops pages only on the mounts that have the file open.

| Six processes copy a mapping of 512 MiB, s (load average 20 to 40) | Local disk | Mount |
| --- | --- | --- |
| Before | 0.14; 0.15 | 0.49; 0.50 |
| With retained pages | 0.18; 0.17; 0.27 | 0.28; 0.25; 0.16 |

## Reads

Each `read` passed through the event loop, which copied the data out of the reclaimable cache and often wrote the reply too. Six readers of one
file therefore shared one core.

| Option | Result |
| --- | --- |
| The visible inode's page cache, with one `GETATTR` per read | Not built. A read takes one request either way. The kernel copies page by page, so a read could have half of a write, and a cached open makes a later passthrough open of that inode fail |
| Passthrough reads from the hidden inode | Not built. It is the only way to a local disk's time, but has the same torn reads, and no request at which to check the lease |
| Replies straight from the reclaimable pages | Wrong: the kernel can take a page between the check and the write, which then delivers zeros |
| Dirtying those pages during a readahead, to cancel `MADV_FREE` | Not built. It saves one copy, a fifth of the CPU time, but makes the memory unreclaimable and needs a TLB flush per chunk |
| **`ReadTable`: weak references to the cached data, for the receiving threads** | Chosen |

A handle enters the table at its second full read, so a file that is read in one call costs nothing. The table's references are weak, and the cache's
limits and eviction order still decide what stays. A thread copies a range, checks that its pages are intact, and otherwise leaves the read to its handler.

A file's ranges outlive its validity. Any other use of the inode suspends the file, and the next handler's read makes it valid again in a few
microseconds, with the same ranges if the content version is the same. So the table needs no list of the operations that change content.

| The handler would | So a read hits only if |
| --- | --- |
| Check the grant, the barrier and the lease | The client has exported the inode, and the lease has not ended |
| Wait for this mount's writes and stores | The mount has no writable open of the file |
| Raise the kernel's size, or drop older pages | Neither was needed at the last handler's read, and nothing has been reported since |
| Take a snapshot for a split call | The request is below 768 KiB, is short, or is the whole call, and the handle has no snapshot |
| Inspect an io_uring call | The flags are those of the last handler's read, and no poll has followed it |
| Fill a buffer that is a writable mapping | The mount has no such mapping |

An [independent test](reply-table.md#independent-test) found a check that this list lacked: the handler refuses a descriptor from before an eviction. The eviction
suspended only the files, so a new descriptor's read made the old ones answer for up to 1 s, in 5 of 5 attempts. It now disables every handle.

While several threads read 32 KiB or more, one receiving thread waits for the next request whenever all others are copying. Without that, the reread
took 0.50 to 0.68 s.

| Seconds, at a load average of 20 to 60 | Local disk | Before | With the table |
| --- | --- | --- | --- |
| Six processes read 512 MiB in calls of 128 KiB | 0.11 to 0.18 | 0.61; 0.63 | 0.31 to 0.52 |
| One reads 32 MiB in calls of 4 KiB | 0.014 to 0.019 | 0.19; 0.17 | 0.08 to 0.26 |

### Split reads

The kernel splits a call of 1 MiB with an unaligned buffer, and any larger one. Such a call needs one snapshot, so it still goes to the event loop, where the copy is 60% of the work.
Its replies now start the reply threads by their size. Six readers took 1.2 to 1.4 s before that and 0.7 to 1.1 s after, under different loads.

The commit "Copy large ranges of the reclaimable cache on workers" moved that copy to a worker, and was reverted. Two alternations of two runs, at a load average of 65 to 100:

| Seconds for 512 MiB | On the event loop | On workers |
| --- | --- | --- |
| One reader, calls of 1 MiB | 0.20 to 0.25 | 0.30 to 0.43 |
| Six readers, calls of 1 MiB | 0.66 to 1.12 | 0.64 to 1.28 |
| Six readers, calls of 16 MiB | 1.03 to 1.53 | 0.66 to 1.42 |

## Imports

A warm import of pandas and SciPy sends 96,000 requests for 1,500 files, and 88,000 of them are `GETATTR` and `LOOKUP`. At the 10 us of an empty file system on `/dev/fuse`, they alone
take as long as the import does on a local disk. Opens, reads and listings together took 0.13 s in their handlers, so listings are not cached.

## Against 0.2.0

Three alternating runs of `bench/tools/time_jobs.py` at commit `5fa20a82`, on a 32-vCPU Xeon at a load average of 35. The goals were 1.2 times the local disk for the first two rows
and half the time for the third, and all three are missed.

| Seconds | Local disk | 0.2.0 | Now |
| --- | --- | --- | --- |
| Six processes read 512 MiB in calls of 128 KiB | 0.10; 0.08; 0.09 | 0.99; 0.63; 1.00 | 0.46; 0.40; 0.41 |
| Six processes copy a mapping of it | 0.08; 0.08; 0.08 | 0.62; 0.62; 0.72 | 0.17; 0.22; 0.18 |
| One reads 32 MiB in calls of 4 KiB | 0.01; 0.01; 0.01 | 0.20; 0.18; 0.18 | 0.17; 0.16; 0.15 |

A call of 128 KiB takes about 22 us on the local disk here, and a request's two context switches alone take 10 to 20. Calls of 4 KiB took 0.09 to 0.12 s in three later runs, where
the table answered 92% of them and the kernel had 63% of the mount's samples.

## The limit of one request per read

An in-memory file system that does nothing else, with `direct_io` and six threads on `/dev/fuse`, ran the same jobs three times on an idle 32-vCPU EPYC machine.

| Seconds | Local disk | Its threads block | Its threads poll |
| --- | --- | --- | --- |
| One process reads 32 MiB in calls of 4 KiB | 0.015 to 0.020 | 0.28; 0.27; 0.26 | 0.25; 0.24; 0.23 |
| Six read 512 MiB in calls of 128 KiB | 0.11 to 0.14 | 0.50; 0.47; 0.50 | 0.32; 0.33; 0.33 |

The targets are 0.18 s and 1.2 times the local disk, so both are beyond a file system that answers each read. On another machine of that type, the mount took 0.31 to 0.37 s and 0.41 to 0.46 s.
Only the page cache needs no request, and it lets a read return half of a write.
