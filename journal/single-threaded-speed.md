# The speed of one sequential caller

## Problem

`bench/time_operations.py` showed five gaps: `tar x` and `cp -a` at 4 ms per file although a commit takes 0.5 ms, a
rename between shards at 2.8 ms, one stream of 1 MiB writes at 225 MiB/s, 275 ms for a change of a directory that
another mount had used, and Snakemake and `make` behind CephFS. The profiles below are the mounts' request counts
and latencies.

## Result

Microseconds per item for 1,000 items, alternating on a quiet 32-vCPU virtual machine with Linux 6.18. The new version
includes the polling of `commit-latency.md`, which also doubled the CPU time of a whole run, so the rows that only wait
for commits owe their gain to it. The first old run wrote to blocks that the host had yet to allocate.

| Operation | `746a7a4` | `bfd5e0f` | Limit |
| --- | --- | --- | --- |
| `tar x` | 5,324; 3,958; 3,886 | 3,491; 3,425; 3,417 | 5.8 commits: 3,200 |
| `cp -a` | 4,946; 3,870; 4,066 | 2,982; 2,925; 3,252 | 4.2 commits: 2,300 |
| Rename between shards | 2,491; 2,507; 2,831 | 1,651; 1,705; 2,211 | 2 commits: 1,100 |
| `stat` elsewhere, `rmdir` | 278,193; 277,543; 278,167 | 1,066; 970; 2,119 | 1 commit: 550 |
| 1 MiB write | 10,667; 4,051; 4,196 | 3,795; 3,574; 5,360 | Disk 1,700 to 2,000, and a commit for the remainder |
| `dd bs=1M`, MiB/s | 102; 272; 244 | 303; 347; 264 | 594; 505; 506 |

With 100 items, `tar x` went from 4,318; 4,307; 4,107 to 4,268; 4,008; 3,854, and the 1 MiB write from 14,092; 4,594;
4,741 to 5,208; 4,988; 5,183. So the stream has not improved beyond the noise.

## Directory leases

The fallback below was wrong for delayed threads; `directory-cache.md` has the design that replaced it.

A revocation waited for the kernel's 250 ms timeout, because a notification can block on the parent's lock and can
overtake the reply that carries the lease.

- Not built: a timeout of 10 to 25 ms. It still waits 35 ms, and under load nearly every call of the main job would
  look up its whole path again.
- Not built: notify once the last lease is 25 ms old. A thread that is delayed for longer would store its lease after the
  notification, and see the old name for 250 ms.
- Chosen: notify from a worker thread once `/proc/TID/status` has shown each recipient of a lease asleep or gone. The
  timeout remains the fallback, so a blocked notification costs only time. `/proc/TID/stat` takes `exec_update_lock`,
  which an `execve` holds while it waits for a flush request.

Medians of 10 on tmpfs, in ms: `chmod` 276 to 1.9, rename 277 to 1.6, move to another shard 280 to 4.6, `rmdir` 257 to
2.2. The move had also waited for the mover's own lease, and now gets a grant on the new name with one lookup. With three
threads resolving the same paths in a loop, a round of five changes took 0.65 s, so the fallback is common then.

## Operations on two shards

Each took four journal batches: prepare, decision, finish, and the deletion of the decision. No client waits for the last
two, so they now wait up to 5 ms for another transaction's batch, and a fetch no longer waits for the last change of the
parent's entries. In the simulator, 50 renames take at most 110 batches instead of 198.

The expected gain in latency did not appear. Medians of 300 renames, three in each of three alternating runs:

| Deferred | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Finish and deletion | 1,769; 1,740; 1,696 | 1,672; 1,673; 1,589 | 1,711; 1,932; 2,016 |
| Deletion | 1,659; 1,860; 1,819 | 1,568; 1,614; 1,450 | 2,389; 1,782; 2,130 |
| Nothing | 1,770; 1,716; 1,779 | 1,671; 1,749; 1,843 | 1,568; 1,619; 1,686 |

An earlier comparison had the deferral 6 to 16% slower in all three runs. Linux 6.18 fetches both parents' attributes
before the next rename, and that waits for the finish. Linux 7.3 does not, but no quiet machine had it. The deferral
stays for the batches that it saves.

## One stream

- The kernel puts 256 pages in a request, so 1 MiB from an unaligned buffer is two durable writes. The mount now asks for
  257, which makes it one, but only if `fs.fuse.max_pages_limit` is raised. The figures above have the default.
- The storage nodes' new write scheduler took the 32-byte remainder for a competing small commit, and split the next
  record: 6,288; 5,729; 6,224 us against 3,900 before it. The remainder now stays in the bulk log.
- Not built: answer the first part before it is durable. The caller could get that count without the second part.

## What remains is the count of commits

The first guess was a hidden cost in `tar x`. There is none: per file it makes a create, 1.75 writes (its buffer is
10 KiB), and three attribute changes, and all other requests take 0.1 ms together. The compile makes 4,001 writes and
Snakemake 6,511, which CephFS buffers. Only weaker durability would remove those. In the end the compile took 8.6, 7.0
and 6.5 s against 7.1, 7.8 and 7.1 s on CephFS. Snakemake did not improve: 12.3, 11.2 and 12.2 s against 10.1, 10.3 and
10.0 s, and 10.8 and 11.4 s in two earlier runs of older code on another machine of the same type.

Not built: skip the `fchown` to the same owner, one of the 5.8. It must change the ctime and appear in the feed.

A trace shows that 6,249 of Snakemake's writes are the 8 KiB buffers of `bwa`'s standard output, although `st_blksize` is 1 MiB.
Writes are 87% of the time in the mount's requests, so only a faster durable append can shorten the pipeline.
