# Storage: the write-behind index and space reclamation

## Problem

A node holds 15 million segments in 64 MiB of memory, yet most segments of the main job live for
only 10 s. A RocksDB put and delete for each of those would be wasted work.

## Decisions

- **A checkpoint covers only what preceded the previous checkpoint.** With an interval of 20 s, a
  segment that is deleted within 20 s never gets a row. The cost is a longer replay: 2.6 s from
  start to registration with 1.5 GiB of containers, during the main job on a saturated machine.
- **Totals per container and per group are rows in the same batches,** so a restart reads no
  segment row.
- **Deletions have their own log, with one sync per 100 ms.** Without logging, a crash would restore
  seconds of deleted data, and catch-up would copy it. In the data log, a deletion entry would keep
  its container from being recycled until the next checkpoint. Neither was built.

## 15 million segments

`local_store_benchmark --segments 15000000 --record-size 100 --writers 2000 --quota 16G --memory
64M`, one run each on a shared 32-core virtual machine. The first run had more competing load, so
the rates are not comparable.

| RocksDB table files | Appends/s | Longest append | Peak memory | Index size |
| --- | --- | --- | --- | --- |
| 64 MiB, the default | 29,879 | 19.4 s | 89 MiB | 213 MiB |
| As large as a memtable, 2 MiB | 79,763 | 0.46 s | 69 MiB | 216 MiB |

After the first run, the store opened in 710 ms with a tail to replay, and in 63 ms without one.

## Waking the compactor

At first the compactor looked for a victim only after each 100 ms release interval. On a nearly
full store, appends waited for that timer. Now a waiting append wakes it. `--segments 8000
--record-size 64K --writers 32 --retain 600 --quota 64M --memory 32M`, alternating runs:

| Version | MiB/s | p99 (ms) |
| --- | --- | --- |
| Timer | 93, 148, 119 | 83, 76, 79 |
| Woken by the append | 246, 182, 145 | 13, 19, 32 |

The directory ended at 62 MiB in every run.
