# A path through a removed symbolic link gave ESTALE on a mount

**Found by** an independent test of the clients, by a model.

**How it showed.** About 1 in 600 calls failed with `ESTALE` while 8 processes made, removed and followed a few links.

**Cause.** The kernel reads a link in a request after its lookup. That failed if the link was deleted in between, and
the kernel restarts a call only once.

**Fix.** The lookup reads the target, which usually came with its reply, and repeats if the link is gone. The mount
keeps the targets of the last 3,500 links or more. A target never changes, and inode numbers are not reused.

**Test.** `test_paths_resolve_while_symbolic_links_are_removed`. **Cost.** Up to 7,000 targets in memory.
