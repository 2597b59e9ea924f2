# The Python binding

## Problem

Pipelines and indexers need files and 80,000 feed records/s from Python, without a mount.

## Options

1. **A compiled extension module** (not built). It could create records without JSON, but it needs a
   wheel for each Python version, and a second converter from records to fields.
2. **ctypes over the C API** (chosen). The wheel is pure Python, and a batch crosses the boundary as
   one text in the format of `feed read`, so the fields are defined once.

## Measurements

`bench/python_benchmark.py`, on a 32-vCPU machine at load averages of 30 to 95. Wall-clock rates varied
by 2x with the load, so the feed comparison also gives the process's CPU time.

| Change | Before | After |
| --- | --- | --- |
| fsspec `ls`: one `epochfs_scan_directory` call with prefetched attributes, not a `stat` per name | 3,800 entries/s (one run) | 47,000 to 72,000 |
| A whole-file read fills its result in place | 269 MiB/s (one run, which also timed the comparison) | 269 to 411; within the noise |
| JSON for plain ASCII names skips the escaping library | 70,000 records/s (one run) | 47,000 to 97,000; within the noise |
| Iteration decodes 32 KiB of JSON at a time, not the whole batch | 94,000 to 114,000 records per CPU second | 143,000 to 158,000 |

A record is 470 bytes of JSON. Formatting it in C++ took 2.1 µs, and `json.loads` on a batch of 4,300
took 6.7 µs per record. The first guess was the garbage collector, but disabling it gave only 5.0 µs.
Decoding 256 records at a time gave 3.8 µs with the collector on. Smaller batches would gain the same,
but each acknowledgement is a journal write, so the batch stays large and only its decoding is split.

## Two hazards of ctypes

- It discards an exception that leaves a callback, so a `KeyboardInterrupt` could lose a batch that the
  library had consumed. The reader reopens at its cursors after any exception.
- It truncates integers: `chown` to uid 2^32 + 5 set uid 5. Offsets, ids and times are range-checked.
