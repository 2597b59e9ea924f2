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
in a process of its own, which copies the device with `pidfd_getfd`. A device that the watchdog kept open would delay the end of the connection at an unmount.

Any thread that faults after the stop locks a page, so a single notification would usually leave the later pages. A drop that has not ended after 10 ms is therefore
repeated for each half of its range, at most 32 times for an inode.

## What remains

- Pages with unwritten stores stay, and so can clean ones after them once the 32 splits are used. Their processes get `SIGBUS` when the mount runs again.
- The cached size stays, because only a reply can lower it again after a raise.
- A frozen cgroup stops the watchdog too.

## Cost

In an outage of a shard that outlasts the lease, programs that run from the mount now wait for their pages, as reads already did.

## Tests

`CutOffMountDropsItsPagesBeforeAnotherClientsChangeReturns` and `test_stopped_mount_serves_no_page_after_its_eviction`.
