# The main job's p99 between machines

A 64 KiB file is one commit and eight appends in sequence, and such files are 2% of the samples. The p99
is therefore about nine typical operations, plus whatever is slow for a whole file. With a round trip of
2 ms and a sync of 0.5 ms, the limit is about 25 ms.

The machines are virtual, and their hosts take 0 to 25% of their CPU time, varying by the minute. Separate
runs of one build gave a p99 of 77 and 115 ms. Where possible, a temporary build therefore switched the
variant every 1 to 3 s of wall time, and timed each create and each append of up to 8 KiB.

## Where the time goes

| Layout and load | Create: p50, p90, p99 (ms) | Append | File p99 |
| --- | --- | --- | --- |
| 16 machines with 4 vCPUs, 2,125 files/s, in the first 50 s | 8, 15, 28 | 4.8, 12, 27 | 80 |
| The same after 60 s | 8 to 12, 14 to 19, 24 | 4.0, 7.5, 17 | 60 |
| 167 machines, storage on 3 vCPUs, 19,776 files/s with churn | 19, 60, 135 | 7.4, 16, 35 | 176 |

- **The first minute is not representative.** The clients' caches fill 4 GiB per machine, and the first
  access to a huge page stops a loop for about 10 ms there: a third of a client's CPU time. The earlier
  runs of 20 s measured that. Runs now warm up for a minute.
- **Journals stay on slow machines.** At the design size, the time from a batch's first transaction to its
  acknowledgement was 9 to 49 ms on shards with equal load. The storage machines were 60 to 83% busy.
- **The shard of the shared directory** has 10% of the creates. It served 22,800 requests and 83 MB a
  second with its loop 90% busy, on a machine with 3 vCPUs, and a batch took 81 ms. Its profile is flat:
  transactions 28% (searching the cache 7%, listings 5%), `sendmsg` 15%, `recv` 7%, coalescing updates 3%.

## Changes

| Change | Measure | Without | With |
| --- | --- | --- | --- |
| A journal leaves a slow replica | Create p90 with 15 ms added to one of six storage machines, ms | 17; 39; 24 to 38 | 13 in one run of 70 s |
| A file leaves a slow replica | File p97 and p99 in that run, alternating, ms | 103, 137 | 61, 103 |
| | The same without the delay, at 2,200 files/s | 84, 106 | 79, 98 |
| Updates are coalesced on a worker thread | Share of the busiest shard's loop | 3.3%, in bursts | Its latency was not measured alone |
| `EPOCHFS_BUSY_POLL=0`, with 8 storage nodes on 4 vCPUs | Storage cores at 1,650 files/s | 5.7; 5.0; 5.8 | 4.5; 4.3; 5.0 |
| | File p99, ms | 85; 125; 87 | 92; 84; 74 |

A writer compares the three replicas, which get the same append at the same time. So it needs no history,
and a busy client or a uniformly slow cluster does not trigger it. It seals the segment and continues in
its spare; nothing is resent. A file does so once, at the cost of a second segment and a request for a new
spare. On one overloaded machine, that added about a tenth to the segments.

## At the design size

With these changes and 4 vCPUs for each storage machine, the p50 at 20,000 files/s fell from 36 to 28 ms and
the p99 from 176 to 149 ms. The first run had churn and the second only epochs, so neither the hardware's
share nor the code's is known. The shared directory's server used 1.0 cores at 20,000 files/s, 0.9 at 18,500
and 0.8 at 16,000. Moving it to 6 vCPUs cannot help a single loop, and the feed's lag, which involves no file
data, follows the same curve: 136, 95 and 63 ms. So that loop is what remains, at about 45 us a request.

Slow client machines come second. At 18,500 files/s the best ones had a p99 of 90 to 100 ms, six had 135 to
277 ms, and all together 120 ms. The run at 16,000 left those six out. The machine time allowed one run of
10 minutes, so the highest rate with a p99 below 100 ms is only known to be at least 15,336 files/s.

## What did not work

| Attempt | Result |
| --- | --- |
| A journal margin of 1 ms, and 8 moves per checkpoint | It left healthy groups 15 to 51 times in 18 s on 8 shards, used up its moves, and stayed where it was. Create p90 was 36; 38; 17 ms |
| A file decides after two appends, with a margin of 4 or 8 ms | File p99 110 and 109 ms with the delay, 100 and 106 without: a little worse than after one |
| Sending the responses of a busy loop on another thread (a76cd08) | Create p50 on the busiest shard, in four alternating periods: 22, 25, 23, 23 ms without and 22, 24, 25, 23 with. The loop's CPU time did not fall either, because it then polled in smaller batches |
| Three journal batches in flight instead of one | 18, 25, 23, 21 ms in those periods, but appends were slower, and the file p99 was no better |

Suspected but not found: TCP pacing (the sockets' pacing rates were 1 to 5 Gbit/s), and resend timeouts
(the journals abandoned 2 segments in a minute). Not built: a B-tree for the shard's cache, and placing
new segments by measured node latency, which would bias the use of space.
