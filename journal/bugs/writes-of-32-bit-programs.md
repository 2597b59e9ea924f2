# Large writes of 32-bit programs applied in part

**Found by** a model's audit of the documents, and left open by [split-writes.md](../split-writes.md). A write of 12 MiB under a quota of 8 MiB returned a short count.

**Cause.** The mount knew only the 64-bit call numbers, so it treated every call of a 32-bit thread as unreadable.

**Fix.** On x86, it translates the six i386 calls that write, and reads their pointers and vectors as 32-bit words. That also gives it their `RWF_` flags.
`/proc` shows no architecture, only a low stack pointer, which a 64-bit thread can have too. No 64-bit call with one of those numbers takes a descriptor.
That is false for `read` and `ftruncate`, so the other calls stay unreadable. ARM's numbers were left out, because nothing could test them.

The kernel shortens a write at 2 GiB if its descriptor lacks `O_LARGEFILE`, so the mount now does too. Otherwise it would store more than the call returns.

**Test.** `test_mount_32_bit_writes.py`; its quota and `RWF_NOAPPEND` cases failed before. **Cost.** That of a 64-bit program's write.
