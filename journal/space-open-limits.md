# Open limits of full pools

`test_known_issues_space.py` shows each. The first was found by a model's audit of the documents, and the others by
that audit or by an independent test of storage, by a model.

## A large write on a mount applies in part

The kernel sends a call as requests of about 1 MiB, each after the previous reply. A request has no field for the
call's length, so the first request of a 64 MiB call equals that of a call that ends there. Once one request has
succeeded, the call returns the count so far, whatever a later reply says. So the mount must decide at the first request,
and no rule can be right for both calls:

| Option | Why it fails |
| --- | --- |
| Undo the earlier requests | The call still returns their count, so confirmed bytes would be lost |
| Answer at once, and store after the last request | The same, and the last request cannot be recognized |
| Reserve the largest possible call at each request | A call can have 2 GiB, so small writes would fail with that much free |
| Read the call's length and buffer through `/proc` | Needs ptrace access, does not cover `io_uring`, and applies bytes that the kernel never sends after a signal or a fault |

The count is exact, as POSIX allows. The libraries write any size atomically.

## Recovery of a dead writer needs space

If a replica of the last write is down, recovery cannot know that it has three copies, so it copies it. On full nodes
that uses the repair reserve. A larger write makes the file's readers wait until the node returns or space is freed.

Committing the write in place was rejected. A member that was only cut off stays trusted, and the scrub does not compare
segments of the group's current version, so the file could keep two replicas unnoticed. A higher space class would take
the reserve of checkpoints. A fix needs the map service to make that member catch up first.

## Garbage takes space until it is compacted

Segments are immutable, so overwritten, hedged and resent bytes count until their file is closed and compacted. See
[compaction-and-full-pools.md](compaction-and-full-pools.md).

## A long map outage stops changes

See [journal-reserve-in-map-outage.md](journal-reserve-in-map-outage.md).
