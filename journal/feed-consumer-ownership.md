# Two processes with one consumer name

## Problem

Any holder of the consumer key could acknowledge for any name. A second `feed index` with a new
database and a copied command line acknowledged through the end of the feed, and so released the
backlog of the first, which then had to scan the namespace again. A library consumer that resumes
from the shard's cursor would have skipped those records without any error.

`feed read` and `feed ack` are separate processes that name nothing but the consumer, and must stay so.

## Options

Only the last option was built.

| Option | Why not |
| --- | --- |
| A key for each consumer | The accident is a copied configuration, which has the key |
| Bind a name to a host | Containers change their host name, and both processes may share a host |
| The newest instance fences older ones | The misconfigured process wins, and the correct one loses records |
| Compare-and-swap on the cursor | Either process may win. A killed process's last request can fail its own successor |
| A lease only | It does not protect an indexer that is stopped, and each restart of one would wait for it |
| **An id in each index database, and a lease for library connections** | |

An index database has a durable identity, so its cursor stores that id and refuses any other. A
library connection has none that survives a restart, so only concurrency tells a second process from
a restarted one. Its first acknowledgement acquires a lease of 4 s, which its reads renew. A connection
that has lost its lease is refused, so two slow consumers cannot alternate without an error.

## Cost and limits

A restarted library consumer's first acknowledgement on each shard waits up to 4 s; its reads do not.
[feed-consumer-takeover.md](bugs/feed-consumer-takeover.md) has the bugs of this design and its later changes.
