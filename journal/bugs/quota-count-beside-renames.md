# `quota set` did not end while another quota's directory was renamed

**Found by** an independent test of quotas, by a model.

**Cause.** The count repeats after any rename of an inode whose quota differs from its directory's. That is true of each quota's own
directory, anywhere in the file system.

**Fix.** Such a rename no longer counts. It could only hide a nested quota from the walk, so the authority now finds those afterwards,
from the parent directory of each quota.

**Test.** `QuotaCountingTest.RenamesOfANestedQuotaDoNotRepeatTheCount`. **Cost.** Two requests for each existing quota after a count.
