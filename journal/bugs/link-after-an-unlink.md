# `link` gave ENOENT for a file that had a name

**Found by** a model's audit with the history checker, which then called `fstat` before each `link` to avoid it.

**How it showed.** One mount removed a name while another client linked the file. A `link` through a descriptor then failed.

**Cause.** After an unlink or a replacing rename, the kernel decrements its cached link count, and `link` refuses a count of 0
without a request. The cached count may lack the other link, or a concurrent reply may already have lowered it.

**Fix** (`fuse/kernel_link_counts.h`). The mount keeps a lower bound of the cached count. If the file may still have a name and
that bound is below 2, a worker looks up the inode before the reply, and is told a count of 2. The caller holds the file's lock
meanwhile. Replies to other threads with a count of 1 wait until the decrement is over. The checker no longer calls `fstat`.

Rejected: restarting the unlink if the shard's count differs. The second attempt must be unconditional, and the mount cannot know
whether the kernel has ignored a reply.

The worker opens the inode with `open_by_handle_at`, which locks no directory (`test_link_beside_an_unlink_needs_no_lookup`).
That costs about six requests for the removal of a name of a file that has others.

**What remains** on a mount that is not root's, which may not make that call. The worker needs the lock of the mount's root directory. After a removal there, it runs after the reply, and later
path walks wait for it, so only a `link` that overlaps the removal can fail. The same holds if the worker takes over 1 s.

An independent test of this fix, by a model, showed that a create or rename in the root can wait for the removal while the worker
waits for the root, until that 1 s ends. That slowed `rm` after another client's `cp -al`. The worker now runs only for a file that is open
on the mount (`test_unlink_of_a_closed_file_does_not_wait_for_the_root`). Such a file can still wait, and a `link` through
an `O_PATH` descriptor, or one whose lookup overlaps the removal, can still fail.

**Tests.** `test_link_counts.py`; the 5 cases with a remote link failed before. The case with a concurrent `fstat` did not, because
the next `fstat` corrects the count. `test_link_beside_an_unlink_in_the_root_without_file_handles` is the expected failure for what remains.

**Cost.** One query after the removal of a file whose inode is on another shard. After the removal of one of two names, another
thread's `stat` of that file can wait for up to 100 ms if the removing thread stays busy.
