# Large directories

All figures are from a 32-core virtual machine that also ran builds and tests, so they vary widely.
Compare only the runs in one row.

## Listing

The main job lists a shared directory of about 6,000 entries about 100 times a second. With one
protobuf message per entry, a profile showed about 30% of the time in the allocator and 36% in the
store's scan. Entries that the client may not cache are now packed into one byte string.

CPU time of server and client together for one listing of 6,000 entries with one create and one
unlink, in the simulator, in alternating runs:

| Messages | Packed |
| --- | --- |
| 4.8 ms | 2.5 ms |
| 2.9 ms | 1.2 ms |
| 2.8 ms | 0.7 ms |
| 7.9 ms | 3.5 ms |
| 5.7 ms | 2.2 ms |
| 8.7 ms | 1.8 ms |

On real processes with the C library's allocator, 600,000 names took 2.9 s. With attributes, 80,000
entries took 3.5 s, and a run that created and then listed a million did not end within 150 s. Such a
listing issues two grants per entry, and its profile was led by `malloc`.

## Creating

Eight library clients with 64 requests each created, opened and closed 50,000 empty files in one
directory. The shard's event loop was saturated, with about 30% of its time in the allocator and 7% in
the search of the store's ordered cache. With the servers' allocator replaced, in creates/s:

| C library | jemalloc | mimalloc |
| --- | --- | --- |
| 14,442 | 18,683 | 18,055 |
| 12,811 | 15,790 | 21,036 |
| 17,815 | 25,698 | 30,124 |

Listing those files with attributes took 0.97 to 1.64 s, 0.68 to 0.88 s and 0.64 to 0.76 s. The
`epochfs` program now links mimalloc, except under sanitizers. Its memory use at 600 nodes has not
been measured.
