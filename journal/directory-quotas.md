# Quotas on directory trees

## Problem

The only limit was the pool's, so one user could fill it for everyone. A tree's quota must hold within 5%,
show its usage without a walk, and cost the main job at most 3%. A tree spans all shards, and a client writes to
storage nodes for up to 3 s before it commits. A commit cannot be refused, because the write has returned.

## Options

Only the last was built. The others were rejected by calculation.

| Option | Error at the limit | Cost |
| --- | --- | --- |
| Sum the usage every second and publish a full flag, as for pools | One writer at 400 MB/s adds 1.6 GB in those 4 s: 5% of 32 GB, or of 3.2 TB with 100 writers | A map epoch for each change of a flag |
| Recursive sums in every ancestor | The same, and a delay for each level | Writes across shards |
| Ask one server for every create and write | None | A round trip in every call, and all calls on one shard |
| Allowances for shards, reservations for streams | Never above; up to 4% early | Messages only when one is used up |

Each inode stores its nearest quota. `InodeTable::Store` and `Delete` update one row per quota and shard in the same
transaction, so recovery, truncation and deletion needed no code of their own. A create's reply carries a reservation of
up to 256 KiB, which covers the main job's files.

The authority remembers no allowances. A round collects them from all shards and hands out new ones: half of what is
left to the requester, the rest evenly. Journaled allowances would let a round skip an unavailable shard, but would need
their own recovery. The price is that a request near its limit waits for any shard's failover.

The quota's id is not in the attributes, so counting an existing tree revokes no cache and adds no feed record.
It counted 101,000 inodes in 0.46 s. Renames between quotas give `EXDEV`, because moving a directory's usage takes a walk.

## What was wrong at first

- A tree above its limit gave each shard an allowance equal to its usage. The shard then reused whatever it freed, and
  a write succeeded after the limit was lowered. Each shard now gets the whole deficit.
- A page grant that was refused still accepted pages for its minimum of 5 ms, and a store into a full tree succeeded.
  It now starts with its first reservation.
- Charging mapped pages only at writeback left the excess to the kernel's dirty limit. Page reads now count against the
  reservation, up to the file's holes. Stores to a sparse 64 MiB file end within 1 MiB of a 16 MiB limit.
- A mapping reserved only 4 KiB at first, but loaded 256 KiB and a readahead. 400 mapped files stored 50 MiB under a
  limit of 16 MiB, and the program succeeded. The shard now holds back a margin of 512 KiB, or the file's holes if those
  are fewer. Seven files still passed the limit, because the reservation of a new stream had spared them the request.
  Files that are filled end within 5% below the limit; large sparse ones get `SIGBUS` early by the margin of each.
  Reserving each page read exactly would avoid that, but needs a change in every mount.
- Each writeback consumed the reservation, and also let the mount load more pages. So after 80 flushes of the same 64 KiB,
  a tree with a limit of 8 MiB took 11 MiB. Both sides now count only the holes that are filled.
- A second counting pass started from the root again, so a renamed directory could hide a file that the first pass had
  missed. Revisiting the known directories was not enough: a failover of the authority lost that list, and a test counted
  400 of 401 inodes. A repeated or resumed pass now finds the assigned directories by scanning every shard's inode table.
  A journaled list would avoid the scan, but omit the directories created meanwhile. Repeating the pass after every
  rename of a directory would never end in a busy tree. The scan was not timed on a large file system.

## Cost

One 32-vCPU machine with other load, data in tmpfs. Alternating runs at 2,000 files/s were useless there: without a quota,
CPU time per file ranged from 3.5 to 5.7 ms, and with one from 3.0 to 7.4 ms. So separate clusters ran at the same time:

```sh
EPOCHFS_BUSY_POLL=0 scripts/scale.sh one-machine /dev/shm main@1000 --seconds 15 --setup-command \
  'epochfs quota set / --bytes 1TiB --files 100000000 && setfacl -m d:g:1234:rx,d:u:1235:rwx .'
```

| CPU ms per file | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Quota and default ACL | 5.38 | 5.62 | 5.49 | 5.75 | 5.01 | 4.59 | 4.50 | 4.74 |
| Neither | 5.35 | 5.50 | 5.28 | 5.53 | 5.14 | 4.59 | 4.53 | 4.64 |
| Neither, as a control | | | | | 5.10 | 4.50 | 4.37 | 4.72 |

The mean cost is 1.5%, from -2.1% to 4.0%, while the controls differ by up to 3.7%. The p99 was not higher. The loss of
peak throughput on a quiet machine is not measured.

A small quota costs a large writer, because its reservations are small and each takes two commits. `dd` of 512 MiB, alternating:

| Quota | MB/s |
| --- | --- |
| None | 339, 398, 415 |
| 20 TiB | 392, 423, 425 |
| 1 GiB | 284, 289, 348 |

Under the 1 GiB quota, `dd` ended at exactly 1,073,741,824 bytes.
