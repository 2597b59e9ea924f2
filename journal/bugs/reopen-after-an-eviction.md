# `ESTALE` for an existing file after an eviction

**Found by** `test_random_faults`, in 1 of 52,805 calls: an `open` of `/proc/self/fd/N` on an evicted mount gave `ESTALE`, which
says that the file is deleted. It existed.

**Cause.** Such a path names the node of the old descriptor. While that node cannot be opened
([why](../evicted-descriptors.md)), the mount answered `ESTALE` to make the kernel look the file up again. This path has no lookup, so
the second attempt had the same node and the caller got the error.

**Fix.** A restarted open that no lookup preceded gives `EIO`, like every other refused use of an evicted descriptor.

**Test.** `test_refused_reopen_of_an_evicted_descriptor_gives_eio` fails without the fix. There is no cost.
