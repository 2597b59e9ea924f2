# Continuous hole punches zeroed another client's write

**Found by** a model that wrote an expected failure for a gap in `zeroing-after-the-reply.md`. It needs no fault.

**Symptom.** One mount punched consecutive bytes of a mapped page, and another wrote to each hole that it saw. In about half of the runs of 3 s, a confirmed write became zero.

**Cause.** A punch that arrived in the last pass of a release relied on the ending page grant, which did not wait for the kernel's zeroing.

**Fix.** A punch with a partial page waits for the end of the release, and acquires the next grant. The release then skips its wait for the inode lock, which the punch holds.
A truncation cannot do the same, because the kernel defers the release's writebacks until its reply. So its gap remains,
though 14 runs of 3 s with bursts of four truncations did not reproduce it.

**Test.** `test_continuous_hole_punches_zero_no_remote_write`. **Cost.** Such a punch waits for the release and for the other client.
