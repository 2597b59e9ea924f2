# A failed writeback left old bytes without an error

## Problem

If the reserve for mapped pages is exhausted, a writeback fails. `munmap` and `exit` report nothing, and `SIGBUS` cannot reach a process that is exiting. So a linker could
exit with code 0, and later readers got the file's old bytes.

## Options

- **Wait for space.** The page grant would block every other client's access to the file, also `rm`.
- **Reserve space at each page load.** Loads and stores are indistinguishable, so reading a large file through `O_RDWR` would reserve all of it.
- **Chosen:** the client is alive, so it reports the range before it fails the writeback. The shard adds it to the file's unreadable ranges, which already existed for accepted
  losses. Reads then give `EIO` until the range is written again, and `fsck` lists the file. No stored format changes, and an older shard ignores the two new fields.

## Limits

- An evicted client cannot report. POSIX promises durability only after `msync`.
- The report [precedes the end of the grant](old-bytes-after-a-failed-writeback.md), unless that had already ended.
- The whole page became unreadable, and a full `metadata` pool refused the report, until [a later fix](scattered-lost-stores.md).

## Tests

`RangeOfAFailedWritebackIsUnreadableUntilItIsWritten` and `test_stores_beyond_the_reserve_give_eio_to_later_reads`.
