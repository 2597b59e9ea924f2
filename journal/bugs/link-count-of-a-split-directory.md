# The link count of a split directory was not atomic

**Found by** a model's review of directory splits.

**How it showed.** A directory never had more than one subdirectory, but `stat` counted two.

**Cause.** The client summed partitions that it had read at different times.

**Fix.** Each partition counts its removals of subdirectories, and the client reads all partitions repeatedly. It stops when two
passes agree in both sums. It also stops after three passes without a removal: the count then only rose in steps of 1, so it had
the middle pass's value at some time. Changes of files therefore need two passes, and `mkdir` alone at most three.

Continuous removals could prevent both. From the third pass on, each request therefore delays the removals in its partition, by
2 ms at first and twice as long with each pass. The result does not depend on that delay, so a failover may lose it. A shard ends it
after 5 s. Locking the partitions was rejected: it needs a two-phase commit, which fails on a full pool.

**Tests.** `test_link_count_of_a_split_directory_is_atomic`, which failed before, and
`test_stat_of_a_split_directory_ends_beside_continuous_removals`.

## A slow client stalled everyone's `rmdir`

At the design size, the most popular parent had split into four partitions, and had 4,759 of the hosts' 9,600 slowest calls: `rmdir` and `mkdir`, of 0.6 to 2.5 s. They ended on
all hosts within the same 100 ms. The job never calls `stat` on that directory. But a mount fetched a directory's times whenever it needed over 20 ms to read the caller's path, which a host with steal time often does.
That client's passes were long, so its delay doubled until it spanned three of them, and other clients extended it.

| Option | Problem |
| --- | --- |
| Limit the delay | The slow client's `stat` never ends |
| Read all partitions as of one timestamp | With clock skew, it can include a `mkdir` but not the `rmdir` that returned before it. Not built |
| Count all subdirectories in the first partition | Each `mkdir` is a two-phase commit on one shard. Not built |
| **After two passes, the directory's shard makes three, and the last ends the delay** | Two more methods, so it needs feature level 2 |

All waiting clients share a round, and the shard then pauses for twice its duration. A mount now waits 200 ms before it fetches times that it may not need.

Four mounts made directories and four removed them, while a ninth, which was stopped for all but 0.3 ms of each 100, called `stat`. The runs alternated, on tmpfs at a load average of 90.

| In 12 s | Before | After |
| --- | --- | --- |
| `rmdir`: p99 (ms) | 76; 67; 78 | 23; 22; 19 |
| The longest | 1,254; 1,241; 756 | 58; 95; 50 |
| The stopped mount's `stat`: median | 1,272; 1,312; 1,420 | 613; 706; 707 |

This did not reproduce the stalls of `mkdir`, whose p99 was 17 to 22 ms in all six runs; [a later test](../overloaded-hosts.md#mkdir-in-a-split-directory) did. Test: `StatOfASlowClientIsExactAndBarelyDelaysRemovals`.

## One pass for a directory of files

`opendir` calls `fstat`, so each listing of the main job's shared directory took four rounds: the first partition, two passes, and the listing. Each round waits for the slowest
journal of about 20 shards. The counts only grow, so the states in the client's cache can serve as the earlier of two equal passes, however old they are. A partition that is not cached counts as new, and
the first partition is read with the others. A listing now takes two rounds, and two calls per partition instead of three.
