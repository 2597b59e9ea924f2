# `map backup` to a pipe or a link delivered nothing

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** The command exited with 0, and replaced the FIFO or the link, such as `/dev/stdout`, with a regular file.

**Cause.** It renamed a temporary file over the path, whatever that was.

**Fix.** `WriteOutputFile` opens anything but a regular file as a shell would. It replaces a link's regular target atomically, and writes to the rest.
Resolving links with `realpath` was rejected, because it bypasses `fs.protected_symlinks`. Keys still replace their path: another user's FIFO must not get one.

**Test.** `test_backup_reaches_the_target_of_a_link_or_pipe`. **Cost.** None.
