# Authenticating etcd, and checking the trust model

## Problem

EpochFS's own RPCs were authenticated, but etcd listened in plain HTTP. Any local user, or any host
on the network, could rewrite the cluster map and the shard manifests.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| A firewall rule in the manual | Not safe by default, and it does not stop local users |
| etcd's password authentication | Leaves the peer port open, and needs a bootstrap step after every loss of etcd |
| A CA with a certificate per node | The CA key must be kept for each added node. All members and map servers have equal rights, so it separates nothing |
| One self-signed certificate that is its own CA | Two files, written by `cluster up` and `cluster init` |

The certificate never expires: an expiry would stop a cluster on a date that nobody has noted. etcd
verifies the host name of a peer that it dials, so the certificate lists the etcd hosts, and
`cluster replace-keys` reissues it. The check of a peer's *source* address is off, because a local
cluster on 127.x.y.z connects from 127.0.0.1. TLS is a `Network` that wraps another one, so the HTTP
client and the announcement of a member without data needed no other change.

## What the checks found

| Check | Finding |
| --- | --- |
| Writing the table of keys for the manual | `consumer.key` could read file content, because consumers read archive blocks from storage nodes. A read is now limited to the role's pool, which the group id names |
| Restarting a cluster in the key replacement test | Two etcd members rejoined at once and one exited. The order by name was a check without a lock; a compare-and-swap in etcd replaced it. 34 replacements, most in concurrent pairs, then had no failure |
| Timing those restarts | Some took 12 s instead of 2 s: members waited for a read from a minority. The first fix took the quorum size from a peer's member list, which is short while that peer replays its log |
| Variants of the configuration files | `device_class = "SSD"` was accepted and had no effect |
| Sanitizers on the integration tests | A cluster masks an aborted node, so the tests now collect the reports of every process. All 321 TSan reports of the first run had both accesses inside the uninstrumented RocksDB library, and are suppressed |
| 144,000 metadata requests with random boundary values | No crash |
| 10 minutes of each fuzzer: 22.7 million inputs for frames, 23.3 for records, 6.2 for the journal | No finding |

A key per feed consumer was not built then ([it is now](keys-per-host.md)). It would need a name in the handshake and a key issued at each
registration, to separate programs that one administrator runs.
