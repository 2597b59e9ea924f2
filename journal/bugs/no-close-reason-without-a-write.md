# A file that was only created or truncated had no `close_reason`

**Found by** a review of the documented limits against the feed's promises, by a model.

**How it showed.** A consumer that waits for `close_reason` never learned that an empty file was complete, nor that
`> file` or `ftruncate` had ended.

**Cause.** Only a committed write marked a stream as one that reports its file's close.

**Fix.** A creation with write access, and a truncation or hole through a descriptor, mark the client's stream too.
Without a stream they store the row that a revoked stream already left, and the client reports its last close. A
truncation first waits for the stream of an earlier open, which would otherwise report the new change as closed.

The kernel sends `O_TRUNC` without its handle, which the first attempt missed, so a mount uses any writable one.

**Cost.** One more `write` record for each such file, and one request at the close of a truncated one.

**Tests.** `test_feed_closes.py`.
