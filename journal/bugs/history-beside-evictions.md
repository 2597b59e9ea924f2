# `SEEK_END` returned 2^62 beside an eviction

**Found by** the checker, in `test_running_client_evicted`: one `SEEK_END` of 46,371 calls returned 2^62 for a file of 27,000 bytes.
A run of `test_random_faults` failed on the same key, but its history was not kept.

**Cause.** `lseek` returns the kernel's cached size, which the mount raises to 2^62 for an evicted descriptor
(see evicted-descriptor-end-of-file.md). The mount checked for an eviction only when the getattr arrived. The request then waited
for the rejoining and was answered. The raise could also overtake a thread that had its reply but had not run yet.

**Fix.** The handle is checked directly before the reply. Both ways to the evicted size, the notification and the reply to a permission
check, first wait until the last seeking thread has used its reply. The lock probe, which can prove that, now works on an evicted node too.

**Test.** `test_mount_eviction_caches.py`. Its three cases with a seek failed before.

**Cost.** The reply to a seek is no longer written by another thread. The evicted size comes about 10 ms later if the last seeking thread is busy,
and up to 5 s later if neither `/proc` nor the probe gives a proof.
