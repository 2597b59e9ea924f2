# A removed directory with a nested quota stayed charged

**Found by** a review of quotas, and reproduced by an independent test of the operator's tools, both by a model.

**Symptom.** After `rmdir` of a directory with a nested quota, the enclosing quota gave `EDQUOT` one file early, until
somebody ran `quota list`.

**Cause.** The authority counts each nested quota as one file, and only `quota list` deleted the quotas of removed directories.

**Fix.** The authority deletes them before it refuses a file, and before it refuses a quota at the limit of 10,000.

**Test.** `test_quotas.py::test_removed_directory_with_a_nested_quota_is_not_charged` fails on 7726553.
**Cost:** a refused create fetches the directory of each quota in its tree.
