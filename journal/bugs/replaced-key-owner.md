# `replace-keys` changed the owner of the key files

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** After root ran `cluster replace-keys`, the service user could not read `server.key`.

**Cause.** `ReplaceTextFile` renames a new file over the old one.

**Fix.** The new file gets the old one's owner, if that user also owns the directory. Without that condition, a user could obtain
a key by creating its path in `/tmp`.

**Test.** `test_key_file_owner.py`. **Cost:** one `lstat` per replaced file.
