# A spliced page lost its append in the pipe

**Problem.** `sendfile` and `splice` could return zeros for another client's append. [Earlier](zeros-after-a-truncation-and-an-append.md)
[fixes](zeros-after-a-lookup-beside-appends.md) ordered the mount's notifications, but each wait needed a timeout against deadlocks, after which the zeros
returned. That case had no test, and was thought to need a concurrent change on the same mount or a page read of over 200 ms.

That was wrong. A pipe refers to the page itself, so a check that reads the pipe 0.25 ms later on average has a far larger window than `sendfile` to a file.
Three threads that splice the tail saw zeros beside nothing but remote truncations and appends.

**Cause.** A reply that changes the cached size makes its thread store the size, wait for the lock of the page at that offset, and zero the rest of that page.
By then the page can have a later append. Any `stat`, lookup or `chmod` can be that thread, and so can the mount's own `statx`.

| Option | Why not, or why |
| --- | --- |
| Longer waits before a raise of the size | The thread waits for a page read, that for its mount's write, and that for the other mount's confirmation |
| Fail page reads with `EINVAL` while the size changes, so that callers use `read` | Callers without a fallback could not follow a growing file |
| Shorten the page read to the zeroing thread's size | The kernel pads it with zeros, which a larger size exposes |
| Make the kernel ignore every reply with a new size | It also ignores a new mode, and never ignores the reply to a `chmod` |
| **Give no page such bytes while they can be zeroed below the cached size** | Chosen |

Only the last was built.

**Rule** (`PendingZeroings`). Each reply that may change the size is recorded with its thread. If a page read has bytes after that size:

- While no larger size has been sent, the read succeeds. Its page is dropped before any larger size is sent, like one with padding.
- Otherwise the read waits until the thread has sent another request, sleeps, or has used 10 ms of CPU time.
- If the thread is blocked on a page, or gets no CPU time for 2 s, the read fails. The kernel repeats a failed readahead, so only a second failure reaches the caller, as `EINTR`.

No timeout now leads to zeros. The limit of 64 repeated reads of a growing last page did too, and now gives `EINTR`.

**Results.** One run of 8 s for each cell, on a machine with a load of 60 to 100 on 32 cores. The other mount appends three times 700 bytes in each round, in the
last three columns after a truncation. Three threads splice. Zeros are counted only in copies that overlap no truncation.

| Beside the copies | Appends alone: zeros before; after; `EINTR` after | Zeros before | `EINTR` with the rule alone | `EINTR` in the end |
| --- | --- | --- | --- | --- |
| Nothing | 0; 0; 0 | 2 in 7,948 | 277 beside 8,885 | 88 beside 14,649 |
| `stat` | 0; 0; 0 | 3 in 5,373 | 232 beside 5,650 | 45 beside 8,757 |
| `fchmod` | 0; 0; 0 | 0 in 7,446 | 17 beside 7,990 | 13 beside 10,256 |
| Writes | 0; 0; 0 | 7 in 442 | 357 beside 211 | 469 beside 909 |
| `stat` and writes | 0; 0; 4 | 1 in 314 | 537 beside 280 | 612 beside 894 |

No copy had zeros with the rule. Two changes, measured only together, give the last column. A page read no longer raises the size itself while a thread may zero its page.
And a confirmed truncation lowers the bound above which replies count as changes; before, every later reply did.

**Cost.** `EINTR` is far more frequent than the zeros were, because the woken zeroing thread competes with the copying threads for the lock. A reply that may change
the size is written by the event loop. A caller outside the mount's PID namespace cannot be followed, so the kernel is made to ignore its reply, which is safe now that
[a new mode is stored first](check-against-an-old-mode.md) (`ThreadOutsideThePidNamespaceZeroesNoAppend`).

**Tests.** `test_spliced_append_is_not_zeroed_in_its_pipe` failed in 4 of 6 runs before. `kernel_sizes_test.cc` has each order of events.

## An independent test

By a model that did not write the rule, on real processes and a loaded machine, beside a3282f76.

**`SIGBUS` beside appends alone.** On a read-only mount without a hidden inode, four processes repeated `open`, `fstat`, `mmap` and a load of the tail, for 20 s.
They got `SIGBUS` 109 times beside 5,870 loads, and a3282f76 none beside 5,957. The kernel turns a failed page read into that signal, and no error makes it repeat a fault.

So without a hidden inode, a page read now fails only if its thread is in `sendfile` or `splice`. Any other read still waits, but then gets its data, and the page is dropped
before the next raise. That permits the brief zeros of 0.2.0 there, which none of these runs showed. Also, `mmap` waits for pages, and was taken for a call that zeroes one.
With both changes, measured only together: no signal and no zeros in 8,994 loads.

**`EINTR`.** `shutil.copyfile`, `socket.sendfile` and `cp` made 1,662 copies beside appends, with and without truncations. None failed, had zeros or was short.
A raw `splice` gave `EINTR` in 0 of 1,056 calls beside one appender, 3 of 162 if its own mount appended too, and 44 of 1,497 with truncations. a3282f76 gave none.

**Zeros below the size of `fstat`.** With a hidden inode, the same readers saw zeros in 16 of 13,265 loads, and in 54 of 12,990 on a3282f76. None concerned an append that had returned.
Probably `fstat` reports the new size before the hidden last page is dropped. That was [confirmed and fixed](zeros-below-the-size-of-a-stat.md) later.

**Faults.** SQLite in WAL mode wrote through two mounts during three evictions and two kills, and kept all 432 commits. The 12 outputs of `gold` between those faults were right.
