# Open bugs of feed consumers and commands

`test_known_issues_consumers.py` shows each. No fix was built for either.

**A reader does not hold a shard before its first acknowledgement there.** An independent test of the feed, by a model, added a shard
and ran a second process with the same name and key. That process acknowledged the new shard's records, and the first missed 5 of 24
without an error. Only an acknowledgement takes the lease. If a read took it, a program that only inspects a consumer's backlog
would block that consumer, and so would a worker that shares a consumer but acknowledges other shards.

**A one-shot `feed` command fails after 60 s without its shard,** with an error, and can be repeated. A model's comparison of the
documents listed it against the promise that a server failure changes no result. Library calls wait without a limit.
