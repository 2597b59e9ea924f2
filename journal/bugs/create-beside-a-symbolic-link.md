# `open` with `O_CREAT` gave ESTALE beside a changing symbolic link

**Found by** an independent test of the mount, by a model, in 13 of 9,920 calls.

**Cause.** If the name becomes a link after the kernel's negative lookup, the create can only answer `ESTALE`, because its reply
must be a regular file. The kernel restarts a call once, so a second race reached the caller.

**Fix** (`fuse/restarted_create.h`). If the restarted lookup finds no entry, it returns the one that the create found. That entry
existed during the call, and the kernel follows it without another create. A create that finds a directory now gives `EISDIR` at once.

A later call must not get that entry. It is therefore recorded only if the thread has had no `ESTALE` since its last successful open,
so that a restart is certain. It is used only for the same call number and arguments, and dropped after its use, a failed lookup or an open.
Rejected: creating the file during the restarted lookup. A lookup would then change the file system before the kernel's checks.

With that alone, the test still failed in 2 of 29 runs, presumably because the open of a deleted file had used the restart.
A restarted create now also retries for 2 s, holding the kernel's directory lock. Then 200 of 200 runs of 3 s passed.

**What remains.** `ESTALE` if the call has restarted for another reason, or the mount has no ptrace access, and the link then stays.

**Test.** `test_create_succeeds_beside_a_changing_symbolic_link`. **Cost.** That wait.
