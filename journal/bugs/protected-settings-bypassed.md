# The libraries ignored `fs.protected_*`

**Found by** a review of the code against the POSIX promises, by a model.

**How it showed.** With `fs.protected_hardlinks=1`, a library call linked another user's private file. The libraries
also followed another user's symbolic link in a sticky directory, and opened another user's file there with `O_CREAT`.
By reading, a mount did the latter if another client created the file between the kernel's lookup and its request.

**Cause.** The kernel applies these rules, and neither case passes through its check. A link on a mount does.

**Fix.** A client reads the three settings when it starts, and `PathProtections` applies them. The shard does not: the
settings belong to a host, and a client's key is trusted for any uid anyway.

**Test.** `test_protected_settings_of_the_host_apply`. The mount's race uses the same function, and has no test.
