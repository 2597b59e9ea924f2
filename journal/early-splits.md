# Splitting before the burst

## Problem

With 32 shards at 1,000 files/s, the shared directory's shard had 4 to 7 times the median's requests, because a split needed 2,000 requests/s. That hurts nobody at this rate, but the splits then happen
at the start of the nightly burst. In a step to 21,000 files/s at the design size (`where-the-time-goes.md`), 20 splits took 20 s, where the policy alone needs 1.5 s for each level. Meanwhile one shard had 15,400 requests/s and the median 3,900.
The likely cause is that a split revokes the grants on the names that it moves, and so waits for the slowest of thousands of overloaded mounts.

## Options

| Option | Problem |
| --- | --- |
| A threshold of 200 requests/s for all | Four clients of a parallel build would split their directory for good, and lose `COMPLETE` grants. A directory that is only read would split too. Not built |
| Remember hot directories | Partitions never merge, so an old directory already does. A new one could inherit from its siblings, but nothing says that it will be used like them. Not built |
| Split into many partitions at once | It changes the stored split and its feed records. Not built |
| **200 requests/s once 32 clients have changed files in it; one window instead of two at 2,000** | More partitions for each listing and `stat` |

The number of writers tells a job that spans the lab from a user's script. The lab's average rate then splits the shared directory during the day. For the same reason, a shard with many clients now places new
directories elsewhere from 200 requests/s on, and a lone client keeps its cheap local `mkdir`.

## Measurements

500 mounts, 32 shards and 60 nodes ran 1,000 files/s from idle on tmpfs, in three alternating pairs. The machine had a load average of 60 to 90, and the older build lacks other changes too, so only counts are compared.
The first run of the older build fell behind; it is left out of the last three rows.

| Requests | Before | After |
| --- | --- | --- |
| Busiest shard over the median, in seconds 0 to 4 | 7.0; 6.1; 6.7 | 3.2; 3.7; 4.5 |
| In seconds 17 to 30 | 5.2; 4.7; 4.2 | 2.1; 1.9; 1.8 |
| The same for mutations and queries alone | 6.3; 8.2; 7.4 | 2.6; 2.5; 2.1 |
| Partitions after 30 s | 1; 1 | 7; 6; 6 |
| Task directories placed elsewhere | 6%; 5% | 23%; 24%; 21% |
| Requests per file in seconds 17 to 30 | 11.8; 12.0 | 13.1; 12.5; 13.0 |

So the balance costs 8% more requests at this rate: two-phase commits, load samples and `GetInode` calls to partitions. Above 500 requests/s per shard, both builds place directories alike.
The two rules were not run alone. The splits take 15 s here, because few writers arrive in a window, and one window below 200 requests/s restarts their count.

At the design size, 14 of the shared directory's 17 splits came within the first 10 s of a saturated run. In seconds 0 to 5, 5 to 10 and 10 to 15, the busiest shard had 2.8, 1.7 and 1.2 times the median's requests.
The earlier step had 4.1, 4.0 and 1.9, but it was an open loop. Two things went wrong there:

- The first version counted `mkdir` and `rmdir` as changes, and so split the most popular parents, whose removals then stalled (`where-the-time-goes.md`). Only changes of files count now.
- After the failovers of that run, the shared directory split 9 more times, probably because stalled shards lowered the mean load. Partitions never merge, so each listing keeps those calls.

## Fewer new connections

At the design size, a file opened 0.3 connections to storage nodes, each about eight packets and two round trips. A mount changed its group after every MiB, so that files written together spread out. It now does so only if
it wrote that MiB within about 2 s, and otherwise after 16 MiB. In a model of the main job's sizes with a task every 1.6 or 4 s, group changes fall from 0.30 to 0.11 per task.
In the runs above, the 60 nodes had 18,400 to 24,400 connections before and 15,200 to 19,400 after.

## Not changed

| Cost at the design size | Why it stays |
| --- | --- |
| Epochs: 2.2 requests per file at 8,000 files/s | Every client must have each epoch within 250 ms. A push without a new request would save one packet in three |
| Feed reads: 0.8 | They are 6,000 a second at any rate, or about 0.3% of the cores |
| Lookups of missing names in the shared directory: 0.25 | Only the shard knows that nobody has created the name since the listing |
| Listing the shared directory: 128 ms | It is 1.3% of the tasks' time. A larger `st_blksize` would save kernel requests, but make `ls -l` prefetch later |
| The shared directory's 20 to 39 partitions, where its load needs about 8 | By estimate, the others cause 0.3 of a file's 7.9 requests at shards, or 1% of its packets. Only a run at the design size could test another policy |
