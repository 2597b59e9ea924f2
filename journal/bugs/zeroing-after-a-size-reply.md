# Another mount's mapping zeroed a write that followed a truncation

**Found by** an independent test of the clients, by a model. It needs no fault.

**Symptom.** Processes on two mounts stored to the first bytes of a file. A third truncated it to 1,000 bytes, and then wrote at offset 3,000. That write became zeros
in 25 to 48% of the rounds.

**Cause.** The other mount lowers its cached size with a `statx`. The kernel stores the size, and then zeroes the last page after it, for which it needs the page's lock. A
page read held that lock while it waited for the page grant, so the mount confirmed the truncation. The read then brought the later write, the `statx` zeroed it,
and a store made the page dirty before the `statx` dropped it. A program's own `stat` or lookup can block in the same way.

**Fix.** `TailRestorer` records the size of each reply to the mount's own `statx`. Before a page read's reply, it checks whether that worker is blocked in the zeroing, and
keeps the page's tail if so. Until the page is loaded again or the `statx` ends, each zero in that tail of a writeback is replaced with the file's byte.
That would also undo a store of zeros, but in an interval in which the kernel itself can lose any store to that range.

The first version still lost a write in 3 of 46 test runs at a load average of 100. A trace showed a writeback before the zeroing. The watch of `pinned-pages.md` then took the
zeros for the data of a direct read, and wrote them. It now omits such a page.

**A regression.** a1cbd97 also covered programs' own threads, and took one that was runnable and had used little CPU time since its reply for zeroing. An independent test of that fix, by a model,
then lost a store of zeros in 20% of its rounds, on one mount after its own truncation: the CPU time of a running thread advances only at ticks. The mount cannot prove which file
another process's thread is working on, so it now acts only during its own `statx` of that file. `test_store_of_zeros_after_a_truncation_is_kept` failed before.
Removing the class instead would restore the first bug: no wait can replace it, as the table shows.

**Rejected,** by reading the code and the kernel's behavior, without building them:

| Option | Why not |
| --- | --- |
| Confirm the truncation only after the `statx` | Its page read waits for the grant, whose writebacks the truncating kernel defers until the confirmation |
| Delay the later write's size until then | An extending truncation deadlocks in the same way, and a local write needs no size update |
| Fail the read, so that the `statx` gets the lock | The faulting thread can take it first again, and its last attempt ends in `SIGBUS` |
| Lower the size only under a page grant | Appends and `lseek` would use an old size, and any reply to `stat` or `chmod` lowers it too |

**Test.** `test_remote_truncation_zeroes_no_later_write`, which failed before. With `stat` calls, it is an expected failure. The original script then lost 0 of 268 writes.

**Cost.** A page read during such a `statx` reads its worker's state from `/proc`.

## The same thread discarded later stores to whole pages

**Found by** the same test. After another mount's shrink to a page boundary and an extension, a store with a successful `msync` was lost in 42% of the rounds.
The `statx` discards every page beyond its size until none is left, and it waited for a read of one.

**Fix.** Such a page is beyond the file's end, so its read needs no grant. Before the mount confirms the truncation, it answers that read with no data, fails
a readahead that includes such a page, and lets the `statx` finish. A fault there gets `SIGBUS`, as one that started a moment later would.

**Test.** `test_remote_truncation_discards_no_later_store[4096]` failed before. The original script then lost 0 of 295 stores.
**Cost.** The confirmation can wait up to 1 s for a read that already has its grant.

## What remains

A read of the partial last page needs the grant, so it still holds the thread beyond the confirmation. That is the test's expected failure. From that read's reply until that thread has run, a load beyond the truncated size can show zeros. A store there can be lost: the kernel zeroes
or drops it, or it is a zero, which the fix replaces. Both need a truncation and an extension during one page read. A program's own `stat` or lookup can still zero the later write.

## Two failed attempts at the later whole pages

After a shrink to 5,000 bytes and an extension, the lost store is in the third page, which is whole. The `statx` waits for the
partial page, and only then starts the loop that discards every later page. Both attempts were built, and run alternately for 20 s each on a loaded machine.

| Build | Lost stores / rounds, two runs |
| --- | --- |
| Unchanged | 31 / 189, 86 / 353 |
| While that `statx` runs, fail a readahead beyond its size, and hold any other such read for up to 100 ms | 17 / 127, 10 / 97 |
| Confirm the extension only after that `statx`, for up to 1 s, also on a mount with a writer | 5 / 35, 6 / 55 |

Both are slower and still lose stores, so neither was kept. The reasons are from reading the code, without a trace:

- A held read keeps its page locked, so the `statx` waits for it too. The reply then wakes both the faulting thread and the `statx`, and no request separates the store
  from the discard. An error instead of that reply is `SIGBUS`.
- The partial page's read waits for the other mount's writebacks, which its kernel defers during the extension. So only the timeout ends that wait.

A fix could let the truncating mount release its grant without those writebacks, by copying its dirty pages itself. That was not built.
