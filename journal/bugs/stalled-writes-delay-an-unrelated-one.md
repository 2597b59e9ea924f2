# Stalled large writes delayed an unrelated one by 13 s

**Found by** a model's review. It was a known issue, and an independent test reproduced it with 48 writes whose buffers map a paused file system.

**Cause.** Once the memory for copies is used up, writes load their buffers in chunks, 16 writes at a time. A stalled one kept its share for the 5 s of its timeout.

**Fix.** A chunk's copy releases the share after 200 ms, and takes it again when it ends. The unrelated write now takes under 2 s in that test.

**Cost.** The mount's limit of 768 MiB does not count such chunks, which have 4 MiB each.

**Test.** `StalledLazyWritesDoNotKeepTheChunkMemoryFromAnotherCall`.
