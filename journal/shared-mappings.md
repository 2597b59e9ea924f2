# Shared writable mappings

## Problem

The kernel writes a mapped page back as a whole, and release 0.1.0 let it keep such pages without any
grant. No node failed in these cases, and no call returned an error:

| Case on 0.1.0 | Result |
| --- | --- |
| SQLite in WAL mode, four processes on two mounts | 62 of 120 committed rows |
| A counter that two mounts increment alternately, 20 times | 10 |
| `fsync` beside another client's `ftruncate` to 0 | The old size returned |
| A store on a full pool, then `munmap` and `exit` | Exit code 0 and a file of zeros |
| A store over bytes that a running `write` had already shown | Dropped |

Linux 6.12's `fs/fuse/file.c` shows what a daemon can use. `fuse_file_mmap` and `fuse_page_mkwrite`
send no request, so a mapping and a store are invisible. The daemon sees only page reads, whose
failure is `SIGBUS`, and writebacks. It can drop pages, which writes the dirty ones back.

## Options

- Not built: keep a copy of each page and write back the difference. It doubles the memory, and
  SQLite's index needs loads to be coherent too.
- Not built: a lock, with `SIGBUS` for the second client. It loses nothing, but kills correct programs.
- Not built: refuse shared mappings. FUSE then refuses read-only ones too, and linkers need them.
- Chosen: pages that a store could change exist only under an exclusive stream, whose end first writes
  them back and drops them. Streams are already revoked by every foreign access, journaled, fenced and
  recovered, so the shard needed two request flags and no new state. The size is exact under the stream,
  which makes the clamping of a writeback atomic. The price: a mount cannot tell loads from stores,
  so clients that only read through `O_RDWR` descriptors also take turns.

A `write` or a hole punch uses the same eviction for its own pages (`fuse/page_gate.h`). That replaced
the omission of a write's range from concurrent writebacks.

## Evicting without a deadlock

A page is locked while its read waits, and an invalidation waits for each lock in its range. Holding
reads during a whole-file invalidation therefore deadlocks. Answering them never ends beside a thread
that faults continuously, and failing them gives `SIGBUS`. The gate records which pages it delivered,
and invalidates only those. The kernel may have reclaimed one and be reading it again, so after a
delay that doubles from 0.5 ms the gate answers such reads, and evicts their pages in another pass.
The delay affects only progress. So does the time for which a contended grant is kept: 5 ms, and after
the last page read twice the duration of the previous release, which grows with the machine's load.

`fuse_launder_folio` writes one page and waits for it. At an estimated 1 ms each, 50 MiB of dirty pages
would outlast the 12 s of a revocation, so a `stat` could evict a client. After 50 ms the mount
calls `syncfs` on itself. Another client's `stat` after 256 MiB of stores then took 0.44 s.
`sync_file_range` on the mount's own descriptor has since replaced `syncfs` (`pinned-pages.md`).

Linux 6.12 writes back a temporary copy, and an invalidation does not wait for a writeback that is
already in progress. An empty `FUSE_NOTIFY_RETRIEVE` queues a request behind it, which serves as a barrier.
The kernel also defers writebacks while an `fsync` or `close` waits for earlier ones. The guess that this
window was negligible was wrong: under QEMU, four processes with `msync` hit it in the first run, and the
late writeback failed with `SIGBUS`. Those calls hold the inode lock, which an entry invalidation with the
file as its parent also takes, so a release now waits for one. The holder may instead be blocked on a held
page, so that wait ends after 500 ms. A later writeback fails rather than overwrite another client's data.

## Full pools

Failing the fault covers only pages that are loaded after the pool filled. For earlier ones:

- Not built: wait for space. The grant would block every other client's access to the file, also `rm`.
- Not enough: fail the writeback and send `SIGBUS`. A process that is exiting keeps its exit code.
  This remains as the last resort.
- Failed: write with the space class of namespace growth. Storage nodes refuse the servers' classes to
  clients, and exhausting that one would stop creates.
- Chosen: a class of its own, with half of that reserve, so that file data loses no capacity. The shard
  revokes a page stream that asks for segments on a full pool.

## Reads into a mapping

The first version made an older loss much more frequent. A direct read pins its buffer, and an
invalidation removes a pinned page from its file. Reading 8,192 pages into a mapping beside a `stat`
every 10 ms lost this many:

| `stat` on | 0.1.0 | Page grants alone |
| --- | --- | --- |
| The same mount | 12 | 32 |
| Another mount | 0 | 625 |

`EINTR` for such reads would fail programs after each harmless background writeback. Instead, if any
writeback arrived since the thread's last read, the mount copies the data to the buffer's current pages
with `process_vm_writev` (`fuse/read_buffer.h`). The test of this case then loses none. It cannot help
without ptrace access, or when another file system serves the read; `pinned-pages.md` covers those.

## Cost

Seconds on one mount, in three alternating runs with the cluster in memory. The machine had a load
average of 100 on 32 cores and the new build had other changes too, so only large differences would show.

| Workload | 0.1.0 | Page grants |
| --- | --- | --- |
| Store 128 MiB and unmap | 0.71, 0.98, 2.00 | 1.82, 0.80, 2.27 |
| 300 SQLite transactions in WAL mode | 2.46, 2.79, 3.23 | 2.44, 2.50, 3.35 |
| Write and read 1,000 files of 4 KiB | 3.72, 3.95, 5.72 | 3.37, 3.93, 4.31 |

A file without page reads causes no additional request or notification.

Two cases are slow, each measured once on that machine. Eight processes on two mounts that mix stores, writes,
appends and `sendfile` on the same pages waited up to 2.9 s for one step; before the wait for the inode lock
and the longer grants, it was 0.7 s. Reading 32 MiB into a mapping, with an `msync` per MiB and a concurrent `stat`,
took 2.2 s (same mount) and 4.9 s (another mount), against 0.6 and 0.5 s on 0.1.0.
