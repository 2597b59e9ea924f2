# The comparison with CephFS and MooseFS

This was `docs/performance.md` up to release 0.2.0; only its links have changed. [That page](../docs/performance.md) has the current figures.

Through 8 mounts, the [main job](../docs/benchmark.md) saturates at **2,800 to 4,200 verified durable files/s**, where CephFS
reaches 280 to 470 in the same runs and 505 without steal time. The target of 7,000 at a p99 under 50 ms is missed, and
no gain over 0.1.0 is established for this job. [guarantees.md](../docs/guarantees.md) has the stalls after failures.

Mounts have since become [slower](cost-of-correctness.md). The figures are of commit `4dac444` unless a section names another. 0.1.0 is commit `5e7367d`.
**The host was overloaded during these runs: [steal time](#method) reached 29%**, and was higher for CephFS and 0.1.0
than for `4dac444`. That inflates the ratios of the main job and of private directories, and those to 0.1.0.

![Ratios to the peers](comparison-with-peers.svg)

## Against CephFS and MooseFS

Three alternating runs through mounts, in order. A ratio compares medians.

| Case | EpochFS | Peer | Peer's runs | Ratio | Target | Share of the [disk's limit](#method) |
| --- | --- | --- | --- | --- | --- | --- |
| Main job, saturated, files/s | 4,171; 2,795; 3,814 | CephFS | 439; 281; 470 | 8.7x | 12x, missed | 65% |
| 16 KiB files, private directories, files/s | 18,279; 16,938; 17,087 | CephFS | 3,102; 2,425; 3,261 | 5.5x | 6.6x (80% of the disk), missed | 67% |
| 16 KiB files, one shared directory, files/s | 3,487; 3,276; 2,995 | MooseFS | 2,236; 2,842; 2,709 | 1.2x | 2x, missed | 13% |
| Durable 4 KiB appends, one writer, per s | 2,812; 2,854; 2,235 | MooseFS | 492; 579; 586 | 4.9x | 4x | 41% |
| 16 KiB files read by another client, files/s | 52,314; 52,102; 54,882 | MooseFS | 18,909; 25,628; 24,553 | 2.1x | 2x | |
| 8 streams, write, MiB/s | 567; 496; 460 | CephFS | 302; 446; 447 | 1.1x | 1x | Over 100% |
| 8 streams, read, MiB/s | 3,371; 3,568; 3,090 | CephFS | 1,183; 1,331; 1,738 | 2.5x | 1x | |

- On another machine, with a steal time of at most 0.3%, CephFS reached 505 and 3,637 files/s in the first two cases
  (one run of 10 s each). Against those, the ratios are 7.6 and 4.7.
- The kernel locks a directory for each create and rename, so in the shared directory a mount waits for two durable
  commits per file. MooseFS syncs neither before it replies.

| Main job: create to close | p50, ms | p99, ms | Worst 10 s: p99, ms | Worst 10 s: files/s | Longest stall, s | CPU per file, ms | Steal, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Saturated | 9.8; 15; 11 | 94; 113; 95 | 140; 138; 111 | 3,453; 2,572; 3,650 | 2.3; 2.6; 2.1 | 3.8; 5.2; 4.3 | 1.3; 21; 3.1 |
| 0.1.0, saturated | 11; 19; 9.4 | 137; 128; 62 | 254; 148; 73 | 2,186; 1,834; 3,563 | 8.7; 5.9; 2.6 | 3.5; 4.5; 3.2 | 2.9; 23; 0.2 |
| CephFS, saturated | 20; 35; 17 | 864; 1,091; 847 | 1,023; 1,317; 931 | 279; 229; 425 | 25; 30; 26 | 34; 39; 33 | 7.5; 29; 5.0 |
| 1,500 files/s | 2.5 | 15 | 81 | 1,499 | 0.8 | 10.5 | 0.0 |
| 2,000 files/s | 10 | 192 | 839 | 1,902 | 6.4 | 7.5 | 15 |
| 1,250 files/s | 3.5 | 587 | 1,351 | 757 | 3.0 | 10.4 | 0.8 |

**The highest rate with a p99 under 50 ms is not established:** only one of the three runs at a fixed rate met that limit.
In the run at 1,250 files/s, the disk's write rate fell to a third for 5 s. Whether the disk or EpochFS stalled is unknown.

CPU time is that of servers and mounts, polling included. A stall includes the verification of a whole task; the longest
create to close at saturation was 0.3 to 0.5 s. The targets at saturation, 1.5 ms and 0.5 s, are both missed.

## Against 0.1.0

These runs alternated with those above. The ratio of the best runs depends less on steal time than that of the medians.

| Case | 0.1.0 | Now, median | Ratio of medians | Ratio of best runs |
| --- | --- | --- | --- | --- |
| Main job, saturated, files/s | 3,042; 2,088; 4,048 | 3,814 | 1.25 | 1.03 |
| 16 KiB files, private directories, files/s | 13,556; 9,314; 15,206 | 17,087 | 1.26 | 1.20 |
| 16 KiB files, one shared directory, files/s | 2,595; 1,710; 3,050 | 3,276 | 1.26 | 1.14 |
| Durable 4 KiB appends, per s | 2,130; 1,947; 2,511 | 2,812 | 1.32 | 1.14 |
| 16 KiB files read by another client, files/s | 40,876; 39,966; 50,456 | 52,314 | 1.28 | 1.09 |
| 8 streams, write, MiB/s | 364; 440; 466 | 496 | 1.13 | 1.22 |
| 8 streams, read, MiB/s | 3,364; 3,303; 3,629 | 3,371 | 1.00 | 0.98 |

## Cases without a peer

Three alternating runs of `242ef93`, which has the same `src` as `4dac444`, on another machine. The main job ran for only
10 s, and the reads for 3 s. Steal time in the main job was at most 0.7%, except 2.6% in the third tmpfs run of `242ef93`.

| Case | Now | 0.1.0 | Target |
| --- | --- | --- | --- |
| Main job on tmpfs, saturated, files/s | 5,711; 5,158; 5,080 | 5,233; 5,498; 5,427 | 12,000, missed |
| Its p99, ms | 70; 171; 90 | 51; 39; 45 | |
| Its CPU per file, ms | 3.9; 4.3; 4.3 | 3.2; 3.0; 2.9 | |
| CPU per file at 556 files/s, 24 nodes and 32 mounts, ms | 7.5; 7.8; 9.1 | 21; 23; 23 | 5, missed |
| Its p99, ms | 9.8; 11; 11 | 7.6; 9.2; 9.6 | |
| Cached 4 KiB random reads, 6 processes on one mount, per s | 123,259; 113,670; 106,935 | 77,588; 79,779; 72,813 | 250,000, missed |

## Cases measured on earlier commits

| Case | Commit | Result | Target |
| --- | --- | --- | --- |
| Main job on tmpfs with a quota and default ACLs, mean of 12 alternating runs of 10 s | `f1a5a82` | 4,901 against 5,086 files/s: a loss of 3.6%, with a 95% confidence interval of 0 to 7% | 3%, not shown |
| Snakemake pipeline of `bench/tools`, s | `66d4ad7` | 10.7; 9.9; 11.2. CephFS: 10.1; 9.4; 10.1. Local disk: 8.0; 7.9; 7.8 | Faster than CephFS, missed |
| Library creates in one directory on tmpfs, 8 shards against 1, one run | `5191612` | 107,877 against 36,370 per s: 3.0 times | 2.5 times |

## Beside background work

`scripts/scale.sh tail-latency DIRECTORY` runs the main job at 1,112 files/s through 8 library clients, on a new
cluster for each row, and measures create to close for 6 s. These three runs are of 0.1.0 (`5e7367d`), and were not
repeated:

| During those 6 s | p50, ms | p99, ms | p99.9, ms |
| --- | --- | --- | --- |
| No background work | 3.9; 3.9; 3.1 | 24; 17; 14 | 43; 24; 20 |
| A checkpoint of each of the 4 shards | 2.9; 2.8; 2.5 | 16; 14; 11 | 44; 47; 32 |
| Compaction of containers copies 1.2 GiB | 4.7; 4.8; 5.0 | 25; 25; 27 | 36; 36; 39 |
| The drain of a node copies 0.4 GiB | 4.9; 3.9; 3.7 | 24; 21; 18 | 35; 29; 27 |
| 8 streams of 1 MiB writes | 8.7; 7.4; 8.1 | 39; 34; 36 | 48; 47; 45 |

The streams [yield the disk](../docs/storage.md#data-directory) to the small files, and write 225 to 238 MiB/s meanwhile.
The checkpoints are those of small shards, and their row is measured 15 s later, when more containers are recycled.

## Single-threaded operations

These three runs are of 0.1.0 (`5e7367d`), and were not repeated.
They used two mounts on Linux 6.18, and give microseconds per file or call. Each mutation waits for its own durable
commit of about 0.55 ms: `tar x` as root makes 5.8 per file, `cp -a` 4.2, and a rename between shards up to three.
[Unmodified tools](#unmodified-tools) has the times of whole tools.

| Operation | 100 items | 1,000 items |
| --- | --- | --- |
| `tar x`, 8 KiB files | 4,268; 4,008; 3,854 | 3,491; 3,425; 3,417 |
| `cp -a` | 3,428; 3,835; 3,037 | 2,982; 2,925; 3,252 |
| `find -size`, on another mount | 73; 94; 95 | 49; 59; 55 |
| `ls -l`, hard links to another shard | 247; 189; 153 | 228; 237; 325 |
| `rm -r` | 682; 837; 689 | 578; 601; 559 |
| `rm -r` of a tree that another mount has cached | 872; 865; 684 | 614; 677; 724 |
| `stat` of a directory on another mount, then `rmdir`; a hundredth as many | 2,295; 2,137; 2,009 | 1,066; 970; 2,119 |
| Rename between shards | 2,022; 2,215; 1,918 | 1,651; 1,705; 2,211 |
| Link within a shard | 685; 751; 711 | 620; 631; 716 |
| Sequential write of 4 KiB | 455; 471; 448 | 449; 446; 581 |
| Sequential write of 128 KiB | 774; 878; 884 | 871; 892; 1,009 |
| Sequential write of 1 MiB; an eighth as many | 5,208; 4,988; 5,183 | 3,795; 3,574; 5,360 |
| Random read of 4 KiB | 133; 161; 166 | 139; 135; 166 |
| 1 MiB of one file, read by both mounts at once | 1,036; 1,299; 1,769 | 1,070; 754; 1,182 |

The kernel [splits](../docs/posix.md) each of these 1 MiB writes in two, because the buffer is not page-aligned. `dd bs=1M`
writes 303; 347; 264 MiB/s. The disk alone allows 594; 505; 506 MiB/s for three synced copies in new files.
`epochfs feed read` printed 200 records in 45 ms, and 183,655 in 379 ms (one run).

## Unmodified tools

Seconds of three alternating runs of `bench/tools/compare.sh`, as recorded in `9dd93e26`, before 0.2.0. EpochFS's outputs all equalled those on the local disk.

| Workload | Local disk | EpochFS | CephFS |
| --- | --- | --- | --- |
| Snakemake with bwa, samtools and bcftools, 4 samples | 8.9, 8.3, 7.8 | 11.8, 11.0, 10.2 | 9.3, 9.3, 9.3 |
| git: add 783 files, move them, check out, `gc`, `fsck` | 1.4, 1.5, 1.4 | 12.9, 12.3, 11.2 | 54.8, 42.5, 45.5 |
| tar: extract those files, and archive them again | 0.08, 0.08, 0.08 | 4.7, 3.6, 3.6 | 6.6, 7.1, 7.2 |
| rsync: copy them, and snapshot them with `--link-dest` | 0.34, 0.32, 0.32 | 8.1, 6.5, 7.0 | 10.5, 13.6, 16.3 |
| `make -j8` of GoogleTest | 5.4, 4.6, 4.5 | 8.1, 7.6, 7.7 | 7.4, 6.9, 8.1 |
| SQLite, rollback journal: 200 transactions by each client | 0.81, 0.54, 0.45 | 7.5, 7.0, 7.2 | 15.0, 16.2, 14.8; half of the rows were missing |

The machine was a virtual machine with 32 AMD EPYC cores and one disk, which held all servers. EpochFS had
its defaults and `--storage-quota 8GiB`. CephFS 16.2 had 6 OSDs, 4 active metadata servers, `ceph-fuse`,
`mds_tick_interval = 0.01` and `client_dirsize_rbytes = false`, and was not tuned for
SQLite. Only EpochFS makes every call durable before it returns, so a sequential tool pays a replicated
sync for each create, write and attribute change. The Snakemake pipeline makes 6,500 writes.

## Method

A 32-vCPU AMD EPYC virtual machine with Linux 6.18 and one virtio disk (ext4) ran all servers and clients of one system
at a time. Each system had 6 storage daemons, 3 replicas and 8 FUSE mounts, each mount in its own process session.
The load generator of 0.1.0 was built with `9c01800`, so that it reuses its read buffer for every system.

| System | Settings |
| --- | --- |
| EpochFS | 4 metadata servers, `--storage-quota 8GiB`, otherwise the defaults |
| CephFS 16.2 | 4 active MDS with the parent directories pinned round-robin, `mds_tick_interval` 0.01, BlueStore with SSD settings, no authentication or debug logs |
| MooseFS 3.0 | One master, goal 3, `HDD_FSYNC_BEFORE_CLOSE=1` |

These commands run the same cases:

```sh
scripts/scale.sh one-machine DIRECTORY main,main@1500 small-reads,shared-directory,appends,streams
scripts/scale.sh one-machine DIRECTORY main@556 --seconds 10 --mount-count 32 --cluster-options="--storage-nodes 24"
scripts/scale.sh one-machine /dev/shm main --seconds 10
scripts/scale.sh one-machine /dev/shm main --seconds 10 --setup-command \
  'epochfs quota set / --bytes 1TiB --files 100000000 && setfacl -m d:g:1234:rx,d:u:1235:rwx .'
scripts/scale.sh one-machine /dev/shm creates --mount-count 0 --cluster-options="--metadata-servers 8" \
  --bench-options="--clients 32 --concurrency 2048"
scripts/scale.sh one-machine none main --bench-options="--mounts $MOUNTS --fsync --directory pinned"   # A peer
build/release/bin/mount_benchmark random-reads MOUNT/blocks --processes 6 --seconds 3
bench/time_operations.py "$MOUNTS" --counts 100 1000
bench/plot_performance.py                                   # Needs python3-matplotlib
```

Every system ran the main job for 60 s after 12 s of warm-up, and wrote for 10 s in each other case. Reading those files
once took 1 to 4 s. EpochFS had a new cluster for the saturated main job, which the fixed rate then reused, and another for
private directories, the shared directory, appends and streams, in that order. CephFS's block files were written in advance.

| Steal time, % | Now | 0.1.0 | Peer |
| --- | --- | --- | --- |
| Private directories and their reads | 0.0; 1.1; 0.2 | 1.8; 14; 0.1 | CephFS 8.3; 26; 4.7. MooseFS 0.9; 0.2; 0.3 |
| Shared directory | 0.0; 0.0; 0.1 | 0.3; 3.9; 0.0 | 1.0; 0.1; 0.1 |
| Appends | 0.0 | 0.0 | 0.0 |
| Streams | 0.0 | 0.0; 0.1; 0.0 | 0.4; 4.4; 0.2 |

The disk's limit is the median of three `fio` runs, one after each round, with
`--rw=write --direct=1 --sync=dsync --refill_buffers --time_based` and these options:

| `fio` | Runs | Limit of |
| --- | --- | --- |
| `--bs=256k --numjobs=6 --size=2000m --fallocate=none --runtime=10`, MiB/s | 1,198; 1,274; 1,078 | Main job, at 208 KiB per file: 5,900 files/s. 16 KiB files: 25,600 files/s. Streams: 400 MiB/s |
| `--bs=4k --size=64m --overwrite=1 --runtime=2`, per s | 6,847; 7,129; 6,515 | Appends |

The first figure is for new files. Overwrites can be faster, so it is not a strict bound. Other machines of the same type
sustained only 500 to 750 MiB/s, which limited the main job to about 3,000 files/s.

`journal/one-machine-comparison.md` has the runs of earlier commits. `journal/mount-output.md`, `journal/polling.md`,
`journal/mount-threads.md`, `journal/client-cpu.md` and `journal/shard-cost.md` have the profiles and what each change gained.
