# `sendfile` and mappings were older than a previous `pread`

**Found by** an independent test of the core, by a model: 17 to 31% of another client's writes, while they were in progress.

**Cause.** A write is visible at its commit, but updates the kernels only afterwards.

**Fix.** Before it answers a direct read, a mount drops the pages of an older content version, and raises the cached size, also after a short read.

**Test.** `test_copy_is_not_older_than_a_previous_read`; both cases failed before.

**Cost.** A direct read of a contended file whose pages were read takes one more query.

**What remains.** Until the change returns, a mount's cache can be older than what another client has seen (`test_copy_is_not_older_than_another_clients_read`).
`filemap_splice_read` and `fuse_direct_IO` end at the cached size, and a load from a mapped page needs no kernel at all, so none of them sends a request that a mount could hold.

An update of the kernels before the commit would be needed too: drop the pages, raise the size, and hold page reads until the commit. It was not built. The offset of a shared
append is known only at its commit; any getattr or short read lowers the size again; and a held read locks its page, so the drop for a second writer would wait for the first.

**A prototype that failed.** It let the reader finish the update: before it answered a `stat` or a direct read of a file without a read grant, a mount sent `RefreshMounts` itself.
That passed `test_copy_is_not_older_than_another_clients_read`, and no mapping test showed a deadlock. It was left out for three reasons.

- A page read cannot wait for the other mounts, because their drops can wait for their own page reads. So a copy still lacked 3 of 188 appends that a third mount's copy had seen.
- A library client's reads would need the same step, and each contended read took a round trip to every mount with the file open.
- A paused mount blocked the other mounts' reads for 12 s. A shard that tracked its pending refreshes would limit the last two costs to the time of a change, but would not close the first gap.
