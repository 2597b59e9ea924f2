# `chmod` of a directory gave `ESTALE` beside two removals

**Found by** the checker, in a long scenario without a fault: 1 of 18,974 calls.

**Cause.** A `chmod` whose directory is removed after the lookup gets `ESTALE`, and the kernel restarts it, but only once. Other clients
created and removed the name again during the second attempt.

**Fix.** In a restarted `chmod`, `chown` or `utimensat` whose path ends in that name, the mount resolves the name again by itself, and changes
the directory that it finds, or gives `ENOENT`. Reporting success for the removed directory was rejected, because the feed would have no record of it.

**Test.** `test_chmod_beside_repeated_removals_gives_no_estale`.

**Limit.** `ESTALE` remains without ptrace access, through a symbolic link, for other types of inode and for extended attributes. **Cost.** None.
