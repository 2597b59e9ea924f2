# The speed of mounts

## Problem

The baseline ran the main job at 1,248 files/s through 8 mounts in its first run, and at about 5,000 through
the library.
The mounts' metrics and a profile showed three costs.

| Cost | Evidence |
| --- | --- |
| Kernel requests | 37 per file, of which 16 lookups and 9.8 getattrs. Context switches and wake-ups were 41% of the CPU time of mounts and callers; no function of ours reached 2% |
| The kernel's lock on the shared output directory | A mount holds it through each create, rename and unlink, and through the lookups that precede them. Verification p99 was 2.7 s with that directory and 0.13 s without; the rates were 1,637 and 3,173 files/s, in single runs with 20% and 9% of the CPU time withheld by the host |
| Revocations | 1.6 per file, because the verifier still has its grants when the writer deletes |

The first guess was the quadratic listing of the shared directory. It was wrong: all `readdir` requests
together took 0.3 ms per file, against 36 ms for create, rename and unlink. An incremental listing was
therefore not built. The long verifications were waits for the kernel's lock.

## Roofline

- The main job writes 73 KB per file, three times. The disk bounds it by its write rate over 219 KB.
- A small file is nine kernel requests and three commits in sequence. A mount is one thread, and a mount
  with no back end already needs 31 to 34 us per file with four threads.
- In one directory a mount completes one file per two commits and two lookups, whatever the servers'
  throughput. That bounds the shared-directory case at 8 files per two commit latencies. The main job
  adds the unlink, for one file in ten: 80 files per three commit latencies.

## Changes

Commit `91137a9` has a switch for each (`EPOCHFS_VARIANT`). The rates are three alternating runs on a
32-vCPU virtual machine that also ran builds and tests (load average 10 to 80). They vary by a factor of two, so
only the request counts are exact, and only a difference that holds in all three runs means anything.

| Change | Exact effect | Case | With, files/s | Without |
| --- | --- | --- | --- | --- |
| A lookup does not wait for the commit of a sibling's change | Two of four commit waits per file in a busy directory | Shared directory | 2,077; 693; 1,560 | 780; 394; 1,200 |
| The kernel caches a file's attributes from the lookup to the end of the call | Getattrs per file of the main job: 9.8 to 4.05 | 16 KiB reads | 30,147; 38,700; 32,858 | 31,313; 24,032; 31,668 |
| A small directory is listed after several lookups | 5 lookups at the shard for 40 files | 16 KiB reads | 30,147; 38,700; 32,858 | 28,761; 25,665; 26,995 |
| The closing commit travels with the next mutation | One message and one journal batch less per file | Main job | 2,350; 1,282; 2,363 | 2,086; 1,090; 1,507 |
| The same | | Shared directory | 2,077; 693; 1,560 | 1,167; 1,069; 1,817 |
| A revoked `COMPLETE` grant takes its files' `READ` grants along | Revocations per file of the main job: 1.6 to 0.75 | Not timed alone | | |
| A setattr follows its commit without waiting | One of six commit waits per file of `tar x` | `tar x`; `cp -a`, ms per file, one run | 8.9; 7.8 | 8.2; 8.5 |

The attribute cache, the pipelined setattr, and the deferred close in the shared directory show no gain
above this noise. They stay for their exact effects. The deferred close costs something elsewhere: a feed
record of a write is up to 5 ms later if no mutation follows it.

## Caching files in the kernel

Timeouts on file entries, with a postponed revocation as for directories, would remove about 15 of the 37
requests. The kernel starts a timeout when the caller's thread runs, and nothing bounds that delay, so a
paused mount could return a stale file. It would also delay another client's write after every `stat`.
This was not built.

The chosen design needs no timing assumption: entries stay uncached, so every call by path reaches the
mount, which invalidates changed attributes before it replies. `fuse/file_attribute_cache.h` has the rules.

These requests remain. Each change of a directory makes the kernel fetch its attributes again for
`default_permissions` (3 per file), and `flush` is the only notice that range locks end (2 per file).

## Trade-offs

The main job, saturated, in the same runs:

| Design | Files/s | p99, ms | Server CPU per file, ms |
| --- | --- | --- | --- |
| **A new directory stays on its parent's shard unless that is overloaded; commits are deferred** | 2,350; 1,282; 2,363 | 87; 239; 92 | 1.88; 2.21; 1.60 |
| Always the parent's shard | 1,787; 1,117; 2,395 | 146; 283; 101 | 2.31; 2.19; 1.67 |
| Always round robin | 2,176; 1,251; 2,894 | 112; 222; 79 | 2.01; 2.13; 1.44 |
| Each write is committed at the shard | 2,211; 1,061; 1,726 | 127; 224; 162 | 2.01; 2.97; 2.19 |
| A second thread writes the replies of a busy mount (`3386255`) | 2,798; 942; 2,621 | 84; 294; 102 | 1.53; 2.65; 1.60 |

- **Placement** makes no clear difference with four shards, none of which is saturated. The policy stays,
  because at 32 shards the parent's shard would get 5.8 times the mean load (`directory-placement.md`).
- **Committing each write** was slower in all three runs, by 6 to 27%. It adds a commit to each of a file's
  2.3 writes. The variant also sends one query per create that a full design would avoid.
- **The reply thread** was to take the callers' wake-ups, a quarter of a mount's time, off its event loop.
  It won two runs and lost one, here and on 16 KiB reads (29,811; 26,757; 38,120), and was removed.

Keeping freed memory committed (`MIMALLOC_ALLOW_DECOMMIT=0`) was tried because page faults were 17% of a
mount's profile. Most of them were the data cache filling for the first time, and the rate did not improve.

## Result

With these changes and those of `server-speed.md`, alternating on an otherwise idle machine whose host withheld 0 to
8% of the CPU time, the saturated main job gave:

| Version | Files/s | p99, ms |
| --- | --- | --- |
| `baseline` | 2,749; 1,892; 1,733 | 123; 177; 191 |
| `1a25992` | 3,840; 1,776; 3,228 | 73; 135; 74 |
| CephFS | 564; 467; 542 | 621; 709; 587 |

The medians differ by 1.7 times, but the ranges overlap. The baseline's first figure, like CephFS's 320, came from a
run with much more time withheld.

The shared-directory case rose from 769 to about 1,760 files/s and misses its target of twice MooseFS. A mount takes
4.5 ms per file there: two commits that queue behind the other mounts' batch, two lookups at the shard, and seven
kernel requests. The lookups could be skipped only if the mount knew that a create or rename follows, which the
kernel does not tell it. Replying before the commit would give up durability.
