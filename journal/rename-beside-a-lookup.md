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
for callers outside the mount's PID namespace. An `ENOENT` before the move still detaches the entry's submounts.

**Test.** `test_lookup_of_the_old_name_keeps_a_renamed_entry_attached`.
