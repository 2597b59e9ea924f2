# The feed's live lag, and the cost of lagging consumers

Two targets were missed: p99 lag was 129 to 251 ms (target 100), and stopped consumers seemed to cost
13% of the creation rate (target 5%). Most of both turned out to be the method of measurement.

Unless stated, figures are from eight virtual machines with 4 vCPUs: 3 metadata servers on one, 16
storage nodes on four, and clients on three.

## Lag

The first clue: the median was 13 ms in one run and 0 in another, and the p99 followed that of
create-to-close. Lag was the consumer's wall time minus the record's `time`, and that had two errors.

- A `write` record took its `time` from the inode's ctime, which the client sets at the `write` call.
  A quarter of all records therefore included the append to storage and the wait for the commit. Under
  a deferred commit that is up to 3 s, during which no other client could see the change either
  without forcing the commit. The record now has the shard's time, like every other type.
- Record times follow the fastest clock of the cluster, so skew made the lag look *shorter*. A reply
  now carries the shard's clock at the request's arrival. The result is too high by the request's
  one-way delay.

One instrumented consumer computed each definition for the same records, under the saturated main job
(1,900 to 2,500 files/s). p99 in ms, for three alternating pairs of runs:

| Definition | Before the read change | After it |
| --- | --- | --- |
| Old | 120, 166, 127 | 108, 184, 150 |
| From the commit | 68, 61, 52 | 54, 52, 49 |
| From the commit, without skew (reported now) | 72, 89, 80 | 57, 83, 74 |
| From the `write` call, without skew | 123, 195, 160 | 111, 213, 185 |

The last row is what a user who times a `write` call until its record still sees at saturation.

The read change is the only one that delivers records earlier, by 6 to 15 ms at p99 and 5 to 8 ms at
the median. It has two parts, which were not measured separately:

- Each read scanned all cursors to find the lowest. A transaction waits until what it read is durable,
  so any consumer's acknowledgement delayed every reader by up to two journal round trips. A read
  beyond the reader's own cursor now needs only an upper bound of that cursor.
- The poll interval of 10 ms starts at the request instead of the reply.

What remains is the commit itself: a change waits for the journal batch in flight and then for its own.
A shard whose event loop is saturated has batches of 80 ms, and no change to the feed can hide that.

## Cost of stopped consumers

A profile of one shard under create, rename and unlink:

| Work | Share of the event loop | Depends on consumers |
| --- | --- | --- |
| Serializing and buffering records | About 1.5% | No |
| zstd level 1 | 2.3%; now 0, on a worker thread | Yes |
| The archiver's other work, without its sends | 0.1% | Yes |

That cannot explain 13%. Repeating the old method, a separate run of the load for each state, gave 21,300
to 27,200 files/s without any consumer. The scenario now keeps one load running, switches the consumers'
state every few seconds and counts committed records. Mean rate against no consumers, over 8 cycles:

| Compression | Stopped | Catching up |
| --- | --- | --- |
| On the event loop | +1.1% | -4.2% |
| On a worker thread | -1.8% | -2.0% |

Single periods vary by about 7%, so these means are uncertain by about 3%, and the move to a worker
shows in the profile but not in the rate. It was kept because it also removes 30 pauses of the loop per
run. A faster codec was not tried: it could save at most the 2.3%, and would enlarge the archive.

The main job on these machines lost 5.9% during catch-up (4 cycles; +0.8% when stopped). Its backlog was
about one run long, so the consumers probably reread the shard's memory rather than the archive, and they
shared a host with a third of the load. `--keep-backlog` measures against a real backlog instead.

With 32 metadata servers and 600 storage nodes, committed records per second in thousands:

| Load | State | Each cycle |
| --- | --- | --- |
| Creations from three hosts | None | 410, 379, 430, 356, 379, 404 |
| | Stopped | 348, 377, 398, 404, 378, 389 |
| | Catching up on one of those hosts | 310, 333, 336, 364, 367, 370 |
| Creations from two hosts, after 22 s of backlog; a later build | Stopped | 364, 310, 340, 343, 324, 263, 307 |
| | Catching up on the third host | 387, 349, 389, 369, 297, 286, 321 |
| Main job, 100 million records of backlog | Stopped | 12.5, 12.7, 14.2, 12.7, 11.7 |
| | Catching up | 12.6, 13.1, 13.6, 12.3, 12.2 |

The loss of 11.8% disappears once the consumers have their own host and a longer backlog; the two were
not separated. Catching up cannot really add 6.5%, so that difference shows how coarse this method
still is. For that run, the third host ran the scenario alone with two clients, and the others ran
`scale_benchmark populate --remove`.

## The backlog at the full counts

The first run, with 4,002 clients and 128,000 requests in flight, gave no wrong answer, but one shard
was failed over without a fault, after its journal had stalled for 10 s. Its host was 2.3 times slower
than the fastest, so the requests accumulated there, and its standbys kept falling behind their journals.

The stall itself was not reproduced, but starvation was: two servers on one core with 25,600 requests in
flight had journal batches of 0.3 s. The flush of the write buffer then ran on the event loop in slices of
1,024 updates, one slice per iteration. They finished 3 checkpoints and filled the metadata pool within 30 s.
With the flush on a worker thread (a79ac65) they finished 12 in 50 s without an error. The full run, repeated
on the same machines with the same seed and that change among others, passed: 127,000 files/s instead of
86,000, and the checker's slowest call took 22 s instead of 37 s.

The first catch-up run counted 396,000 files too many for each consumer. That was an operating error: the load
of an aborted `feed-lag` run was still running when the consumers were registered. The second run's counts are exact.

## The checker

Its one Python reader handled 125,000 records/s. Letting it catch up after the load would have taken 15
minutes for 100 million records. Each shard now has a filter process that scans whole pipe reads, and
parses a line only if the read contains one of the checker's names or inodes. On 8 vCPUs it read 103 million
records in 75 s.
