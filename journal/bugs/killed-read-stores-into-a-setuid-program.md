# A killed read stored its data in a setuid program

**Found by** an independent test of the mount, by a model. A user's thread read a page, while a second thread replaced the buffer with a mapping of a slow file
and executed a setuid program. All 4,096 bytes arrived in that program's memory. Any local user could become root that way.

**Cause.** For a process with a writable mapping, the mount copies a read's data with `process_vm_writev`, by thread id. `execve` kills the reader, the mount answers
a killed caller at once, and the new program takes over the id. The copy was still waiting for its page, and then repeated itself, because the data could not be read back.

**Fix.** The mount [touches a caller only while the kernel pins it](../caller-access.md), which also lists the rejected options. `RevocableStore` is the only code that writes
to another process, and each reply first makes its source unreadable. Reads of a caller's memory share one check too; those of paths had none.

**Cost.** One `mmap`, copy and `munmap` for such a read. Other calls test one pointer.

**Tests.** `test_killed_read_stores_nothing_in_the_next_program` found 4,096 changed bytes before. `RevocationStopsACopyThatHasPassedItsCheck` covers the race that a check would leave.
