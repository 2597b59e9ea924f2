# Open bugs of names and hard links

`test_known_issues_names.py` shows each. No fix was built for any of them.

**`F_GETLK` gives a process id for an OFD lock.** The kernel looks up the id in a reply, so no reply yields -1.

**Calls that the mount cannot identify.** Without ptrace access, or outside its PID namespace, the mount sees only the requests. Those are
the same for `chmod` and for `open` followed by `fchmod` [of a FIFO](attributes-of-a-removed-fifo.md), and for a
[restarted create](create-beside-a-symbolic-link.md) and the next call. The lookups of [`RENAME_NOREPLACE`](noreplace-without-a-source.md)
cannot be paired if all callers have one id.

**A directory's rename waits for every shard** while a consumer is registered, and the kernel's rename mutex then blocks the mount's
other renames between directories. [Exact paths](feed-paths-and-clocks.md) need each shard's clock, and the mount cannot release that
mutex before it replies. `test_known_issues_waits.py` shows it.

**`fchmod` of an open directory gives its new owner `EPERM`** until the next `stat`. `setattr_prepare` checks the cached owner before
any request, and no notification sets it. The mount cannot take that check over, because ACL support forces `default_permissions`.
The revocation of its grant precedes the change, so a refresh from there cannot end before the other client's `chown` returns.
An exact fix must register each open directory at its shard, as for files; a dead mount would then block `chown`.

**In a map outage, a dead client keeps older unlinked files in their quota.** Only the files that are newer than the end of its lease
[are deleted](unlink-beside-a-dead-client.md).
