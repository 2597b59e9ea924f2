# Clients that needed a relay to a successor were evicted

**Found by** an independent test of failovers, by a model, before any release. A client host was cut off from a server and its standby, and the server then stopped. Up to six of eight idle lock holders were evicted.

**Cause.** With the [wait at another shard](../failover-herd.md#a-regression), their first request to the successor was `OpenSession`, which had no watchdog. They looked for a relay 5 s too late.

**Fix.** That call has the watchdog too, and a client leaves its proxy 2.5 s before the end of its lease.

**Test.** `IdleClientProbesASuccessorThatOnlyItsProxyReaches`, which was not run without the fix. The three original cases passed once each.
