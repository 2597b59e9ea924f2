# `truncate` of a file with mode 06666 gave EPERM

**Found by** an independent test of the clients against a local disk, by a model.

For a writer outside the file's group, the kernel sends a mode without the setuid bit together with the size, and the
shard refused it as a `chmod` by a non-owner. The mount now omits that mode; the shard's truncation removes both bits.

**Test.** `test_truncation_by_a_nonmember_clears_setgid_without_execute_permission`.
