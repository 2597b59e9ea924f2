# Trying the release as an operator

## Problem

The procedures had run on one machine only, and nothing checked that a later version opens today's data.

## Method

Six one-core virtual machines each ran a fresh Debian 12 system under systemd (in a container that
shared the machine's network): five servers and a client. Storage nodes had their own ext4 file
systems. The package was installed and each command was typed as the manual had it.

| Procedure | Result |
| --- | --- |
| Installation, `cluster init`, units, the fstab mount | Ready 2 s after the units started |
| Eviction; a full data pool; a lagging consumer that fills the feed pool | As documented |
| A new disk for a storage node, an etcd member and a metadata server; adding a server; reinstalling and purging the package | 0 errors in 600 s of the main job at 30 files/s. Data and keys were kept |
| A rolling upgrade of five servers under that load, to the same program with a higher package version | 0 errors; the longest sample took 1.1 s |
| Every etcd disk erased, then a restore with a backup from before the first file | `fsck` passed on 1 GiB, and both feeds kept their last record and cursor |
| `node drain`, `remove` and `lost` | As documented |
| Every machine shut down; the client boots 100 s before the servers, and seven storage disks are mounted 3 minutes late | With `retry-seconds`, the mount waited, and read its file intact |

systemd ignores disks in `/etc/fstab` inside a container, so the unit's `RequiresMountsFor` was not tested.

## What failed

| Finding | Change |
| --- | --- |
| With a `quota` above its disk, a node filled the disk, aborted inside RocksDB and could not start again. "2TiB" for a 2 TB disk is enough, and would stop every node at about the same time | The node lowers its quota to 95% of the disk. Refusing to start was rejected: test clusters often share a small disk |
| `status` said "is full: 14.6 MiB of 2.0 TiB" for that node | The resolution names the disk. A separate message below 75% of the quota was wrong: a 1 GiB node is full at 73% |
| A client that booted over 30 s before the servers had no mount, so jobs would write to its local disk | `retry-seconds` in the documented fstab line |
| An etcd member whose disk was not mounted failed and restarted every 2 s. Each start renewed the join lock, so another member, which had discarded its log, stayed out for 160 s | The lock's timeout restarts only for a new holder, and a node checks its directory first |
| etcd exits with 0 when it finds its id removed, so systemd left it stopped | `Restart=always` |
| Removing the package left its nodes running | `prerm` stops them |
| A removed node that was crashing kept restarting, and would have joined again | The procedure stops its unit |
| A missing key gave only "No such file or directory" | The error names the role |
| Resolutions named `cluster add-storage` and `cluster up`, which are for one machine | They name both methods |
| The dashboard's one-minute rates are empty at Prometheus's default scrape interval | The documented job sets 15 s. This was found by reading: no Grafana package was available |

## Stored formats

Each stored format already had a version and a check. On the wire, only the server logged a mismatch,
and the client saw a closed connection; the server now answers with a frame of its own version.

1. **Golden samples of each format** (used only for the frame and the key derivation). They miss what
   joins the formats, such as key layouts, hashes and file names.
2. **A whole stored cluster** (chosen). It has a checkpoint, a journal tail, a feed archive, an index
   and a backup. etcd's files hold addresses, so its keys are stored instead. It takes 0.4 MB with
   the largest xz dictionary, and 1.0 MB with the default one.
