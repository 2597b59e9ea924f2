# Writes above 256 MiB and with AIO applied in part

**Found by** a model's audit, and left open by [split-writes.md](split-writes.md). An independent test of that fix, by a model, also found
that two stalled writes of 256 MiB delayed a 4 MiB write to another file by 20 s.

**Cause.** The mount copied a whole call before it had the file's stream, within 512 MiB for all calls. It did not look for AIO buffers.

**Fix.** A call for which no copy fits at once is now a lazy write (`stream/write_data.h`): still one write of its stream, but loaded in
chunks of 4 MiB while it is sent. No format changes, because recovery already drops a write that lacks a part.

- A failed load, as for a killed caller, ends the stream. So the write holds its file's mutex, lets earlier writes finish first, and never
  uses a page grant's stream. The mount then repeats the call as before: from a copy, or request by request.
- A shard evicted a client that kept a revoked stream for 12 s, so a remote `stat` would have evicted the writer of 2 GiB. A client now
  reports a large write that makes progress, which stops that timer. This also covers the libraries' large writes.
- The kernel runs an AIO write within `io_submit`, so its `iocb` is among that call's arguments. The mount uses it if it is the only one
  with the request's file, offset and data.
- The inspection of an asynchronous append ran on the runtime's shared workers, where a page fault could block it. It now uses the buffer readers.

**Tests.** `test_mount_large_writes.py`, whose full pool and stall cases failed before, and `lazy_write_test.cc`.

**Cost.** Up to 256 MiB more memory; one write of 2 GiB peaked at 58 MiB resident. Each AIO write of 768 KiB or more reads its whole batch.
Another client's `stat` waits for the whole write, as for any write in flight: 13 s for 2 GiB on a loaded machine. Lazy writes that
stall after their first chunk, 16 or more at once, still delay other lazy writes.

## Two faults of this fix

An independent test of it, by a model, found both.

- **Batches of small AIO writes took quadratic time:** 14 s instead of 0.25 s for 1,024 appends, because each read its whole batch. An atomic AIO write
  now has at most 32 buffers, so a request below 768 KiB needs no inspection. `test_small_aio_writes_do_not_inspect_their_batch` counts the mount's reads.
- **A lazy write applied in part beside page faults on its file.** A fault took a new page grant before the write had its stream. New grants now wait
  for the write (`test_uncopied_write_beyond_a_quota_has_no_effect_beside_page_faults`, which failed before).

## A buffer that stalls

A write above 256 MiB whose load timed out was repeated request by request. That included each write from a mapping of the same file, whose pages the write itself blocks.

| Option | Verdict |
| --- | --- |
| Refuse it | A copy from a mapping would fail at each failover of its source |
| Touch every page, and repeat the lazy write | The write drops the pages of its own file, and memory pressure any others |
| Copy it to memory | Up to 2 GiB, for which a mount under a memory limit is killed |
| **Copy it to an unnamed local file, without a timeout, and write lazily from that** | Chosen. The kernel can reclaim those pages. Without space for the file, the call fails without an effect |

Only the second attempt makes that copy, so no other write costs more. The list of a call's buffers is now read without a timeout too, since the call holds nothing yet.
`test_uncopied_write_from_a_mapping_of_the_same_file_is_atomic` showed another client sizes in steps of 1 MiB before.

## The attempt for io_uring failed

A prototype chose among the entries of the caller's submission queues by the rule for AIO. A 12 MiB write under an 8 MiB quota then gave `EDQUOT`
without effect. But a worker runs the write after its submission, when the program may have reused that entry, while completed entries stay.
With such an entry of 4 MiB in a second ring, a 4 KiB write from the same buffer overwrote 4 MiB in 5 of 5 runs. Nothing links a request to its
entry, and an exact short count is the lesser fault, so it was left out. `test_known_issues_space.py` has this case and the next.

## Without ptrace access, no fix exists

`fuse_direct_io` sends a request only after the previous reply, and ends with `return res > 0 ? res : err`. `fuse_write_in` has no
field for the call's length. So the first request of a large call equals a complete call of that size, which must succeed if it fits,
and after that success no reply makes the call fail.
