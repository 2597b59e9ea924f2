# Open bugs of names and hard links

No fix was built for any of them here. [A later review](../accounted-mount-calls.md) fixed or confirmed those of the mount.

**`F_GETLK` gives a process id for an OFD lock.** `convert_fuse_file_lock` passes the id in a reply through `find_pid_ns`
and `pid_nr_ns`, which gives 0 for an unknown one. So no reply yields -1.

**Calls that the mount cannot identify.** Without ptrace access, or outside its PID namespace, the mount sees only the requests. Those are
the same for `chmod` and for `open` followed by `fchmod` [of a FIFO](attributes-of-a-removed-fifo.md), and for a
[restarted create](create-beside-a-symbolic-link.md) and the next call. The lookups of [`RENAME_NOREPLACE`](noreplace-without-a-source.md)
cannot be paired if all callers have one id.

**A directory's rename waits for every shard** while a consumer is registered, and the kernel's rename mutex then blocks the mount's
other renames between directories. [Exact paths](feed-paths-and-clocks.md) need each shard's clock, and the mount cannot release that
mutex before it replies. `test_known_issues_waits.py` shows it.

**In a map outage, a dead client keeps the unlinked files that it had cached in their quota.**
It [may have them open](unlink-beside-a-dead-client.md). `test_known_issues_quotas.py` shows it.
