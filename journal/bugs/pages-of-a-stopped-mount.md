# Cached pages outlasted the lease

## Problem

A kernel serves cached pages without a request, and FUSE gives them no timeout. After the eviction of a stopped or cut-off mount, its mappings and `sendfile` still
returned bytes that another client had replaced.

## Options

- **Abort the connection.** In a prototype, mapped pages could still be loaded and stored afterwards.
- **A thread that drops the pages.** `SIGSTOP` stops it too.
- **Chosen:** a running mount drops a file's pages through its gates when the lease of that file's shard ends. It also publishes that time in shared memory. If it
  has not moved the time 200 ms after it, the watchdog drops the pages. A shard evicts 2 s after the end of the lease.

## The watchdog must not block

A notification blocks at the first page that is dirty or being read, and a stopped mount answers neither. The watchdog must stay able to abort the connections, so each drop runs
in a process of its own.

Any thread that faults after the stop locks a page, so a single notification would usually leave the later pages. A drop that has not ended after 10 ms is therefore
repeated for each half of its range, at most 32 times for an inode.

## A mount that has ended

The first version missed this case. In a random test, SQLite in WAL mode answered 5 queries with old rows in the 51 s after its mount was killed: a failed unlock leaves its read lock
recorded, so the next query uses only the cached WAL index. `numpy.memmap` showed replaced bytes after `SIGTERM` too, because a stop dropped only writable pages.

A notification needs the device, and a dead process has none to copy with `pidfd_getfd`, as the watchdog first did. So it now inherits both devices. At any end of the mount, it
drops the pages of every entry, and only then closes them or aborts. A drop waits for reads and writebacks, so meanwhile it fails each request with `ENOTCONN`.
`FUSE_NOTIFY_RESEND` returns the requests that the mount had read and not answered.

A mount that stops normally asks for that before it closes its own devices, because its blocked threads end only with the connection. The abort must follow the unmount: libfuse
does not unmount an aborted connection.

## What remains

- Pages with unwritten stores stay, and so can clean ones after them once the 32 splits are used. Their processes get `SIGBUS` when the mount runs again.
- The cached size stays, because only a reply can lower it again after a raise.
- A frozen cgroup stops the watchdog too, and a `SIGKILL` for the cgroup ends it before its drop.

## Cost

In an outage of a shard that outlasts the lease, programs that run from the mount now wait for their pages, as reads already did.
After the end of the mount they get `SIGBUS` at once, as after an eviction, instead of at their first page that is not cached.

## Tests

`CutOffMountDropsItsPagesBeforeAnotherClientsChangeReturns`, `test_stopped_mount_serves_no_page_after_its_eviction` and `test_mount_ended_pages.py`.
