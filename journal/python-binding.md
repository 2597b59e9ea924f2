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

## Ctrl-C

A file call waits through an outage, and Python runs signal handlers only between bytecodes, so Ctrl-C
did nothing until the call returned. Options:

1. **Return `EINTR` on any signal** (not built). Python repeats a call after a handler that does not
   raise, and the repeat of a mutation that is still in flight would apply it twice.
2. **Run each call on a second thread** (not built). It adds a thread switch to every call, and the
   abandoned call still owns the caller's buffer.
3. **Poll a callback while waiting** (chosen). Every 100 ms the waiting thread enters the interpreter,
   which runs the handlers. Only one that raises cancels the call. Fast calls never poll.

Writing the test showed an older hazard: `BufferedWriter` keeps its buffer when `write` raises, and
writes it again on `close`. That waited a second time, and would duplicate an append that had taken
effect. An interrupted write now closes the file.

## Operations that nobody had tuned

About 40 operations of the file API, fsspec and the command line were timed once, on 2,000 files of
3 KB and one of 125 MiB, at a load average of 53 to 71. Every command took 0.05 to 0.3 s, except `fsck`
(1.2 s). `find`, `glob` and `du` handled 16,000 to 32,000 entries/s, and `cat` and `get` 1,000 to 1,600
files/s. From C, a cached call took 28 to 47 µs, a mutation 2 to 4 ms, and 64 asynchronous calls in
flight gave 10,000 overwrites or 35,000 reads of 4 KiB a second. The worst were fsspec's `put`, `copy` and `rm` of a tree, which wait for one commit after
another, and `copy` of a large file, which wrote 256 KiB at a time.

Three alternating runs at a load average of 62 to 79, with 1,500 files and 128 MiB:

| Case | Change | Before | After |
| --- | --- | --- | --- |
| `put` of a tree, files/s | 16 threads, and no failing `mkdir` for each file (not timed apart) | 132, 137, 93 | 642, 590, 689 |
| `copy` of a tree, files/s | 16 threads | 151, 136, 104 | 569, 634, 644 |
| `rm` of a tree, files/s | 16 threads | 480, 293, 319 | 2,130, 1,554, 1,284 |
| `copy` of one file, MiB/s | A 4 MiB buffer for write-only files | 65, 53, 58 | 76, 165, 128 |

The interpreter lock is the next limit, at about 1 ms of CPU time per file. fsspec's `AsyncFileSystem`
would give the same concurrency, but sends single calls through an event loop thread too (not built).
