# `O_TMPFILE` and `RENAME_EXCHANGE`

Both are how programs publish a file or a tree atomically, and both were refused.

## Unnamed files

`Create` with `is_unnamed` stores an orphan: an inode without a link, which its shard deletes once no client has it open. Failovers,
evictions, quotas and snapshots already handled orphans. The only new state is `StoredInode.is_linkable`, which the first link clears.

| Question | Choice | Rejected |
| --- | --- | --- |
| A feed record for the creation | None; the `link` has the attributes | A `create` without a name, which breaks each consumer that reads `name` |
| A link under another quota | `EXDEV`, as for project quotas on ext4 | Moving the charge. The creator's stream holds a reservation under the first quota, and the link may be decided on another shard |
| The request of the kernel | The dispatcher turns `FUSE_TMPFILE` into `FUSE_CREATE`, whose flags have `O_TMPFILE` | libfuse's own handler, which Debian 12's version lacks |

Reading the quota code showed two traps before any test did:

- The check of a link finds the file's quota through its present name. An unnamed file has none, so it would have left its quota
  uncharged. It now uses the directory of the creation.
- The count of a tree assigns the named inodes, and then the orphans. A file that got its name in between was in neither set. The count
  now repeats if a link has occurred by the end of the second step.

## Exchanges

An exchange is a rename whose plan replaces both entries and moves both inodes, so it needs no new transaction step. It has its own
method id, because a server of 0.2.0 would ignore a flag and replace the second file.

In the record, `inode` is what `name` has afterwards, unlike in a `rename`. A consumer that was written before this type sets `name` to
`inode` for any unknown type, and so still gets that half right.

Within a split directory, an exchange of a directory and a file moves one subdirectory between two partitions. It uses the
`renamed_subdirectory_delta` of a rename, with the difference of the two types.

## Found by the tests

**An unlinked file outlived its last close.** The property test of the usage by user found one inode too many in 1 of 25 seeds. A change of an open
orphan had renewed its read grant, the response was lost, and its replay had no grant. The client then released the older sequence, which the shard
ignores. Only the unlink had revoked read grants, so by its code 0.2.0 has this leak too. A shard now revokes them whenever nothing else keeps an orphan.

**`getcwd` failed during an exchange.** Two processes called `stat` on both names, and a third `getcwd` in one of them, for 4 s:

| Version | Exchanges in one directory that detached it | Exchanges between two directories |
| --- | --- | --- |
| The barrier of a rename for each name, after the commit | 274 of 728 | 110 |
| One barrier for both names, from before the request | 18 to 38 of about 700; once for good, between two directories | 98 to 436 |
| Also after the commit, and waiting for the walks that the previous exchange holds | 0 of 732 and 42 of 615, each for at most 5 ms | 599 to 681 |

The last column rose because of another change: recording the two moves of cached entries one after the other copied the first entry back, and
each next walk waited for that copy's timeout. The machine had a load of 80 on 32 cores, where a rename detaches its entry briefly too.

## An independent test

By a model, on real processes. Three mounts made exchanges, unnamed files and `chown` calls, also in a split directory, and checked each result
through the other mounts. Three runs of 40 to 70 s had 13,782 exchanges, 7 kills and 11 pauses of metadata servers, 9 evictions and 26 snapshots.
No name was stale or missing, and the index equaled the tree. Two wrong answers were known, and are fixed:

| Wrong answer | Cause and fix | Before | After |
| --- | --- | --- | --- |
| `getcwd` failed during an exchange | The exchange's own getattr removed the previous one's record, so the walks that it still held were not awaited. The barrier now lists held walks itself | 207 of 12,586 | 0 of 13,005 |
| An exchange by io_uring gave `ENOENT` | The mount hid the second name, in case the call was an exclusive rename. It now shows a name that has existed together with the first, with any inodes | 401 of 2,543 | 0 of 3,344 |

A first test of the replayed response reset the connection, and passed without the fix too. It takes a failover to make the grant obsolete.

## Time

Medians of 100 calls through a mount in ms, in three runs. The default local cluster was on the disk of that machine, a virtual Xeon.

| Call | Runs |
| --- | --- |
| Create, write 4 KiB, close and rename | 11.0, 3.4, 3.6 |
| `O_TMPFILE`, write 4 KiB, `linkat` and close | 5.5, 3.1, 3.5 |
| The same with the link on another shard | 6.1, 7.1, 7.1 |
| Rename | 1.1, 1.1, 1.1 |
| Exchange of two files | 1.2, 1.1, 1.1 |
| The same on two shards | 2.9, 3.4, 2.8 |
| Exchange of two directories, which are on other shards than their parent | 2.7, 3.0, 2.5 |
