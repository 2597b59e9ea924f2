# A mount's own append was missing from copies

**Found by** an independent test of histories, by a model. After overlapping appends of two mounts had both returned, `sendfile` and AIO
at the last record gave an end of file for 1 s, in about 45 of 60 rounds.

**Cause.** The later append lands beyond the offset that its kernel chose. That kernel raises its cached size only to the end that it
requested, and a change updates the kernels of the other mounts only.

**Fix.** After such an append, the mount raises its kernel's size before it replies.

**Test.** `test_copy_includes_both_of_two_overlapping_appends` fails without the fix.

**Cost.** One read of the attributes and one notification for each append that another client has overtaken.
