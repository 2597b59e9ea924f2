# Two tests of refused checkpoints depended on their schedule

**Found by** `shard_test` with seed 1, after a storage node's start got one more random draw. Both were errors of the tests.

**`ReadsAndRetriesDoNotGrowTheJournal`** saw the journal grow by 25 KB. The first guess, unbounded retries of the feed archive, was wrong.
The test assumes that no checkpoint fits, but a retry did. The journal was then trimmable, so lease renewals and
archive attempts wrote to it, as they may until the next checkpoint is due. The test now checks its premise: if a checkpoint is committed,
it stops a third node, causes another takeover and measures again. Takeovers alone took five tries.
The test still requires no growth at all during two minutes of refusals. It checks each second, so an interrupted measurement hides none.

**`SessionsLocksAndAcknowledgementsDoNotExhaustTheReserve`** aborted in its fixture. Its crash at the next compaction happened
after the step that restarts the servers, so the next partition found no standby. That step now restarts a crashed server first.
Then the crashes of two rounds stopped both servers, so a task restarts them in that case. Both restarts require an injected crash.

The checksums in etcd changed the schedule again, and no standby then missed a compaction, which that test requires. Its rounds now
continue until one has, for up to four times as long. Its assertions are unchanged.

## The premise now holds by construction

Of seeds 1 to 20, `ReadsAndRetriesDoNotGrowTheJournal` still failed on 4, and on 3 before overlapping journal batches and the compaction of idle shards,
the first suspects. None of the failures was an error of the product:

| Failures of 40 | Cause | Change |
| --- | --- | --- |
| 4 | Fewer than 1,400 links fitted. The fixture required them so that a checkpoint would be too large | The simulated disk pads each checkpoint beyond the capacity of the remaining nodes |
| 2 | A checkpoint fitted nevertheless | The same. It replaces the third crash and the repeated takeovers |
| 1 | Groups were retired during the measurement, so the feed archiver made one more attempt, of 42 bytes | The measurement restarts after a change of a group or of a full flag, at most four times |

The test also removes one name first, so that the archiver has a record to retry. It passes on seeds 1 to 60, and the three other tests of the fixture on 1 to 20.

**Sensitivity.** With lease renewals by journal batches, or with a seal at each retry of the checkpoint, the test fails on 6 of 6 seeds. With unlimited retries of the
archive it fails on 7 of 10: on the others, the nodes have space for the archive.
