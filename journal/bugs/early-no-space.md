# `ENOSPC` although there was space

**Found by** independent tests of the core and of storage, by models.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A small node filled while another was refilled, and a write failed with 2.8 GiB available | The writer failed once every *writable* group had a node that had refused it, although other groups were only untrusted for now | A client's writer waits while three other failure domains are up and have space |
| A write failed long after the pool had space again | A refusal that arrived after its write had ended in another segment was kept for the next write | A write that starts on an idle stream forgets earlier refusals |

The test of storage also suspected that a commit refused for space is retried forever. The client has such a loop, but
a shard admits every commit of written data (`ChangeKind::kCompletion`), and those writes must not be dropped.

**Tests.** `test_full_node_fails_no_write_during_a_repair` and `StreamWriterFaultTest.RefusalOfAHedgedCopyFailsNoLaterWrite`.
**Cost.** The first write waits for the repair instead of failing.
