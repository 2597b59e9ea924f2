# fsspec reported files as missing after a key revocation

**Found by** an independent test of the previous fix, by a model: `walk` ended normally with 5 of 20 files.

**Cause.** The adapter took `EACCES` for an error about the path, but every call of a revoked client returns it.

**Fix.** After `EACCES` it also reads the root's attributes, which needs no permission, and raises that call's error.

**Test.** `test_fsspec_does_not_hide_files_after_a_key_revocation`, which failed before.
