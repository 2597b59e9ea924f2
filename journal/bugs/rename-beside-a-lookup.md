# A rename beside a lookup of its old name broke `getcwd`

**Found by** an independent test of the clients against a local disk, by a model. With one process polling the old name,
`getcwd` in the renamed directory gave `ENOENT` in 25 of 40 runs.

**Cause.** A revalidation takes no lock. The kernel applied its `ENOENT` after `d_move`, and unhashed the moved entry.

**Fix.** `RenameBarrier` orders the two replies. Answering such a lookup with the old entry was rejected: its caller may
already have seen the rename through another client.

A rename that replaces a file at first had no barrier, which blocked the path walk that corrects the replaced file's link count.
The barrier now starts after that correction.

**Cost.** A rename reads `/proc` for each other thread whose last request was in its directory, and polls while one
of them runs, for about 2 ms of that thread's CPU time. Path walks through the directory wait meanwhile, for at most 1 s.

**Limits.** The order is not certain if replies are threaded or requests are queued, as on an overloaded mount, or
for callers outside the mount's PID namespace.

**A directory's barrier now starts before its rename is sent,** as that of an [exchange](../unnamed-files-and-exchanges.md) does. An `ENOENT` between the
commit and the reply detached the entry until the move. With two pollers and a load of 50 to 110 on 32 cores, `getcwd` failed during 1,646 of 35,491
renames before, and 0 of 22,052 after. Beside those pollers, the rate within one directory fell by about a third. Submounts were not measured again.

**The first attempt at that.** An `ENOENT` before the move detaches them: `fuse_dentry_revalidate` invalidates an entry after any error but `ENOMEM`
and `EINTR`, which the caller would get. An attempt started a directory's barrier before its rename was sent. With seven pollers on an overloaded
machine, it lost 2 of 62 submounts, and the code without it lost none, so it was left out. The cause of those two was not determined.
`test_lookup_of_the_old_name_keeps_the_submounts` is the expected failure, but has not failed yet.

An independent test of this fix, by a model, found [the same symptom for a create](create-beside-a-lookup.md).

**Test.** `test_lookup_of_the_old_name_keeps_a_renamed_entry_attached`.
