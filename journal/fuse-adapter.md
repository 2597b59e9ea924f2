# The FUSE adapter

## Requests per file

A thread wake-up costs as much as a loopback hop, so `/dev/fuse` is read without blocking on the client's
event loop, and every request is a coroutine. The mount's metrics for 1,000 files (create, write 16 KiB, close,
rename; one thread, real cluster, load average 15):

| Request | Count | Seconds in the daemon |
| --- | --- | --- |
| create, write, rename | 1,000 each | 1.29, 1.23, 1.66 |
| lookup | 3,057 | 0.088 |
| getattr, flush, release | 1,019, 1,000, 1,000 | 0.025, 0.023, 0.025 |

That is nine requests, of which only the three durable ones leave the machine. `fsync` has no handler, so
the kernel stops sending it. Flush stays, because it is the only notice that a process's range locks end.

## Interrupts

The kernel sends an interrupt for any signal, and only for the first. Answering it with `EINTR` would make
a program with a signal handler repeat an append or a rename that may still take effect. So only a lock
wait is interruptible; any other request polls `/proc` after an interrupt and ends early only if its
caller is about to die. The first version looked for a pending SIGKILL, to which the kernel converts
fatal signals. That was wrong: after SIGUSR1 and then SIGTERM, the caller stayed blocked for the remaining
3.4 s of its request, because the conversion is skipped while another signal is pending. The check now
evaluates the pending, blocked, ignored and caught sets.

## Directories that another client moved

The differential test failed for 2 of 24 seeds: `rename` returned `ESTALE`. The kernel keeps one entry
per directory, also after it expires. A lookup that finds the directory under another parent normally moves that
entry, but this needs the mount's rename lock, which a cross-directory rename already holds. A job directory
that moves between stages on different clients hits exactly this. Options:

- A new generation number makes the kernel fail all further use of the old inode, working directories
  included. Not built.
- First built: keep one node id, invalidate the old entry before answering the lookup, and return `ESTALE`
  to restart a rename whose two lookups found one directory. A lookup does not say which call it serves, so
  that needed `/proc/TID/syscall`, and without ptrace access two renames to one name could both succeed. An
  entry in use could not be removed, so its directory could not be moved. The kernel restarts a call only
  once, so one move in about 85,000 calls under faults still returned `ESTALE`.
- Chosen: a new node id for each location at which the kernel finds the directory (`fuse/directory_nodes.h`).
  The kernel then never moves an entry in a lookup, which removes all three faults, the `/proc` read and a
  wait of up to 200 ms. The price: a process inside the directory keeps its old entry, so its `getcwd` is
  not corrected by a later lookup of the new path. It was wrong until such a lookup anyway. A test with
  six threads that move and open one directory on two mounts failed in 3 of 3 runs before, and in none after.
- Considered: reuse the node id if the parent is the same, where the kernel's move cannot fail. The adapter
  cannot tell a revalidation from a lookup, so it would not know whether the move happened, and a concurrent
  rename could again be answered by the kernel alone.

After `rmdir` or a rename, the kernel marks the directory that it had at the target name as deleted. If another
client had just moved that one away, its users on this mount saw it empty: once in 39,000 calls of a concentrated
race. These requests now name the expected inode, and a mismatch restarts the call. The second attempt is
unconditional, because there is no third. Its lookup gets a node that no other process uses, so a second move
harms nobody.

## A mount's own changes

Another client could see a directory renamed, removed or changed, and a thread of the changing mount then still saw
the old state: the kernel keeps its lease until the reply. The soak found it once in 700,000 calls.

- Expiring the entry first deadlocks, because the notification needs the parent's lock, which the caller holds.
- Waiting for the lease's timeout would add 275 ms to most calls, since their own lookup takes a lease.
- Restarting each call with `ESTALE`, to repeat its lookups without a lease, would use up the only restart.
- Chosen: invalidate the parent's attributes, which takes no lock, and hold the resulting requests until the
  kernel has applied the change (`directory-cache.md` extends this to every change).

## Inodes deleted between two requests

`stat` is a lookup and a getattr. If another client replaces the file in between, `ESTALE` would be
retried only once. The adapter answers with the attributes that it last reported and a link count of 0,
from a bounded table. That also serves `fstat` of a removed directory or FIFO.

If the call is an `open`, the kernel restarts it once after `ESTALE`, and a second replacement made that fail
too: a test with one replacing and four opening threads saw it within 300 renames. For 2 s after an `ESTALE`,
each lookup of that thread now keeps its file open, so the second attempt cannot lose it.

## Mappings

`keep_cache` is never set, a deviation from the design: with `direct_io` it could only help mappings, at the
price of a content version for every inode that the kernel knows. Files that were read into the page cache are
polled once a second while they are open, and invalidated on a worker thread when they change. Under a read
grant the poll sends nothing. `shared-mappings.md` covers the pages that a store can change.
