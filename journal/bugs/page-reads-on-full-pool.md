# Reads through the page cache failed on a full pool

**Found by** a model's audit of the documents, which stated it as a limit.

**Symptom.** While any process had a file open with `O_RDWR`, `sendfile`, `splice` and so `shutil.copyfile` gave `ENOSPC`,
and read-only or private mappings gave `SIGBUS`.

**Cause.** Each page of such a file needs a page grant, and the shard refused those on a full pool.

**Fix.** The shard now grants a page stream on a full pool, and the mount decides for each page read. It refuses one only if
the descriptor has `O_RDWR` and `/proc/PID/maps` shows a shared, writable mapping of the file, or cannot be read. If another
process stores to an admitted page, the writeback uses the reserve, as for a page that was loaded before the pool filled.

**Rejected.** Loading pages without a grant: a store to one of them could then undo another client's write.

**What remains.** A load through a shared `PROT_WRITE` mapping still gives `SIGBUS` on a full pool, or for a sparse file at its quota.
FUSE sends the same request for a load and a store, and none for a store to a loaded page. Admitting these would turn a
refused store into a failed writeback, which an exiting process cannot notice.

**Test.** `test_page_reads_of_a_writable_file_succeed_on_a_full_pool`. **Cost.** One read of `/proc` per page read, on a full pool only.
