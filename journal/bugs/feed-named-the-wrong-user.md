# Feed records named a user who had made no such call

**Found by** an independent test of the feed, by a model.

| Call | Wrong record | Cause | Fix |
| --- | --- | --- | --- |
| `truncate` by path beside an idle writer | A `write` record with `close_reason` | The request is the same as for `O_TRUNC`, so it used the writer's handle | If the file has a writer, the mount reads the call in `/proc` |
| `fallocate` of another user's setuid file | `setattr` by uid 0 | The mount cleared the bit as root | [The shard clears it](chown-undid-a-chmod.md) |
| A change of a file with capabilities | `xattr` by uid 0 | The mount removed them as root | Privileged credentials with the caller's uid |

**Rule.** A request that a call causes has that caller's uid, whatever rights it needs. The mount's other uses of root's credentials are queries, and the record of a lost store, which no call causes.

**Cost.** One read in `/proc` for each `O_TRUNC` of an existing file.

A 32-bit program's `truncate` has no known number, so the mount recognizes it by its kernel stack (`test_32_bit_truncation_is_not_reported_as_a_write`).

**What remains.** At feature level 1 the `xattr` record still names root.

**Test.** `test_feed_names_the_user_behind_each_side_effect`, which failed before.
