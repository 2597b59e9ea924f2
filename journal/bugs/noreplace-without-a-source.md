# `RENAME_NOREPLACE` gave EEXIST for a missing source

**Found by** a model's audit of the history checker, which accepted it.

**How it showed.** While another client renamed `a` to `b`, the same exclusive rename gave `EEXIST`, although both never existed together.

**Cause.** The kernel looks up the names separately, and answers without a request if it finds both.

**Fix.** Only a rename looks up two names with no getattr between them. The second lookup now checks that the source is unchanged,
or else that the mount saw the destination before the first. If neither holds, it replies `ENOENT`, so the kernel sends the rename
and the shard decides. The second check matters because that reply detaches an entry from its users and submounts. Both use the new
attribute `name_change_count`; the version also changes with each write or new entry. The checker's exception is deleted.

**What remains.** Callers outside the mount's PID namespace share the thread id 0, so their lookups cannot be paired.

**Test.** `test_rename_noreplace_without_a_source_gives_enoent`; all 4 cases failed before.

**Cost.** A rename onto an existing name reads `/proc` once. An exclusive one, or any without ptrace access, looks up its source
again. An inode that was renamed or linked is 3 bytes larger.
