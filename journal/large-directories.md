# Large directories

Unless a section says otherwise, figures are from a 32-core virtual machine that also ran builds and tests, so they vary widely.
Compare only the runs in one row.

## Listing once

The main job lists a shared directory of about 6,000 entries about 100 times a second. With one
protobuf message per entry, a profile showed about 30% of the time in the allocator and 36% in the
store's scan. Entries that the client may not cache were then packed into one byte string, which the
blocks of the next section have replaced.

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

## Listing a changing directory often

At 20,000 files/s, the main job lists a directory of 20,000 entries 250 times a second while it changes
6,000 times a second. That is 5 million entries a second from one event loop. Scanning and packing them
saturated the shard at 9,200 files/s, and at 41 bytes each they would need 200 MB/s from one machine.

| Option | Problem |
| --- | --- |
| Split the directory over shards | Every rename and `rmdir` in it becomes a cross-shard transaction, and the total work stays |
| A listing cached at the client, updated with changes | Each client lists once in 16 s, and an entry lives for 10 s |
| One snapshot of the directory and one log | A rebuild stops the loop for the whole directory, or needs a second version meanwhile. Pages must still be cut from it |
| Blocks in name order, which compress better | Cookies are hashes, so a page would no longer be a range of blocks, and the client would sort |
| **A compressed snapshot and a log for each range of cookies** | The client decompresses and hashes each name |

A block covers an aligned range of cookies with 512 to 1,024 entries, so it is rebuilt alone, in about
0.2 ms, after 64 changes. Cookies are not sent: 8 of the 41 bytes were a hash of the name. The blocks are
as new as the store, unacknowledged changes included. A listing still waits for the journal, because it
reads the directory's inode, which every change of an entry writes. So no second, acknowledged version is
needed. The blocks are copied into the response; that is under 3% of the loop, so they are not shared.

`bench --only-shared-directory` puts this load on one shard at a tenth of the rate. On 16 machines with
4 vCPUs, with 120 tasks in flight, in three alternating runs:

| | Files/s | The shard's server, cores | Sent by it, MB/s |
| --- | --- | --- | --- |
| Packed entries | 1,170; 1,027; 1,215 | 0.86; 0.89; 0.87 | 81; 68; 88 |
| Blocks | 1,520; 1,557; 1,472 | 0.65; 0.55; 0.54 | 39; 38; 33 |

The second row is limited by the tasks in flight. At a fixed 2,000 files/s, the shard sent 5.4 million
entries a second at 7.8 bytes each, scanned 1.5% as many, and spent 5% of a core on them. The design size
went from 9,243 files/s, saturated, to 25,192, with the changes of `tail-latency.md` and a fifth more vCPUs.
With the blocks alone, and about as many vCPUs as before, it verified 19,776 of 20,800 offered with churn.

`ListingModelTest` compares each page with the history in the feed. It fails if one change in 64 is not
logged, or if a listing does not wait for the journal.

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
