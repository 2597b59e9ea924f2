# Servers exited when connections took their last descriptor

**Found by** an independent test of the limits, by a model.

**Symptom.** With 900 clients and a limit of 512 descriptors, a server could not open one of its own files, took that for a disk failure and exited. Its
successor did the same. Connections without a key had that effect too.

**Cause.** The accept loop took descriptors until none was left. Outgoing connections, tunnels and open containers had fixed bounds whose sum exceeded
a low limit, and RocksDB's open tables had none.

**Rule.** Every use of descriptors that grows with the load has a share of the limit, and running out delays the caller who asked.

**Fix.** `DescriptorBudget` has all shares. At its share, the accept loop leaves connections in the kernel's queue, and closes those that have shown no key for 1 s. From seven
eighths of the share on, a new connection replaces an idle one. If there is none, a client is refused and retries, but a server or an administrator is admitted, so the
map service's probes and the journal's writes continue.

**Rejected.** Only pausing the accept loop: the leader's probes would wait behind the clients, and cause a failover to a server with the same limit.

**Cost.** A server with a hard limit of N descriptors serves 7N/16 busy clients, where it served almost N before it failed. A `getrlimit` per new connection.

**Tests.** `DescriptorLimitTest` and `test_connections_beyond_the_descriptor_limit_end_no_server`.

## A regression of the fix

An independent test of it, by a model, saw 12 of 180 clients evicted at a limit of 256. A client's connection looked idle between two lease polls, was replaced, and its next one
was refused. A connection that has carried an urgent request in the last 30 s is now never replaced (`ConnectionBetweenTwoLeaseRenewalsIsNotReplaced`). That was not enough: a shard that
moves to a server at its bound evicted the clients that it refused. See [the fix of that](dead-client-stays-at-the-connection-bound.md).
