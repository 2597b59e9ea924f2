# Health, `top` and the pace of a rolling restart

## Problem

An operator must know when the next node may be stopped. The health said `ok` with two etcd members
and a map server down, because the map does not list them, and one more restart would then have
stopped the map service. A client that held back grants did not appear either.

## Choices

| Question | Chosen | Rejected, without building it |
| --- | --- | --- |
| Who probes etcd members | The map leader, by a linearizable read at each member. The health metric then includes them | The `status` command: it has no etcd key, and a TCP connection also succeeds to a paused or lagging member |
| When a member is down | After a failed probe, or 8 s of silence. `status --wait` requires an answer within 0.5 s | One short timeout for both: a loaded cluster would report false warnings |
| Who knows about held grants | The client counts them in its session poll | The shard, from the epochs in requests: a client that is behind need not be waiting |
| Where `top` gets rates | One RPC that returns each server's metric totals | Heartbeats, which would load the map leader at all times; HTTP, whose port may be restricted |
| Consumers of a killed `bench` | The registration ends when its instance is blocklisted | Cleanup by the next run, which may never come |

`status --wait` requires 1.5 s without a problem, because a restarted storage node listens before the
map shows its new instance. A rolling restart of 18 nodes under the main job takes 45 to 55 s.

## systemd

`node remove` ends the node's process, and a restart would add the node again. That exit therefore has
its own code, after which the unit does not restart.

The manual's procedures were run on a new Debian 12 virtual machine with systemd. A storage node on
tmpfs failed there with only "Invalid argument"; the error now names `O_DIRECT`.
