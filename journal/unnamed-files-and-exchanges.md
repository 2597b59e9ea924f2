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
