# Feature levels

**Problem.** Every upgrade so far needed all clients unmounted, and could not be undone. Most changes of 0.3.0 add something
that 0.2.0 would misread or erase.

**Design.** The map has a level. At level 1 the build writes the versions of 0.2.0. At level 2 every stored format has the next
version, which 0.2.0 already refuses. The level has no field of its own in the map, the backups, the manifests or `identity`: it is the format
version, so the two cannot disagree. `docs/formats.md` has the rules.

## How the leader learns each process's level

| Option | Result |
| --- | --- |
| A field in `NodeInfo`, set at the start | Rejected from the code. A leader of 0.2.0 edits that message in place and keeps unknown fields, so a node that was downgraded under it would keep level 2 |
| A stored set of instances with the new level | Rejected: a leader of 0.2.0 rebuilds the head and erases it, and issues ids meanwhile |
| Compare software versions | Used only by the command, and only to name processes while the leader is of 0.2.0 |
| In the leader's memory, from registrations, heartbeats and the relays' watchers | Chosen. An instance's level never changes, so no report can be outdated, and a new leader has them all within a second |

**A wrong first attempt.** The level was a field of `WatchMapRequest`. The test with real processes then named a new mount as old,
because it polled a relay of 0.2.0, which drops that field. The field is now in the description, which such a relay copies whole.

## Dead clients

An instance stays live for 10 to 20 minutes after its process has died, and its level is then unknown. Every stored cluster has some, and
so has a rolling restart of the map servers, which loses the ends of the last second.

- Failing until they expire would make the command useless after an ordinary `kill`.
- Ignoring them would let a paused mount of 0.2.0 resume at level 2.
- So the commit that raises the level blocklists them. An eviction is always safe, but fails a live client's open files, so the command first waits
  5 s for each to appear at a relay. If a relay is silent, an idle client may be in a long poll there, and the wait is 20 s longer.
  `KeepsClientsThatPollAPausedRelay` loses clients without that.

A relay lists a killed client for 40 s. It now reports that the poll was cancelled, so that client does not block the command. At first,
any request counted as a poll. After a rolling restart, dead clients then still blocked it, through the single fetches that they had sent to other relays.

Servers that are down are blocklisted for the same reason: a paused node returns with a heartbeat, and never registers again.

## What an old process sees afterwards

The refusal of a registration is `kUnauthenticated`. After any other code, an evicted mount of 0.2.0 retries each second, and its calls hang.

A metadata server of 0.2.0 does not exit: it waits for its first map, and logs the unknown version. It would register, and so exit, if it got a map with
the old version, but it would then relay that map to clients. It opens no shard, so it was left waiting.

## The shard's level

A journal record would not stop 0.2.0, which reads no level there. The manifest's version does. The checkpointer commits it within a second
of the new map, because no commit may overlap an upload. Until then, `RequireFeatureLevel` delays a transaction and does not fail it.

## Measured

`test_rolling_upgrade.py` on a default local cluster, with its data on tmpfs, while other builds kept the 32 cores at a load of 45 to 70.
The checker found no unexpected error. It allows `EINTR` for an AIO write at a former end of a file, with or without an upgrade.

| Scenario | Longest call of the checker's clients | Of the main job of 0.2.0 |
| --- | --- | --- |
| Upgrade, downgrade and upgrade: 39 restarts, three runs | 1.17 to 1.37 s | 1.01 to 1.04 s |
| The same with a storage node down, four runs | 1.04 to 1.16 s | 0.93 to 1.08 s |
| The leader crashes before or after the commit, six runs | 0.21 to 0.30 s | |
