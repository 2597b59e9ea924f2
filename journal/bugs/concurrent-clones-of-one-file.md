# Concurrent clones of one file overloaded its shard

**Found by** an independent test of clones, by a model.

**Symptom.** 128 threads copied a file of 800 segments to another shard. The source's shard stalled, up to a takeover. The clones then timed out and became copies, which filled the pool.

**Cause.** Each clone added a token to each segment's row, although a holder needs only one. Each addition and each release rewrote the row with all of its tokens.

**Rule.** The size of a row does not grow with the number of requests.

**Fix.** A holder asks only for segments that none of its rows covers. While it asks for a segment, other clones of that segment wait for
the answer, for at most 5 s. A release writes each row once. The 2,000 copies now take 12 s, and the slowest takes 1.1 s.

**Test.** `CloneTest.ConcurrentClonesToOneShardTakeOneToken`.
