# A load within a mapped file gave `SIGBUS` beside a 32-bit program's open

**Found by** a review of the [hidden inode](../hidden-inode.md), and reproduced by an independent test, both by models.

**Cause.** An open without `O_LARGEFILE` lowers the hidden inode's size to 2 GiB until its hidden open. If the file grew beyond that meanwhile, the kernel refused a page fault there.

**Rule and fix.** No program learns of a larger size during such an open. The open waits for the mount's earlier changes of the file, and fails if the file is then too large. Later changes wait for the
open, and so do a `stat` and another client's change that have a larger size. Changes still run in parallel with each other, which a mutex would have prevented.

**Cost.** One entry in a set for each change of an open file.

**What remains.** The wait for another client's change ends after 1 s, because the open can wait for that client. An open that takes longer can still cause the signal.

**Test.** `NoProgramLearnsOfALargeSizeDuringAnOpenWithoutLargeFileSupport`.
