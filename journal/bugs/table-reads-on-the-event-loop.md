# RocksDB read tables on the event loop

**Found by** `strace` of a storage node's main thread during a soak, by a model: it called `pread64` on a table of its index.
On a saturated or hung disk, such a read stops every request and heartbeat. Metadata servers use the same code.

**Cause.** `GetIfCached` relies on `kBlockCacheTier`, but RocksDB 7.8 still reads in some cases. The test provokes it with keys
whose filter partition is cached and whose index partition is not.

**Fix.** The store's file system refuses reads on a thread that is in `GetIfCached`, which then returns `kWouldBlock` whatever
RocksDB answers. Pinning the partitions was not tried, because their memory would grow with the database.

**Test.** `GetIfCachedNeverReadsAFile` counted 59 read calls in 5,000 lookups before, against a limit of 5.

**Cost.** Those lookups go through a worker thread.
