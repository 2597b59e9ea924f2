# The simulated runtime

## Problem

Production protocol code must run from a seed, with crashes at any point, and fast enough for 10,000
whole-cluster runs. These choices were made by reasoning; the alternatives were not built.

## Decisions

- **Every wait is a timer of the waiting process.** A global queue of packet and disk callbacks would
  need a check in each callback for a paused, crashed or cancelled receiver. Instead a packet carries
  its arrival time, the receiver arms one of its own timers, and the global queue holds only process
  wake-ups. A pause skips wake-ups, and a crash destroys coroutine frames, which unlinks their timers.
  The simulator thereby also runs the production `RunUntilIdle`.
- **A crash at a trace point takes effect at once.** The frames cannot be destroyed while they are on the
  stack, but letting the event finish would send the very message that the crash should precede. The
  process is marked as stopped, and its later disk and network operations never complete.
- **A partition delays bytes and loses none**, as with TCP. Bytes of a closed connection still arrive after
  healing, which produces the late duplicate requests that fencing has to reject.
- **A sync covers the content at its start**, and power loss tears at 512-byte sectors. The first contract
  said 4 KiB blocks, which disks with 512-byte sectors do not guarantee.
- **The key-value store is a miniature log-structured store in simulated files**, not RocksDB on an
  in-memory environment, whose background threads are not deterministic. Random flushes give the
  required prefix of batches after a crash, and snapshots, corruption and checkpoint copies need no
  code of their own.

`runtime_contract_test.cc` runs the same tests on the simulator and on the operating system, so that the
two do not diverge.
