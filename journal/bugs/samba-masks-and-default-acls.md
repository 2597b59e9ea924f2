# Samba's masks overrode a default ACL

**Found by** an independent test of the gateway, by a model. A group with `rwx` in the default ACL could not change an uploaded file.

**Cause.** With `inherit acls`, Samba still applies `create mask` and `directory mask`, which become the ACL's mask.

**Fix.** The packaged settings open both masks. That alone would make files world-writable without a default ACL, so `inherit permissions` gives them their directory's mode.

**Test.** `test_new_entries_follow_the_default_acl_or_the_mode`.
