# A `quota` below a node's usage hung reads and deletions

**Found by** an independent test of the operator's procedures, by a model.

**Symptom.** One of three nodes with 50 MiB of files was restarted with `quota = "48MiB"`. `status --wait` succeeded, but a new client's
reads and deletions waited without end, and `status` advised deleting files.

**Cause.** The start did not compare the quota with the usage. The node had no journal reserve, so no session opened and no deletion committed.

**Fix.** A node exits before it registers if its quota is lower than the one in the map, and its records reach into the reserves for
checkpoints and journals of the new quota. The error names both quotas and the usage. This includes a quota that is lowered to 95% of a smaller disk.
With an unchanged or a higher quota, a node always starts, however full it is and whichever release filled it.

**Rejected.** Moving the reserves above the usage: the directory would exceed its `quota`, and a full node would grow with each restart.

**Test.** `test_lowered_quota.py` fails without the fix. **Cost:** none.
