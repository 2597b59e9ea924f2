# Which limits of mappings and cached sizes are inherent

After `hidden-inode.md`, each remaining known issue of the kernel's caches was checked for a request or an error code that could fix it.

| Behavior | Result | Evidence |
| --- | --- | --- |
| A hole punch or an extension zeroes a store to a partial page | Fixed | `test_delayed_reply_discards_no_store` stops the thread between the reply and its zeroing |
| A writeback replaces an explicit mtime on a congested mount | Fixed | The kernel skips `SYNC_FILE_RANGE_WRITE` under congestion, but not a call with all three flags. `test_writeback_on_a_congested_mount_keeps_a_later_mtime` |
| After an eviction, a process without `msync` misses its lost stores | POSIX permits it | `munmap` and `exit` have no error for a writeback, a signal cannot change the status of an exiting process, and an evicted client cannot mark the file. `test_close_reports_a_lost_store` shows the report that exists |
| A direct read by io_uring or local AIO into a mapping can be lost beyond the watch's limits | No request | Nothing reports a pin or its end. The loss now needs one of the mount's own drops of that page during the read, so a file that one client only maps is not affected |
| Until a change returns, a mapping or copy can lack it although a third client has it | Concurrent with the change | The size is known only after the commit, and dropping pages inside the commit deadlocks (`kernel-file-cache.md`). POSIX orders only reads that follow the return |
| `sendfile` beside a truncation returns zeros | ext4 does the same | It passes references to pages that the truncation then zeroes. On ext4 and Linux 7.3, 2,754 of 1,373,022 copies of 100 bytes had zeros |
| A truncation or copy that overlaps a remote one leaves an old cached size for milliseconds | No request | The kernel ignores every reply during those calls, and no notification lowers a size, so the refresh can only follow the call |
| The position after an append beside a remote one | No request | The kernel adds the count to its cached size, and the reply has no offset |
| `stat` during the same mount's truncation gives an old size | No request | Linux 7.3 limits the result to the cached size meanwhile |
| `F_GETLK` gives a process id for an open file description lock | No request | Both kinds arrive as the same request, with an opaque owner |

Zeros in place of an append after a remote truncation were [fixed later](bugs/zeros-in-spliced-pages.md).
