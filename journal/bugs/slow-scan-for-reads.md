# A slow scan for direct reads released their pages

**Found by** the author of `active-reads.md`, a model, who listed it as remaining.

**Symptom and cause.** If the scan of `/proc` took over 4 s, the mount used the previous scan's result, which lacks the newer reads.
It released their pages, so their data was lost without an error. One process with locked mappings blocks a scan.

**Fix.** After a timeout, every page counts as a read's buffer until a scan succeeds. The existing limit then applies: the mount keeps the
pages, or sends `SIGBUS`. So that a correct program rarely gets that, the timeout is 30 s, and the scan reads the mappings of a process
that has loaded pages only if it is in a direct read. Such a process locks them while `mmap` waits for a writeback.

**Test.** `PageWatchTest.KeepsAllExcessPagesAfterAScanTimeout`, which failed before. One attempt to show the loss on a real mount failed.

**Cost.** Writebacks beyond the watch's capacity wait up to 30 s for a blocked scan. A revocation meanwhile can evict the mount.

**What remains.** Reads that no scan can see; `active-reads.md` says why the mount cannot keep all pages for those.
