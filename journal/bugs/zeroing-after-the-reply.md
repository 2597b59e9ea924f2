# A hole punch zeroed another client's write, and an extension zeroed stores

**Found by** an independent test of the clients, by a model; `late-replies-discard-stores.md` fixed the other cases.

**Which outcomes are wrong.** A store or write that overlaps a hole punch may be ordered before it, so zeros alone are legal. They are wrong
if someone saw the hole, or the new size, before the store or write began.

**Cause.** After the reply, `fuse_file_fallocate` and `fuse_do_setattr` call `truncate_pagecache_range`. It drops the whole pages of the range with their stores,
and zeroes the partial ones in place. A partial page could meanwhile have been loaded with another client's later write, and its next writeback stored the zeros.

**Fix.**

- A hole with a partial page is punched under a page grant, which keeps other clients from reading or writing. Its release waits until the kernel has zeroed
  the pages, and meanwhile answers the page reads on which that could block. Such a punch sends no `RefreshMounts`, because no other mount has pages.
  Otherwise a dead mount would delay the release, and so cause a second eviction.
- Under a page grant too, an extension raises the cached size before its reply, which then zeroes nothing. The exception is a loaded partial last page, whose
  stores after the old end must become zeros.

**Tests.** `test_delayed_reply_discards_no_store[fallocate-remote_write-False]` and `[aligned_ftruncate-store-True]` failed before.

**Cost.** An unaligned hole punch opens a page stream, and takes the file from other mounts' mappings. A quota refused that stream until `zeroing-at-a-quota.md`.

## A shrinking truncation did the same

A search for the same mistake found it in plain use. One mount truncated a mapped file to 1,000 bytes, and another client that saw this wrote at offset 3,500.
That write became zero in 14 of 104 rounds. The truncating thread was blocked on a page read, which the mount took for the end of its call, so it raised the size.
The read then brought the write, and the thread zeroed it.

A truncation that may lower the cached size now acquires the page grant before its reply, and reports the size under that grant. A grant that is ending serves too:
its release repeats the wait and the eviction. The same script then lost 0 of 179, and `test_truncation_that_waits_for_a_page_read_zeroes_no_remote_write` failed before.
It costs a page stream if the file is open with `O_RDWR`, and has loaded pages or gets an unaligned size.

The first version repeated the release without a limit. Two mounts that truncated and stored continuously then waited up to 9.8 s instead of 2.8 s, and one was evicted.
It now repeats once, so a further truncation during that second pass can still zero another client's write.
An independent test of these fixes, by a model, found the same eviction with truncations beside `sendfile`. With the limit, its longest call took 2.1 s.
Hole punches have no such gap: see `continuous-hole-punches.md`.

## What remains

Both cases are stores on the calling mount, and both are expected failures of that test.

**A store to the hole.** A store that merely overlaps the call may be ordered before it, so the test first loads a zero from the hole. No order explains
that loss. In Linux 7.3, `fuse_file_fallocate` blocks page faults only for DAX (`block_faults`), and no request follows its zeroing. So a fault can
get its page between the reply and the zeroing, and the mount has three choices for that read:

- Answer it. The store then races with the zeroing, and `fuse_page_mkwrite` sends no request.
- Hold it. The page stays locked, so the zeroing waits for it, and the same race follows the answer.
- Fail it. That sends `SIGBUS` to programs that only load from the hole, or whose store is legally ordered first.

Only an error reply skips the zeroing. Refusing to punch mapped files would break correct programs.

**A store after a loaded partial last page's old end,** by a process that learned the new size through another client. The mount cannot tell whether that page has
stores to zero: `FUSE_NOTIFY_RETRIEVE` and `sendfile` end at the cached size, and a fault in its own mapping could deadlock on its `mmap_lock`. It cannot drop the page,
because `fuse_set_nowrite` holds back the writeback until the reply. `FUSE_NOTIFY_STORE` could write the zeros, but raises the size first.
