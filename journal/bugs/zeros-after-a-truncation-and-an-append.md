# A copy returned zeros after another client's truncation and append

**Found by** `test_changes_beside_page_reads_are_visible`, which failed in 2 to 12% of its runs on an overloaded machine.

**Cause.** The `statx` that lowers a kernel's size then zeroes the rest of the last page, and only afterwards drops the pages. The mount confirmed the truncation as soon as that
worker was blocked on a page. The next append could then return, and its bytes be loaded, before the worker zeroed them. [Stores](zeroing-after-a-size-reply.md) had the same cause.

**Fix.** The mount confirms a change only after the earlier refreshes of that file have ended.

**Test.** `test_append_after_a_truncation_is_not_zeroed` runs that race for longer, and failed before. The old test failed in 9 of 80 runs without the fix, and in 0 of 80 with it.

**Cost and limit.** A blocked refresh can wait for a page read that needs the changing client, so the wait ends after 1 s. Zeros can still appear briefly after a page read that takes longer.

The first version also waited on a mount with an `O_WRONLY` descriptor. An independent test of it, by a model, showed stalls of 1 to 3 s: a page read waits for its mount's own write,
and that for the other mount's confirmation. So the wait ends as soon as an own change of the file is in progress, and only then can such a mount show those zeros.
