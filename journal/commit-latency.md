# The latency of a journal commit

## Problem

The kernel holds a mount's lock on a directory through lookup and create, and through two lookups and rename. In one
shared directory, 8 mounts therefore made only 1,760 files/s: 4.5 ms per file and mount, although an idle commit takes
0.5 ms. A tenth of the main job goes through such a directory, and its p99 is the wait for that lock.

All figures are from otherwise idle 32-vCPU virtual machines with one virtio disk. The variants of one comparison
alternated on one running cluster, for 1 s each (3 s for the main job), switched through shared memory. Machines
differ by up to 20%, so figures of different comparisons are not comparable.

## Timeline

A temporary build recorded the start and end of each kernel request, transaction, journal batch, append and disk
write. Means in microseconds, for the shared directory; "before" is on a new cluster, where data extends its files.

| Step | Before | With polling |
| --- | --- | --- |
| A node's write and flush of a journal batch; 153 on an idle disk | 427 | 343 |
| The append at that node, with two handoffs between threads | 628 | 391 |
| The batch at the shard: the slowest of three nodes | 1,220 | 625 |
| A mutation at the shard, which first waits for the batch in flight | 1,833 | 842 |
| **Create; rename**, at the mount | **2,077; 2,386** | **1,061; 1,085** |
| **Two lookups at the shard**, at the mount; at the shard | **637**; 20 | **250**; 12 |
| **A cached lookup, a getattr, and the kernel between requests** | **436** | **212** |

So half of the time was thread wake-ups, at 50 to 100 us each and nine per commit. Lookups did not wait for
unacknowledged state. A mutation took one and a half batches, which leaves no time for revocations or for a separate
closing commit.

The disk is one queue. A synced overwrite is two device operations, not the three that `disk-io.md` counted: the inode
is written only when the clock tick changes its mtime. `fio` took 153 us per synced 4 KiB with 1 job, 243 with 3 and 380
with 9, which is what three journal replicas and six data logs have in flight.

## Changes

| Change | Case | Without | With |
| --- | --- | --- | --- |
| Event loops poll for up to 24 concurrent operations, not only for one | Shared directory, files/s | 1,559; 1,812; 1,818 | 2,925; 2,847; 3,047 |
| | Its server CPU per file, ms | 1.46 | 2.69 |
| | Main job, saturated, while its containers warmed up | 2,728; 3,458; 4,313 | 2,692; 2,917; 4,722 |
| | Its server CPU per file, ms | 1.52 | 2.19 |
| The disk writer polls for its next job | Appends/s | 2,015; 2,208; 2,101 | 2,332; 2,542; 2,348 |
| | Shared directory | 2,925; 2,847; 3,047 | 1,819; 3,074; 3,299 |
| Three writes in flight in a node's journal log | Library, 256 workers | 16,888; 16,088; 20,059 | 20,464; 19,488; 21,594 |
| | Shared directory | 1,861; 2,702; 2,432 | 2,376; 2,870; 2,624 |
| | Main job, saturated | 2,692; 2,917; 4,722 | 2,768; 4,248; 4,761 |
| | Private directories on mounts | 13,530; 14,353; 11,535 | 11,865; 11,823; 12,653 |
| | The same on a quieter machine | 15,199; 16,892; 17,365 | 17,531; 17,412; 17,223 |
| A batch that had to wait is sent before the previous batch's replies | Shared directory | 2,248; 2,632; 1,843; 2,385 | 2,764; 2,065; 2,597; 2,749 |
| A mount looks up `NAME` when `NAME.tmp` is created, outside the lock | Shared directory | The same runs | 2,516; 2,259; 2,246; 2,920 |
| The last two together | Shared directory | The same runs | 2,783; 2,557; 2,531; 2,951 |

The last two changes are each within the noise alone.

- **Polling** in one role alone gave 1,925 (mounts), 1,945 (shard) or 1,813 files/s (nodes) against 1,687, and in all
  three 2,425 (means of two runs). It costs CPU time wherever it runs, and gains nothing measurable on the saturated main job.
  It stops above 24 concurrent operations: without that limit, 256 library workers made 19,298 to 26,299 files/s
  instead of 21,157 to 22,183, for 0.48 instead of 0.27 ms of CPU each.
