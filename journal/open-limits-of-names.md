# Open bugs of names and hard links

`test_known_issues_names.py` shows each. No fix was built for any of them.

**A file with hard links in two trees counts in only one of their quotas,** if the links are older than the quotas. A model's audit
of the documents listed it. An inode records one quota, and later links between quotas give `EXDEV`. A fix needs a set of quotas in
each inode, which changes the stored format. Each write would also have to pass two allowances, and two independent quota counts would
race to add their ids. That was judged likelier to corrupt the usage of ordinary files than this case is to occur.

**`fchmod` of an open directory gives its new owner `EPERM`** until the next `stat`. `setattr_prepare` checks the cached owner before
any request, and no notification sets it. The mount cannot take that check over, because ACL support forces `default_permissions`.
The revocation of its grant precedes the change, so a refresh from there cannot end before the other client's `chown` returns.
An exact fix must register each open directory at its shard, as for files; a dead mount would then block `chown`.
