# `chown`, `fallocate` and `copy_file_range` undid another client's `chmod`

**Found by** two independent tests of the mount, by models.

**Symptom.** A file had the mode 2775. `chmod 600` on one mount and one of those calls on another both succeeded, and the mode ended as 0775. With `fallocate`,
a user who did not own the file could do that, in a sixth of the attempts.

**Cause.** To clear set-ID bits, the kernel read the mode and sent the result as an explicit one. For a writer who was not the owner, the mount did the same with root's credentials.

**Rule and fix.** No mode is sent unless the caller has chosen it. The mount sets `FUSE_HANDLE_KILLPRIV`, and the shard clears the bits within the change of the owner or
content, as it already did for libraries. Two cases have no such change, and use the new field `should_clear_set_id_bits`: `chown(-1, -1)`, and root without `CAP_FSETID`.
The first sends the same empty request as the kernel does before `fallocate`, so the mount reads the call in `/proc`. If that fails, only the owner's request clears the bits.

**Rejected.** Recognizing the kernel's mode by the caller's system call would have left the bug to 32-bit programs. `FUSE_HANDLE_KILLPRIV_V2` has exact flags, but makes the kernel skip
the query for capabilities by which the mount tells a truncation from a rollback.

**Cost.** None; `chown` saves one request. An earlier shard ignores the field, so during an upgrade those two cases still send a mode. Modes that the bug restored cannot be detected.

**What remains.** Nothing, since [a later fix](privileges-that-the-shard-cannot-see.md) of root's writes and of 32-bit programs.

**Tests.** `test_removal_of_set_id_bits_keeps_a_concurrent_chmod`, which failed before, and the three tests after it.