- **With more runnable threads than cores**, unconditional polling gave 185 files/s against 405 (one run, load average
  144). The first guard stopped polling after any yield above 0.5 ms. It missed pollers that yield to each other: with
  the whole cluster on four cores, polling gave 1,009; 922; 962 against 1,228; 1,193; 1,105, while one sequential
  appender on a 4-vCPU machine gained (2,042; 1,771; 2,256 against 1,361; 1,069; 1,057). So `BusyWaiter` now compares
  the runnable count of `/proc/loadavg` with the cores, except for one sequential caller. That rule was not timed on
  four cores.
- **Between machines** a commit takes 5 ms, and the main job on 8 machines was 20% slower after polling was added
  (runs that did not alternate). Polling therefore also needs a mean operation under 2 ms; that left the shared directory
  unchanged (2,783; 2,557; 2,531; 2,951 against 2,936; 2,470; 2,735; 2,700). Storage nodes still passed that test. With
  eight on each 4-vCPU host they used 5.7; 5.0; 5.8 cores in all against 4.5; 4.3; 5.0, with no better p99, before the
  runnable count was checked.
- **Overlapped writes.** Four shards share six nodes, and each has one batch in flight, so a batch waited 450 us for
  another shard's sync in the main job and rarely shared one. Each entry already said how many entries were synced
  before it, so the replay is unchanged. The price is that damage to the last three commits before a crash looks like a
  torn write, instead of only damage to the last.

## What did not work

| Attempt | Result |
| --- | --- |
| Up to four small batches of a shard in flight (commit "Overlap journal batches while a shard has few writers") | Shared directory: 1,790; 1,936; 1,940 against 1,559; 1,812; 1,818 without polling, but 2,873; 2,813; 2,899 against 1,819; 3,074; 3,299 with it. The wait moves to the nodes. With overlapped writes there, two in flight gave 2,697; 1,627; 2,477 against 2,376; 2,870; 2,624: the extra syncs slow the disk |
| Two writes in flight in the data log | Library: 16,785; 20,048; 20,523 against 20,464; 19,488; 21,594 |
| At least 2.5 ms between a node's data commits, to leave the disk to the journal | Shared directory: 2,805; 2,948 against 2,486; 2,347. But 1.5 ms raised the main job's p50 from 6.7 to 7.4 and 6.9 ms, and it would slow every lone writer |
| Small commits written on the event loop | 2,243; 2,749 against 2,370; 2,479, and a slow disk would stop heartbeats |
| Polling without yielding | 2,210; 2,811 against 2,486; 2,347 |

## Result

`comparison-with-peers.md` has the final runs. Against the previous ones, from another machine whose disk was a quarter slower,
the shared directory rose from 1,757 to 3,078 files/s, appends from 1,997 to 2,642, and the main job within its p99 limit
from 2,800 to 4,000; other changes of the same period share in that. MooseFS rose too, from 2,124 to 2,717.

The library case with 256 workers fell from 20,959 to 16,869, with runs from 13,582 to 22,177. Here it followed the
deletion of 100,000 empty files, and its p99 of 49 to 66 ms shows pauses. Whether the order or a change is the cause
was not established. Its 1 s runs above, without that predecessor, gave 19,488 to 23,932, which is also short of five
times libcephfs. Its servers' profile, taken with mounts, is flat: a third in context switches and wake-ups, and no
function of ours above 3%.

## What is left

Twice MooseFS needs 1.5 ms per file and mount. The lookups and the kernel take about 0.35 ms, which leaves 0.57 ms per
mutation. A mutation waits for one and a half batches, and a batch for the slowest of three synced writes, which take 0.35 ms on average
beside the file data. Without batching, those 5,400 files/s would need 49,000 syncs a second of a disk that does 24,000.

Not built: answering a create before its commit and holding the caller in the getattr that follows, outside the lock.
It would take one commit out of the lock, but durability would then depend on the kernel sending that request.

## A commit under the main job, on Linux 7.3

Commit `d3cbc87` has the variants below. `EPOCHFS_VARIANT` names a file that every process maps, with the switches and
shared histograms. Variants alternated in random order on one cluster, 6 to 15 times each for 0.1 to 0.8 s. Rates are given for
each third of a run. Other work took up to a quarter of the cores, so only figures of one run are comparable.

