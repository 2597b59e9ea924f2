# The feed named a mapping's user for other users' writes

**Found by** a model, while it fixed the same for unmapped files in `library-and-feed-differences.md`.

**Symptom.** While a mount had a page grant, each `write` record of that file named the user who had opened its page stream.

**Cause.** A stream stores one uid. Another user's write ends an ordinary stream, but the end of a page stream waits for writebacks, which need that write's mutex.

**Fix.** The page stream stays open. Before another user's write or writeback, the client commits the earlier writes with `next_uid`, which the shard stores in the stream.
So the recovery of a dead client's writes names the right user too. The kernel does not say whose stores a page contains, so a writeback names the opener of its handle.

**Test.** `test_write_records_name_each_user_of_a_mapped_file` failed before. **Cost.** One commit per change of user, and an optional field in `CommitStreamRequest`.
