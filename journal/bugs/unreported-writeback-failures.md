# A failed writeback could lose stores without `SIGBUS`

**Found by** a model's audit of the documents, which stated it as a limit.

## Fixed: a process that loaded no page

**Symptom.** A process stored to a page that its parent or child had loaded. After an eviction, the store was lost and the process got no signal.

**Cause.** The mount signalled only the processes that had sent it a page read.

**Fix.** At a failed writeback, it also searches `/proc` for writable mappings of the file. An eviction now drops the pages at once, so the
signal no longer waits for the process's `munmap` or exit.

**Test.** `test_eviction_signals_a_process_that_stored_to_pages_of_another`. **Cost.** One scan of `/proc` per series of failures.

## Fixed: an open during the search

**Found by** an independent test of the fix above, by a model.

**Symptom.** If another process reopened the file with `O_RDWR` directly after an eviction, the old mapper lost its stores and exited with 0
(8 of 8 evictions). If it also closed the file during the search, it got `SIGBUS` itself (3 of 20).

**Cause.** `/proc` shows the same inode for old and new mappings. So the first fix ignored the search if the file was open with `O_RDWR` at its end.

**Fix.** After an eviction, an open with `O_RDWR` of such a file waits until the old pages are dropped and the search has ended. No new mapping
exists before then. The wait ends after 10 s, in case a blocked read holds an old page, and the old rule then applies. A search took at most 4 s,
until `slow-scan-for-mappers.md`.

**Test.** `test_open_during_an_eviction_neither_suppresses_nor_gets_sigbus`. **Cost.** That wait, once per eviction.

## Open: a process that is already exiting, or is in another PID namespace

No fix exists within the other guarantees. The stores must be either kept or reported:

- Keeping them after an eviction is a write by an evicted instance, whose locks another client may hold by then. Marking the file as damaged is such a write too.
- Keeping them when the reserve is exhausted means waiting for space under the page grant, which blocks every other client's access to the file.
- Reporting needs a call that returns or a signal that is delivered. `exit` sets the status before it unmaps the file, and discards later signals.
  A process outside the mount's PID namespace has no id there.
- Writing each store through would need a request for it, and FUSE sends none.

A local disk that fails during an exit behaves the same. A checked `msync` reports every such loss. `test_known_issues_mappings.py` shows the case.
