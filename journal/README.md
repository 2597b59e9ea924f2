# The journal

Each entry below records one design decision: the problem, the options that were tried with their numbers, and the wrong guesses.
An entry describes its own time, and the [manual](../README.md#documentation) the present.

[bugs/](bugs) has the reports of single bugs, each named after its symptom. An entry that names another by its file name can mean either directory.

## Method, and results of whole versions

- [The baseline](baseline.md)
- [How the benchmark measures](benchmark-method.md)
- [Comparing whole versions on one machine](one-machine-comparison.md)
- [The comparison with CephFS and MooseFS](comparison-with-peers.md)
- [What the fixes after 0.1.0 cost the main job](cost-of-fixes.md)
- [What the fixes after 7726553 cost](cost-of-correctness.md)
- [What the fixes after 0.3.0 cost](cost-of-fixes-after-0.3.0.md)
- [What the mount's redesign cost](cost-of-the-mount-redesign.md)
- [Where the time goes](where-the-time-goes.md)

## Scale

- [The main job at the design size in release 0.1.0](scale-of-0.1.0.md)
- [Runs at scale before 0.3.0](earlier-scale-runs.md)
- [Bottlenecks at 4,000 clients, 32 metadata servers and 600 storage nodes](scale-bottlenecks.md)
- [The main job through 4,000 mounts](lab-size-mounts.md)
- [The design size on oversubscribed machines](uneven-machines.md)
- [The main job's p99 between machines](tail-latency.md)
- [The cost of idle session polls](session-polls.md)
- [Files that every client uses at once](hot-read-relays.md)
- [Overloaded servers: request queues, status floods and evictions](server-overload.md)
- [A shard that stays overloaded](overload-collapse.md)
- [Client hosts that fall behind](overloaded-hosts.md)
- [Fewer wake-ups on a host that has fallen behind](poll-moderation.md)
- [The tail of `rename` on a busy host](rename-latency.md)
- [Packets per file](packets-per-file.md)

## Runtime and RPC

- [The event loop and the RPC transport](event-loop.md)
- [When an event loop polls](polling.md)
- [Page faults on event loops](page-faults.md)
- [The servers' speed](server-speed.md)
- [The CPU time and packets of a lightly loaded client](client-cpu.md)
- [The CPU time of a file](cpu-per-file.md)
- [The cost of a mount's handlers](handler-cost.md)
- [The speed of one sequential caller](single-threaded-speed.md)
- [Profile-guided optimization](profile-guided-optimization.md)

## The cluster map

- [Map service: commits, fencing and distribution](map-service.md)
- [A rollback of etcd could go unnoticed, and a restore could miss commits](map-lineage.md)
- [Placement of replica groups](group-placement.md)
- [The map grew with every repaired outage](bounded-map.md)
- [Two failures during a move made groups unavailable](trusted-former-member.md)
- [Starting a cluster: addresses, process identity and etcd membership](local-cluster.md)
- [Feature levels](feature-levels.md)
- [Stored state did not name its cluster](cluster-id.md)
- [Starting etcd when no quorum runs](etcd-cold-start.md)
- [Restoring after the loss of etcd](etcd-restore.md)
- [etcd after a majority has lost its disks](etcd-lost-majority.md)

## Failures

- [Leases and eviction](leases-and-eviction.md)
- [A dead client after a failover](dead-client-after-a-failover.md)
- [Shard standbys, checkpoints and failover](shard-failover.md)
- [Shard health: servers that send heartbeats but do not serve](shard-health.md)
- [Partial failures: hung disks, slow servers, packet loss and slow resolvers](partial-failures.md)
- [A server that sends heartbeats but accepts no connections](unreachable-servers.md)
- [The loss of a host or a rack with the map leader](loss-of-a-host.md)
- [Whose "I do not have it" counts](negative-answers.md)
- [When every member of a group fails the disk check](failed-disk-checks.md)
- [A shard never served again after `node accept-loss`](shard-after-accepted-loss.md)
- [Power loss on separate machines](power-loss.md)
- [A failover at full size](failover-at-full-size.md)
- [The clients' herd at a successor](failover-herd.md)

## Storage nodes

- [Storage: the container log](storage-container-log.md)
- [Storage: the write-behind index and space reclamation](storage-index.md)
- [Storage: telling crashes from data loss](storage-recovery.md)
- [What a file costs a storage node](storage-throughput.md)
- [The tail latency of small commits on a shared disk](storage-tail-latency.md)
- [How a storage node writes and syncs](disk-io.md)
- [Which logs overwrite files of zeros](prepared-files.md)
- [The second synced write of a commit](commit-copies.md)
- [The memory of a storage node](node-memory.md)
- [Storage nodes on spinning disks](spinning-disks.md)
- [Erasure coding](erasure-coding.md)
- [Coding beside writers](coding-beside-writers.md)

## Writing data

- [Client fan-out against chain forwarding](chain-forwarding.md)
- [Acknowledging small records at any three of four nodes](write-quorum.md)
- [Not waiting for a straggler](stragglers.md)
- [When a stream writer leaves a segment](stream-resend.md)
- [The latency of a journal commit](commit-latency.md)
- [The six commits of a file in `tar x`](commits-of-tar.md)
- [Keeping the journal writable in a full cluster](space-admission.md)
- [Writes waited for the repair delay before `ENOSPC`](bounded-wait-for-space.md)
- [Garbage kept a pool full](compaction-and-full-pools.md)
- [What an action frees and takes, given stripes, clones and snapshots](space-effects.md)
- [Free space and replica checks: ask the node that knows](truthful-reports.md)
- [Several journal batches in flight](pipelined-journal.md)
- [The wake-ups of a commit](wake-ups-of-a-commit.md)

## Shards and the namespace

- [The layout of file metadata](file-metadata-layout.md)
- [Operations on several shards](cross-shard-transactions.md)
- [Placement of new directories](directory-placement.md)
- [Splitting directories](directory-split.md)
- [Splitting before the burst](early-splits.md)
- [Large directories](large-directories.md)
- [Restores, checkpoints and stalls of a large shard](large-shard.md)
- [Adding shards, and ordering their feeds](shard-addition.md)
- [The shard's cache and write buffer](shard-cache.md)
- [A metadata server's cost per file](shard-cost.md)
- [One shard on several cores](multi-core-shard.md)
- [Commits that are too large for one transaction](incremental-commits.md)
- [Checking a running file system](online-fsck.md)
- [`O_TMPFILE` and `RENAME_EXCHANGE`](unnamed-files-and-exchanges.md)

## Snapshots, clones and quotas

- [Snapshots on the shards](snapshots.md)
- [How clients show snapshots](snapshot-directory.md)
- [Clones](clones.md)
- [Quotas on directory trees](directory-quotas.md)
- [`statfs` ignored quotas and had no inode counts](statfs-quotas-and-inode-counts.md)
- [Usage and quotas by user](usage-by-user.md)

## Locks

- [When a lock ends](lock-release.md)
- [Deadlocks of `fcntl` locks](lock-deadlocks.md)
- [An evicted lock holder continued without its lock](lost-locks.md)
- [A lock holder continued through the next mount](locks-across-mounts.md)
- [Lock changes without a journal commit](retained-locks.md)

## The mount

- [The FUSE adapter](fuse-adapter.md)
- [A writable mount requires its privileges](required-privileges.md)
- [Probing the kernel, and io_uring](kernel-probe.md)
- [Scripted callers for the mount's races](caller-inspector.md)
- [POSIX exceptions](posix-exceptions.md)
- [The mount's wrong answers to calls and names: fixed, or a limit](accounted-mount-calls.md)
- [Wrong answers that the kernel gives without the mount](kernel-exceptions.md)
- [`posix_fallocate` zeroed another client's writes](fallocate.md)
- [A large write on a mount applied in part](split-writes.md)
- [Writes above 256 MiB and with AIO applied in part](lazy-writes.md)
- [One large read on a mount returned parts of two writes](split-reads.md)
- [A split io_uring write applies whole, or is refused](split-io-uring-writes.md)
- [Descriptors and mappings of an evicted instance](evicted-descriptors.md)
- [A split AIO write applies whole, or is refused](split-aio-writes.md)
- [What became of the 46 known issues of 0.2.0](known-issues-of-0.2.0.md)

## Mapped files and kernel caches

- [Mapped pages in a hidden inode](hidden-inode.md)
- [Shared writable mappings](shared-mappings.md)
- [Direct reads into a shared mapping](pinned-pages.md)
- [When a mount may touch its callers](caller-access.md)
- [Stale pages and sizes of open files](kernel-file-cache.md)
- [Stale entries, times and groups on a mount](kernel-timeouts.md)
- [The kernel's directory cache](directory-cache.md)
- [Which limits of mappings and cached sizes are inherent](limits-of-mappings.md)
- [Timeouts for directories](directory-timeouts.md)

## The mount's speed

- [Client cache coherence](client-cache.md)
- [The size and the memory of a client's data cache](data-cache.md)
- [Hot reference files and shared software](hot-files.md)
- [The speed of mounts](mount-speed.md)
- [Why eight mounts stop near 4,000 files/s](mount-output.md)
- [A mount on several cores](mount-threads.md)
- [Fairness and overload on one mount](mount-fairness.md)
- [The kernel's lock on a shared directory](directory-lock.md)
- [Answering repeated requests without their handlers](reply-table.md)
- [FUSE over io_uring](fuse-over-io-uring.md)
- [The cost of a path walk, and the event loop on its caller's core](caller-colocation.md)
- [Speed on one machine after 0.3.0](speed-after-0.3.0.md)

## The change feed

- [Retaining the feed without holding the journal](feed-archive.md)
- [Paths and close reasons in the feed](feed-paths.md)
- [The feed's live lag, and the cost of lagging consumers](feed-speed.md)
- [Two processes with one consumer name](feed-consumer-ownership.md)
- [A reader did not hold a shard before its first acknowledgement there](feed-reader-leases.md)
- [The reference indexer](reference-indexer.md)

## Security

- [Authenticating etcd, and checking the trust model](security-model.md)
- [A key per host, and subdirectory mounts](keys-per-host.md)
- [Altered RPC traffic was accepted](signed-frames.md)
- [Encryption in transit](encryption-in-transit.md)
- [POSIX ACLs and user namespaces](posix-acls.md)

## Libraries and tools

- [The Python binding](python-binding.md)
- [Copying and removing trees](tree-commands.md)
- [Health, `top` and the pace of a rolling restart](operator-status.md)
- [Load by client and user](client-load.md)

## Tests and reviews

- [The simulated runtime](simulated-runtime.md)
- [Whole-cluster simulation](cluster-simulation.md)
- [Races that the cluster simulation reached by chance](directed-simulation-scenarios.md)
- [The black-box promise checker](promise-checker.md)
- [The independent audit](audit.md)
- [The audit of 0.3.0](audit-of-0.3.0.md)
- [Sanitizers and suites of 0.3.0](sanitizers-and-suites-of-0.3.0.md)
- [Design review](design-review.md)
- [Review of the server protocols](protocol-review.md)
- [Review of the mount's protocols](mount-review.md)
- [Trying the release as an operator](release-trial.md)
- [A search for crashes, hangs and leaks behind unexplained failures](unexplained-failures.md)
