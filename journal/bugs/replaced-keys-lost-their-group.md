# `replace-keys` locked out the readers of a key file

**Found by** an independent review of the fix that keeps the owner, by a model.

**Symptom.** A key with the owner `root:epochfs` and mode 640 became `root:root` with mode 600. In a directory of root, a service user's
key became root's.

**Cause.** The owner was copied only if it was another user, who also owned the directory.

**Fix.** Owner and group are copied unless the file is a third user's in a directory that others can write. The group keeps its read
permission, unless everyone had it.

**Test.** `test_replaced_keys_keep_their_readers_in_a_directory_of_root` fails without the fix. **Cost:** none.
