# The black-box promise checker

## Problem

The simulator runs the protocol code, but not the kernel, real sockets, etcd or the disks, and it
shares its assumptions with that code. The checker is written from the requirements and the manual,
and uses only system calls, the command line and the audit trace.

## Design

- **A search for a linearization, with short-lived keys.** All clients use one key for 60 calls, then
  the next. A depth-first search over (set of linearized calls, state) is then cheap: judging 25,000
  calls and 2.5 million audit events takes 19 s. Old keys stay unchanged until a
  new mount reads them at the end, so the same search detects lost writes. A single long-lived key was
  not built: each call with an unknown outcome can double its search.
- **One model for three object types.** A key has three names in three shards. A name is a file, a
  directory or an extended attribute. A key changes names or data, never both, because `open` and
  `write` are two calls.
- **Open logs.** The first version closed every file after one write, so no fault ever hit an
  acknowledged write that only a stream held. Each client now also appends to a file that stays open.
- **Locks are held for ten other calls,** not for a time, so that they span a failover.
- **Other clients' feed records are stored as ranges,** so that a run at full scale fits on a disk.

## What it found

| Finding | Outcome |
| --- | --- |
| Two mounts that raced to rename one file could both get success, because the kernel answers a rename between two names of one inode by itself | Fixed; `test_mount_rename_race.py` |
| One directory move in about 85,000 calls under random faults returned `ESTALE` while two other clients moved the same names | Fixed; see `fuse-adapter.md`. The checker briefly accepted it beside a concurrent move, which a review rejected: that would also hide broken restart handling |
| "Grant used before its barrier": a use at epoch 29, although the only grants for that client and inode had barrier 30 | A fault of the trace. The client had read a contended file without any grant, 70 ms before the first one, and logged that as a use. Such a read now has its own event type |

The first barrier check compared two fields of the client's own event, which the gate had just
compared itself. It now also uses the barrier in the shard's trace.

## Does it detect defects?

Three of the defects of `scripts/check-defects.sh`, on real processes:

| Defect | Result |
| --- | --- |
| One replica skips the blocklist check | Detected by the first eviction scenario |
| A retried request is applied again | Detected by the first crash in a transaction |
| The client ignores the barrier | Not detected in four scenarios. A reply carries the deltas that its grants need, so real clients almost never wait. `EpochGateTest` withholds maps and detects it |

A model that did not write the best-first search compared it with the earlier depth-first one on 40,245 mutated histories of files,
directories and inodes. Both gave the same verdicts, and rejected 17,179. A first run had differed in 18 of 9,089, because the new search took `end_ns=0` for a call
that never returned; a recorder's clock is never 0.

## Full pools

A cycle passes only if the flag is set, one 40 MiB write has succeeded, and a 40 MiB append and
overwrite have returned `ENOSPC`. A cancelled 40 MiB write returns its space, which can clear the flag,
so a filler keeps the pool full while the new mount reads. With 64 MiB no 40 MiB overwrite succeeds,
because it needs space beside the old data; with 128 MiB both outcomes occur. All 80 cycles passed, with node
quotas and with pool quotas.
