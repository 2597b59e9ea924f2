# `cp` of over 4 GiB exited with 0 and a short copy

**Found by** an independent test of the mount, by a model, with an emulated request.

**Cause.** The reply to `FUSE_COPY_FILE_RANGE` has a count of 32 bits, and Linux limits the request's length only since 6.17 and the stable releases of September 2025.
The mount cloned more, and libfuse truncated the count. A multiple of 4 GiB became 0, which `cp` takes for the end of the source.

**Rule and fix.** Every count in a reply fits its field. The handler limits the length to 4 GiB less 4 KiB, as later kernels do, and the one function that
replies with a count checks it. The other counts of 32 bits have lower limits: 1 MiB for a write, 64 KiB for an extended attribute or their list, and a
link count has 32 bits in the protocol too.

**Cost.** On those kernels, a clone takes one call for each 4 GiB. Copies that the bug left short cannot be detected; compare their sizes.

**Test.** `test_count_of_a_large_clone_fits_the_reply` restores the earlier kernels' length with a preloaded library. It failed before.
