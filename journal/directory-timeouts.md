# Timeouts for directories

## Problem

A file of the main job took 162 kernel requests. The [reply table](reply-table.md) made 130 of them cheap for the event loop, but each
still costs two context switches: the receiver threads used 3.5 cores of the mounts' 8.2, and the callers 3.9. A `stat` of four components is
nine requests, of which six concern directories that nobody changes. Version 0.1.0 cached them and was
[wrong](directory-cache.md); its repair was [removed](kernel-timeouts.md) because a stopped mount kept answering.

## Options

| Design | Requests per `stat` | Verdict |
| --- | --- | --- |
| No timeouts | 9 | The previous design |
| **Entries only** | 6 | Chosen. Needs no watchdog. A prototype gained a tenth of the rate |
| Attributes only | 6 | A lookup's reply resets the timeout, and cannot carry one: its inode may not exist yet, so an invalidation can miss it |
| Both | 2, and 1 for each ancestor that other clients change | Built, and [withdrawn](#why-attributes-have-no-timeout). Commit `e5d7edee` has it |
| No `default_permissions` | 5 | Nothing would check FIFOs and sockets |
| Timeouts for files too | 0 to 1 | Not built. The cached size, the link counts and renames all rely on a file's requests |

## Why attributes have no timeout

Both kinds together gave 38% more files/s. But a kernel that has a directory's attributes answers a `stat` and a permission check without the mount, so the answer
is exact only if something invalidates them in time. Two cases remained: a host that is suspended within the 50 ms, and a frozen watchdog beside a thread that gets no CPU time.
The test that a stopped mount's kernel answers nothing also had to wait 0.6 s first. That is a stale window bought for speed, however rare, so the attribute timeouts
were removed and the test restored.

The sections below describe and measure `e5d7edee`, with both kinds. The rule for entries is unchanged.

## The rule

**Attributes** get a timeout only with a grant that covers the times, because a `stat` and a permission check use the same cache.
An invalidation takes no lock and makes the kernel ignore replies in flight, so it precedes the release of the grant.

That ignoring is a hazard too: the call is then checked against the mode that the inode had before. So the first timeout under a grant goes to a
thread's third getattr. Its second was sent after every earlier invalidation, and the third proves that the kernel has applied it.

**Entries** get no notification at all. One needs the parent's lock, whose holder may be waiting for the same revocation, and it detaches submounts.
Instead the timeout is short, and a revocation invalidates the parent's attributes and releases the grant at once. The kernel checks those attributes
before each use of the entry, so the parent's getattr waits for the first of these:

| Event | Detail |
| --- | --- |
| A lookup shows the same inode | The usual case, since a revoked `COMPLETE` covers all names |
| Every recipient has stored the reply, and its timeout of 200 ms has passed | A thread has stored it once it sends another request, sleeps, or has used 2 ms of CPU time. The clock is the coarse one, which never leads `jiffies` |
| This mount's own `rmdir` or rename has been applied | A rename moves the entry with its timeout, so its record is copied to the target |

The wait needs no lock, so it cannot deadlock with a lock holder. A first lookup has no timeout, because its thread can block before it stores the reply.
A parent whose entry has delayed a walk gets no entry timeouts for 5 s, so two mounts that rename in turn pay once.

**A stopped mount** holds no getattr, but none is answered either, so entries are safe once the attributes have gone. A running mount invalidates those
at most 200 ms after their last reply, its watchdog after 500 ms, and a timeout needs 600 ms of lease. The lease can be the 1.5 s of a writer's confirmation, which is why these times are short.

What remains is a frozen or killed watchdog beside a thread that gets no CPU time between its reply and the end of the lease, or a host that is suspended within the 50 ms.
Mapped pages have the same limit without the second condition.

## The mechanisms that relied on each request

| Mechanism | Change |
| --- | --- |
| Rename and create barriers, the directory gate | A directory gets no attribute timeout for 2 s after this mount's own change |
| Restarted calls, and `..` after a move | No directory gets any timeout for 2 s after an `ESTALE` |
| Consecutive lookups mean a rename | They can now belong to two calls. A target is therefore hidden only in a restarted call, and a first attempt gets `ESTALE` instead. Comparing the names in the caller's memory was not enough: the differential test renamed `a` to `a/a`, and got `ENOENT` for its source |
| A rename looks up its source | Not if that is a cached directory. The lookup of the target then restores it from the records, by the name in the caller's memory |
| A `stat` of a directory follows the lookup of its name | The name of the kernel's entry counts too |

One error changes: a cached directory that is renamed onto a file, below a former descendant that another client has moved away, gives `EINVAL` instead of `ENOTDIR`.

## Results

The saturated main job on tmpfs, on an idle 32-vCPU EPYC machine: three alternating runs of 4 s after 3 s, and so without deletions. "Now" is `f8ed0ab8`,
which also has other changes since 0.2.0. Steal time was at most 0.5%.

| Variant | Files/s | CPU of servers and mounts, ms per file | Create to close: p99, ms | Longest stall, s |
| --- | --- | --- | --- | --- |
| 0.2.0 | 1,362; 1,336; 1,360 | 13.5; 13.4; 12.3 | 44; 48; 47 | 1.3; 1.9; 1.8 |
| Now, without timeouts | 2,318; 2,336; 2,334 | 7.8; 7.6; 7.8 | 36; 35; 34 | 0.55; 0.62; 0.53 |
| **Now** | 3,116; 3,222; 3,212 | 5.9; 5.7; 5.7 | 40; 41; 38 | 0.65; 0.84; 0.63 |
| Now, callers that are not root | 2,796; 2,850; 2,730 | 6.4; 6.4; 6.5 | 38; 37; 40 | 0.83; 0.72; 0.71 |
| 2 mounts on 8 vCPUs: 0.2.0 | 402; 430; 400 | 11.1; 10.3; 10.8 | 127; 122; 209 | 3.8; 4.0; 4.1 |
| The same, now | 958; 1,132; 1,184 | 5.1; 4.3; 4.1 | 510; 401; 428 | 2.1; 1.8; 1.8 |

The timeouts alone give 38% more files/s for 26% less CPU time. The targets of 3 times the rate, a third of the CPU time and a stall of 0.5 s are missed, at 2.4x, 0.43x
and 0.65 s; 2 mounts reach 2.8x. Their p99 has tripled. The probable cause is the [gate](directory-lock.md), which moves the wait in the shared directory from readers to creates; that was not confirmed.

| Kernel requests | Before | Now, with entries of 50 ms |
| --- | --- | --- |
| A file of the main job | 162 | 69 |
| A warm import of pandas and SciPy | 111,000 | 31,000 |
| `ls -lR` of 2,000 files: root; another user | 45,000; 64,000 | 13,000; 20,000 |

Those two jobs were timed only at a load average near 100: the listing took 0.24; 0.45; 0.22 s instead of 0.50; 0.46; 0.70, and the import 4.6; 4.5; 4.3 s
instead of 4.9; 4.9; 4.8, against 4.4; 4.0; 3.7 on the local disk.

### What is left

| Requests per file | Why they stay |
| --- | --- |
| 14 getattrs of a parent that other clients change | The kernel has one cache for a permission check and a `stat`, and a grant on the times would make each `mkdir` wait for every mount |
| 22 lookups and getattrs of files and missing names | Files have no timeouts |
| 9 getattrs of a directory that the mount itself changes | The barriers and the gate act on them |
| 10 opens, flushes and releases | Four are the hidden inode's. A write-only open could save two of those |

The event loop's profile is flat: 9% in replies, 8% in `sendmsg`, 4% in `/proc`, and 60% in user code, of which [a profile](profile-guided-optimization.md) saves little.

### The stat whose path is read

A directory that other clients change has no grant on its times, so each `stat` below it still costs a getattr, and a read of the caller's path. With fewer requests, a saturated
mount seldom counted as busy, and the event loop passed those to their handler. That needs a worker, and looks up each name, which also ends the row of the file. The loop now hands such a request
to a receiver thread, which stays for 1 ms. One run each, on a loaded machine and with probes attached:

| Per file | Before | After |
| --- | --- | --- |
| Getattrs in their handler | 13.5 | 7.6 |
| Lookups in their handler | 16.7 | 11.5 |
| Paths read by a worker | 5.8 | 1.6 |

### The length of the timeouts

A saturated task lasts about 250 ms, so entries of 50 ms expired several times in each. With 200 ms a file takes 16.2 lookups instead of 18.2, and 67 requests.
Each of those two was a handler's. The price is the wait after a remote rename. Attributes stay at 50 ms, because that bounds the error if the watchdog fails.

## An independent test

A model that did not write the code changed new trees once each, with 16 kinds of change, beside six processes of two users that walked them on a second mount.
Each call that started after the change had to match a third mount. That found nothing in 1,100,000 calls through 160 pauses, evictions and failovers, nor in 890,000 without faults.
Two races that were read from the kernel's source both gave wrong answers:

| Race | Before | After | Fix |
| --- | --- | --- | --- |
| The kernel ignores a getattr's reply if it has stored an older one meanwhile, and checks the call against the old mode. The wait for an outdated entry made that window 200 ms long, and a cached entry bypasses the mount's own check | 21 of 30 | 0 of 30 | `ReportedPermissions`: a worker makes the kernel store a changed mode before any caller gets it |
| The same without a wait, on a busy core. The build before the timeouts had it too, in 4 of 600 | 2 of 600 | 0 of 2,400 | The same |
| Another client renames the target of this mount's rename before its reply. A walk that waits for the target parent's lock then gets the moved entry, which was recorded too late | 16 of 150 | 0 of 150 | `BeginMove`: walks through the target's parent wait for the rename of a cached entry |

Two cheaper fixes of the first were rejected by reasoning. Reading the attributes again after the wait leaves the second row. An invalidation at each
release of the grant also makes the kernel ignore the replies with the new mode. The worker's getattr at first tried to move an outdated entry, which
stalled renames for 1 s beside remote moves and `chmod`.

Files still had the first race: `faccessat2` of a descriptor passed in 1 of 600 tries after a `chmod` to 0, and none of 600 calls by path did.
The same refresh would change a file's cached size, so it was applied to them [only later](bugs/check-against-an-old-mode.md).

With six mounts that use a directory, its `mv`, `mkdir` and `rmdir` took a median of 20 ms on a loaded machine, as without timeouts. The slowest `stat` through
its parent took 241 ms instead of 53, also after the mount's own change. A loop of such changes delayed each walker once.

`test_read_fails_after_an_eviction` had failed once. A write returns at the end of a stopped reader's lease, just before the map has the eviction. In 6 of 64 tries,
a read in between returned the new bytes, and never the old ones. The test now accepts only those or `EIO`, and requires `EIO` once the client has rejoined.

## On disk, with both kinds

On tmpfs, `3bc45ca8` with the change of `8477ac18`, "Earlier" below, reached 2,870 to 3,132 files/s at 5.7 ms per file. With entries alone, `6ca88dc7` reached
2,036 to 2,446 on another machine of the type. `tar x` of 2,000 files took 8.63; 9.58; 7.77 s, against 11.31; 14.51; 12.32 with 0.2.0.

Steal time was high, and higher for 0.2.0, which inflates the ratios of the rates. Without it, 0.2.0 reaches about 1,100 files/s on disk.

| On disk, 60 s | 0.2.0 | Earlier | Target |
| --- | --- | --- | --- |
| Files/s | 871; 911; 884 | 2,514; 2,100; 1,824 | |
| The disk's limit, files/s | | 2,102; 4,367; 2,639 | |
| Share of that limit, % | | 120; 48; 69 | 85, missed |
| Create to close: p99, ms | 111; 94; 97 | 86; 99; 104 | 50, missed |
| Worst 10 s: files/s | 753; 800; 741 | 2,189; 1,821; 1,645 | |
| Worst 10 s: p99, ms | 128; 118; 110 | 124; 132; 130 | |
| Longest stall, s | 4.0; 4.4; 3.3 | 1.0; 1.4; 1.1 | 0.5, missed |
| CPU per file, ms | 14.9; 16.1; 15.4 | 5.9; 6.4; 6.7 | 0.33x, missed: 0.42x |
| Steal time, % | 15.0; 10.3; 14.7 | 0.5; 9.0; 14.2 | |
