# A copy returned zeros beside a lookup and another client's appends

**Found by** `test_new_size_in_a_reply_exposes_no_zeros_of_the_last_page`, which failed in 5 to 20% of its runs on an overloaded machine.

**Cause.** The zeros started at the end of an earlier append, and appeared only beside calls by path. If a reply changes the cached size, its thread zeroes the last page after that size,
but only once it has the page's lock. By then the page can have a later append. The mount raised the size before a reply to `stat` or to a change, but not before that to a lookup.

**Fix.** It now does so for a lookup of a file with loaded pages, so the reply changes nothing. Making the kernel ignore the reply was rejected, because it would also ignore a new mode.

**Test.** That test, which failed in 13 of 60 runs without the fix, and in 0 of 120 with it, side by side.

**Cost and limit.** Such a lookup waits for a drop of the file's pages, as `stat` does. That wait ends after 200 ms, so zeros can still appear briefly beside a slower page read.
