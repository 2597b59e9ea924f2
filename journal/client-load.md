# Load by client and user

## Problem

`top` showed which server was busy, but not who made it so. The answer had to cost the main job nothing measurable,
and add no messages while nobody asks.

## Options

Only the last was built; the figures of the others are calculated.

| Option | Verdict |
| --- | --- |
| Servers count per client and uid | Storage requests have no uid. A report merges up to 4,000 clients from each of 632 servers, and a failover resets the counts |
| Clients attach counts to every map poll | Up to 20 s old, and sent by every client at every epoch |
| Clients report on a timer | 2,000 messages/s at an interval of 2 s, mostly unread |
| Clients count, and the relay ends their long polls on request | One round trip per client and report. Counts survive failovers |

`client list` should not have to wait for a second sample. Each user's totals are therefore also kept as of the last two 2 s boundaries. They advance
at the next use, which is exact, because nothing was counted in between; so there is no timer.

A client could misreport its load. Its host can already act as any user.

## Cost

A count is one clock read and one lookup. In three profiles of `epochfs bench --clients 8 --rate 1500` (`perf record -F 5000`, a local cluster in
memory), the counting function had 11 of 55,000, 6 of 45,000 and 8 of 44,000 samples of the client process. With every B-tree of that key type added,
it is at most 0.08%. All clock reads of the process together, of which these are a part, were 0.8 to 0.9%. The machine was
too loaded for alternating runs to resolve such a difference.
