# Client fan-out against chain forwarding

## Problem

A writer sends each record to three nodes, so it can write at most a third of its link's bandwidth.
In a chain it sends one copy, and each node passes the record to the next.

## Options

The chain is in the commit "Add chain forwarding of large records as a variant", enabled by
`EPOCHFS_CHAIN_FORWARDING` on the client. A segment whose first record has at least 128 KiB goes through
its first replica. Each node forwards a verified record while it syncs its own copy, and checks the
grant and the blocklist for the original writer.

`epochfs bench --case streams --concurrency N --size S` on eight virtual machines: six storage nodes and
a metadata host with 2 vCPUs each, and a client with 4. The network is tunnelled in software and uses
the machines' own cores. Three alternating runs of 2 s:

| Writers, record size | Fan-out, MiB/s | Chain, MiB/s | Fan-out p50, ms | Chain p50, ms |
| --- | --- | --- | --- | --- |
| 1, 128 KiB | 15.6; 19.1; 19.3 | 6.9; 8.1; 8.3 | 6.3; 5.9; 5.7 | 16.1; 14.4; 14.6 |
| 1, 1 MiB | 31.9; 36.1; 35.9 | 15.9; 20.7; 17.7 | 28.8; 22.4; 21.9 | 56.6; 48.8; 53.2 |
| 8, 1 MiB | 134; 134; 142 | 95; 128; 138 | 53.5; 53.2; 52.2 | 75.5; 54.0; 52.2 |

## Decision

Fan-out stays. A `write` waits for its acknowledgement, so one writer's rate is set by latency, and
the chain has three round trips in sequence: it halves the rate. It was expected to win with eight
writers, and only drew level, with the client sending 400 MiB/s in the fan-out runs.

A client with a slower link and many concurrent writers would gain up to threefold; that was not
measured. At the design size, 4,000 clients have far more bandwidth than 600 nodes, and a chain would
move two thirds of the sending to the nodes. It would also hide from the writer which replica is slow.
