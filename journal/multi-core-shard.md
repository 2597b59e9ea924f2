# One shard on several cores

## Problem

One event loop limited a busy directory. The alternative to splitting it (`directory-split.md`) is to give
its shard more cores and keep one commit order, which changes neither the protocol nor the feed.

## Prototype

Commit 913c3bc, which the next one reverts, spreads a metadata server's connections over
`EPOCHFS_NETWORK_THREADS` loops. They make the system calls, verify and decode requests, and encode and send
responses and listings. Handlers run on the shard's loop, and cross threads in one batch per iteration.

Lookups, the building of listing blocks and session state stay on that loop. A lookup is no pure read: it
adds grants, and must be ordered with the revocations of mutations. In a profile of the main job in one
directory, the network threads took 37% of the four loops' time, and query bodies were 14% of what stayed.
Running those in parallel at no cost would thus gain another 16% at most.

## Measurements

Eight shards and library clients ran on tmpfs, on a 32-vCPU machine with a load average of 250. The variants
ran at the same time. Rates are comparable only within a run; the busiest loop's CPU time bounds the rate
on an idle machine. Times are per feed record, of which a file of the main job has up to four.

| | One loop | Four network threads | Splitting |
| --- | --- | --- | --- |
| `creates`: files/s | 9,448; 9,120; 13,101 | 8,192; 8,533; 12,800 | 21,069; 18,068; 26,776 |
| Busiest loop, us | 39; 45; 45 | 39; 37; 37 | 7; 15; 8 |
| All metadata servers, us | 53; 81; 73 | 81; 82; 77 | 49; 78; 61 |
| Main job with `--only-shared-directory`: busiest loop, us | 46; 47; 44 | 34; 42; 47 | 25; 25; 38 |
| All metadata servers, us | 57; 71; 61 | 72; 76; 81 | 95; 101; 167 |

The main job offered 1,500 files/s, which no variant sustained on that machine.

## Decision

Directories are split. The threads take about a tenth off the busiest loop, much less than their share of
the profile suggested. A busy loop already batches its system calls, and presumably each handoff adds CPU
cache misses. They also leave all listings on one host's network link. Splitting costs more CPU time in
total on the main job, because every partition gets every listing, but it scales with the servers.

The prototype does not apply key revocation on its threads, reads a call's cancellation flag without
synchronization, lets a second process share its port, and cannot run in the simulator.
