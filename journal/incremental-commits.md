# Commits that are too large for one transaction

A write is atomic, and it can replace any number of extents. A million of them [stopped each server of a shard in turn](bugs/overwrite-caused-endless-failovers.md).
The fix had to work on a stuck cluster with old clients, and so without `cluster upgrade`.

| Option | Result |
| --- | --- |
| Hide the old rows as a `removed_range`, and keep the new extents in the inode until they are purged | Rejected. Release 0.3.0 would show a hole and then lose the write, so it needs a feature level |
| The same, with a new row that spans the hidden range | Rejected. 0.3.0 reads that correctly, but a hole in it collides with the hidden keys. It also serves only one extent of a commit |
| Build a new partition, and swap it in | Rejected. Each large write would copy all of the file's extents, so overwriting a file would be quadratic |
| Apply an exclusive stream's writes in parts, and rely on its recovery | Rejected. Readers of a shared stream would see a part, and two recoveries can differ in an unacknowledged write |
| **Journal the commit, lock the file, and apply it in pages** | Chosen |

Every commit is first tried in one transaction, so ordinary commits read and write what they did before.

- **The lock** is that of prepared transactions, which every request that exposes or changes an inode already respects. Other commits of the file wait too.
- **The last page** makes the version, the times and the feed record, so a write still has one of each. The shard does that itself, because the writer may be dead.
- **Exactly once.** That page also lists the request's id in the stream's row. The request then only closes the stream, or finishes its segments. Without the id, a
  shared write could be applied again after another client's.
- **Snapshots.** Their first round waits for these commits, and then delays new ones until the cut. The freeze cannot wait, because it has 1 s.
- **Checkpoints.** At first the pages filled the journal to its limit, so on nodes of 1 GiB other changes waited 1.6 s for a checkpoint, and 6.5 s beside a purge.
  These jobs now wait for it themselves, from three quarters of the limit on (`JournalHeadroomTest`). The same changes then took at most 0.03 and 0.09 s, in one run each.

## Costs

The file is locked for the duration: 9 to 12 s for a million extents in a snapshot, on a machine with a load average of 80.
Each 8 pages wait for the journal, so [slow disks add to that](bugs/large-overwrite-was-slow-on-slow-disks.md).
A snapshot attempt fails if that exceeds 29 s, and is repeated. A cross-shard link or rename that was prepared before the lock can report the file's intermediate size in its feed record.

Release 0.3.0 ignores the journaled commit. If it takes over in between, the file has the first pages, and the client's request or the recovery of an exclusive stream completes
it there as before. A write of a shared stream, which has not returned, can then be seen in part, and stays so if its client dies too. A later
successor discards the journaled commit if the file's `content_version` has changed.
