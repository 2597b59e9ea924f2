# One `io_submit` cost the mount 1 GiB

**Found by** an independent test of the mount, by a model, with 65,536 entries that name one write of 1,024 buffers.

**Cause.** To find the running write, the mount kept the buffer lists of all entries. It did the same for io_uring and for its search for active reads, and read the entries themselves in runs of up to 256 MiB.

**Fix.** It keeps two lists at a time, ignores repeated entries, and reads at most 1 MiB of entries at once. The same calls now add 15 MiB.

**Cost.** The lists of a batch with a split write are read twice.

**Test.** `test_buffer_lists_of_an_aio_batch_are_not_in_memory_at_once`.
