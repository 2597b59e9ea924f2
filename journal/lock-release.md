# When a lock ends

## A lock that nobody held

With a paused metadata server, one process unlocked a file, and a second process on the same mount
requested the lock and was killed. The lock then stayed held until the mount's session ended.

The client sends one lock request per file at a time, and skips the unlock of an owner that has no
lock, so that `close` costs no request. It recorded the owner only when the request left the queue.
The killed process's close came earlier, found no owner and sent nothing.

| Option | Result |
| --- | --- |
| Unlock at every close | Not built: a journal commit per close, 300 to 400 µs by the table below |
| Undo a request whose caller is gone | Not built: a range lock replaces earlier ranges, which an undo would have to restore |
| Record the owner when the request is queued | Chosen. The queue is FIFO, so the unlock follows the request |

The rule is that a resource has an owner in the client before its request can suspend, and that the
owner's end releases it. `Client::Close` now removes the handle's locks, which replaced the mount's own
table of owners. A `flock` owner is now the handle: the kernel derives its owner id from an address,
which it can reuse before a delayed release arrives.

Reading the other paths showed that they follow the rule, so they are unchanged:

| Resource | If the caller is cancelled |
| --- | --- |
| Handle and open grant | The request continues with its `OpenFile`, whose destructor releases the grant. The mount closes a handle whose reply the kernel does not accept |
| Stream | The write or create continues with its `OpenFile`, whose destructor closes the stream |
| Added segments | Closing the stream deregisters them |
| Cache grant | The client answers a revocation of a grant that it never received |

## A lock that outlived `close`

The kernel sends the release of a file after `close` has returned. When two mounts alternated open,
`flock(LOCK_NB)` and close, as HDF5 does, 3 to 5% of the calls failed.

| Option | Result |
| --- | --- |
| Unlock at the flush, which is synchronous | Wrong: the close of a duplicate also flushes |
| Retry for a fixed time | Wrong whenever the holder's mount is slower, and it delays every true refusal |
| Ask the holder inside `SetLock` | Rejected on paper: two clients that upgrade at once would each wait for the other's lock queue |
| Ask the holder in `TestLock`, outside that queue | Chosen |

The shard sends a lock check with the holder's session poll. The holder reads the kernel's queued
requests, waits for the file's lock queue and answers. The cost is that a nonblocking request waits
for an unresponsive holder until its eviction; an earlier `EAGAIN` could be wrong.

Three alternating runs of 500 calls, with two mounts and a cluster on tmpfs. Compilers overloaded the
32 cores, so the median times are noisy.

| Case | Before | After |
| --- | --- | --- |
| Wrong `EAGAIN` results | 25; 20; 14 | 0; 0; 0 |
| Open, lock and close on alternating mounts, µs | 1,547; 1,086; 1,519 | 1,339; 1,394; 1,418 |
| Uncontended lock and unlock, µs | 953; 740; 648 | 752; 602; 602 |
| True refusal, µs | 33; 73; 89 | 133; 118; 96 |
