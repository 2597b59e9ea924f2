# A delayed or missing reply lost stores, or restored truncated data

**Found by** an independent test of the clients, by a model. In each case `msync` succeeded.

The kernel applies a reply only when the calling thread runs, and only if it reports success.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A store beside a `copy_file_range` was lost, in 2 to 4% of the rounds | The caller discards the target's pages, including one that was loaded after the reply | A copy to a file that is open with `O_RDWR` uses the kernel's fallback. Such an open waits for the thread of an earlier copy |
| A store to an appended page was lost beside the `fchmod` of a starved thread | The mount waited 200 ms for that thread and then raised the size, which the reply lowered again | It waits until the thread blocks or has used 10 ms of CPU time. Meanwhile the kernel ignores other replies with a larger size |
| A store or another client's write beside an extension, by `ftruncate` or a write after a gap, became zeros | The caller zeroes the cache from the old size | The mount raises the size before the reply. Under a page grant, a truncation must still zero the stores after the old end, so the grant's release waits for the thread |
| The same in a punched hole | The caller zeroes the hole's pages | Direct reads and other clients' changes wait for that thread, as for a truncation's |
| A killed write or copy left the cached size too low | The caller got `EINTR` | The mount raises it |
| After a killed `ftruncate` took effect, a writeback restored the old content | The caller got `EINTR`, so the kernel kept its pages and size | A signal does not end the truncation of a file with loaded pages. Otherwise page reads wait for it, and the mount then refreshes the size |

Holding the page reads after a copy was rejected: the discard waits for the held page, and then races with the store. So was dropping the pages after
a killed truncation: their writebacks would wait for the next truncation, which must wait for them.

**Tests.** `test_delayed_reply_discards_no_store` and `test_*_of_a_killed_caller_reaches_its_kernel`; each case failed before.

**Cost.** That fallback makes one durable write per 64 KiB: on a loaded machine, 16 MiB took 1.39, 1.50 and 2.45 s, against 0.18, 0.20 and 0.12 s
with `O_WRONLY`. A starved thread delays other clients' appends to its file. In an outage, the truncation of
a mapped file cannot be killed. Direct reads of a file that is open with `O_RDWR` wait for the mount's truncations and hole punches of it.

**What remained,** until `starved-and-unknown-callers.md` and `zeroing-after-the-reply.md`. The mount cannot wait for a thread outside its PID namespace. Until a hole punch, or an extending truncation under a page grant, has returned, it can
zero a store by a process that learned of it without a direct read (two expected failures in that test). A hole punch can do the same to another client's
unfinished write into the hole, if this mount loads and changes that page.

The first version waited for a starved thread without a limit, and an independent test by a model had a `SCHED_IDLE` process evict its mount. The wait now ends
after 5 s, so a thread that gets no CPU time for that long directly after its reply can still discard a store.
