# Open bugs of names and hard links

`test_known_issues_names.py` shows each. No fix was built for any of them.

**`open` with `O_CREAT` can give `ESTALE`** while another client creates and removes a symbolic link with that name. An independent
test of the mount, by a model, saw it in 13 of 9,920 calls. If the name becomes a link after the kernel's negative lookup, the
create request can only answer `ESTALE`, because its reply must be a regular file. The kernel restarts a call once, so a second
race reaches the caller. The mount cannot follow the link itself, because the target may be in another file system. A fix would
have to keep the name absent from the restarted lookup until the create.

**A file with hard links in two trees counts in only one of their quotas,** if the links are older than the quotas. A model's audit
of the documents listed it. An inode records one quota, and later links between quotas give `EXDEV`. A fix needs a set of quotas in
each inode, which changes the stored format.
