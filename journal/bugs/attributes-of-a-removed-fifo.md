# `fchmod` of a removed FIFO or directory gave ESTALE

**Found by** a model's audit of the documents.

**Cause.** A shard keeps only a regular file after its last name. The kernel sends no request when it opens a FIFO, so a mount
cannot ask the shard to keep one.

**Fix.** The mount already answered `fstat` from the last attributes that it had reported. It now applies `fchmod`, `fchown` and
`futimens` to those, with the shard's rules. A call by path still restarts, so that it finds a replacement and gets a feed record.

**What remains.** Telling them apart needs ptrace access. Another mount's descriptor does not show the change. The mount keeps the
attributes of at least its 14,000 most recently used inodes.

**Tests.** `test_unlinked_fifo_accepts_fchmod` and `test_removed_directory_accepts_fchmod`. **Cost.** None.