| Mean at saturation, us | Threads | AIO | With polling and prefaulting, growing | The same, 10 s later |
| --- | --- | --- | --- | --- |
| Files/s | 3,929 | 4,146 | 5,965 | 4,933 |
| A node's write and sync of a journal batch | 726 | 604 | 934 | 893 |
| The append at that node | 823 | 680 | 984 | 947 |
| The slowest of three, at the shard | 1,741 | 1,465 | 1,261 | 1,479 |
| From a batch's first transaction, which waits for the previous batch | 2,963 | 2,465 | 2,170 | 2,617 |
| Create, at the mount | 3,923 | 3,519 | 2,499 | 3,458 |

`disk-io.md`, `prepared-files.md` and `page-faults.md` have the changes that were kept. In a run in which the disk was faster,
the five latencies were 486, 553, 777, 1,305 and 2,334 us.

### The disk's limit depends on the working set

Six threads overwrote 32 MiB each at 1,400 to 3,600 MiB/s. The main job holds 15 GB, and `fio` on that much averaged 1,297 MiB/s
for 29 s. Single seconds ranged from 805 to 1,889, and overwrites were no faster than new files:

```sh
fio --name=a --numjobs=6 --size=2500M --bs=256k --rw=write --direct=1 --sync=dsync --fallocate=none \
  --time_based --runtime=29 --refill_buffers --group_reporting
```

A file needs 208 KiB, and the nodes write 218 to 238. So that disk allowed about 6,000 files/s. Library clients that were offered
7,000 fell to 4,300 after about 30 GB, with two thirds of the cores idle.

### What did not work

| Attempt | Result |
| --- | --- |
| Two journal batches in flight | Create: 2,234 against 2,334 us, 4,825 against 5,051, and 3,469 against 3,458, at equal or lower rates and with half again as many journal appends. Shared directory: 2,832; 2,198; 1,916 against 2,246; 2,299; 1,640 files/s, but later 1,415; 1,474; 1,456 against 1,552; 1,531; 1,379 |
| 0.7 or 1 ms between a node's data commits | Create: 2,206 against 2,334 us, 5,162 against 6,086, and 3,718 against 3,458. Files/s: 5,061 against 5,174, 4,381 against 3,924, and 4,647 against 4,933. The second pair also had `fallocate` |
| Two data commits in flight | Shared directory: 1,463; 1,393; 1,501 against 1,552; 1,531; 1,379 |
| Reno instead of the machine's BBR | 5,634; 3,542; 4,382 against 4,967; 5,129; 4,705 files/s |
| Unix sockets between local processes | Without polling, 4,272; 4,498; 4,633 against 3,818; 4,219; 4,401 files/s, and 8% less CPU time. With it, 5,360; 4,051; 4,940 against 4,967; 5,129; 4,705. It would gain nothing between machines, and bypass packet filters, those of the fault tests too |
| A scheduler slice of 100 us; nice -15 | 4,081; 4,240; 4,587 and 4,421; 3,896; 4,538 against 4,251; 4,274; 4,610 |
| Polling for 4 ms while an operation is pending | Shared directory: 2,202; 1,897; 3,051 against 2,130; 1,896; 3,072 |
| The program's text on huge pages, in four of eight mounts (not in that commit) | 6.1; 6.6; 6.7; 6.3 s of CPU time against 6.2; 6.3; 6.2; 6.3 |

A node's remaining profile is flat. The largest functions of ours are the segment B-tree and the checksums, at 3 to 4% each.
At 556 files/s, a file takes 14 appends with two wake-ups each, which alone cost more than 3 ms.

### The servers' share of the slowdown since 0.1.0

Library clients, alternately for 1 s or 1 GiB, with AIO but no later change:

| Case | 0.1.0 | With AIO |
| --- | --- | --- |
| Appends/s | 1,909; 2,247; 2,219 | 1,660; 2,163; 2,110 |
| Shared directory, files/s | 5,733; 6,902; 7,796 | 5,777; 7,259; 7,051 |
| Reading those files | 81,385; 77,267; 82,364 | 63,910; 55,465; 68,333 |
| Small reads in private directories, files/s | 61,235; 62,687; 67,406 | 65,859; 58,616; 69,240 |
| Stream writes, MiB/s | 515; 828; 957 | 812; 986; 1,079 |
| Stream reads, MiB/s | 870; 1,328; 1,453 | 1,733; 2,472; 2,468 |

Polling now starts after 100 ms, which probably explains the appends. The slower reading of the shared directory was not profiled.
In that directory, journal batches per file rise from 0.7 to 1.7 after about two seconds, probably when it splits over four shards.
