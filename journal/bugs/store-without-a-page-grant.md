# A store to a new mapping was lost with `SIGBUS`

**Found by** an independent test of the mount's fixes, by a model, in 12 of 463 rounds without a fault. The mount also had a read-only
mapping of the file, and another client wrote to it. 7726553 did not have the bug.

**Cause.** The drop of pages for another client's write used the code for the end of a page grant. That admits the reads which block
it without asking for a grant, because the ending one still covers their stores. Here there was none, so the writeback was refused.

**Fix.** Only the end of a grant skips that check. The drop before a merge of late stores had the same mistake.

**Test.** `test_mount_new_mapping_stores.py` fails without the fix. The original script then lost 0 of 535 stores. There is no cost.
