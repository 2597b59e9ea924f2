# Page faults on event loops

## Problem

On a new cluster, a journal append took 170 to 1,600 us to reach a node's handler, although the node was polling. Later it
took 50. In the shared-directory case, a tenth of the appends were hedged. One profile had 30% of a node's loop in the
zeroing of huge pages.

The host of this virtual machine takes back free memory, so a thread faults in only 300 to 450 MiB/s: about 6 ms per huge
page. Six threads reach 1,700 MiB/s. A node that writes 19 MiB/s thus stops nine times a second until its write cache of
341 MiB is full, and a commit waits for the slowest of three nodes.

## Options

`commit-latency.md` has the method. Each figure is a third of a run on a new cluster, through 8 mounts.

| Design | Shared directory, files/s | Private directories | Main job, seconds 2 to 8 |
| --- | --- | --- | --- |
| Before | 2,195; 2,654; 2,850 | 17,449; 24,930; 24,256 | 3,033; 4,659; 5,543 |
| A pool of write pages that a worker fills (`d3cbc87`) | 3,206; 3,749; 3,691 | | |
| **`operator new` starts a thread that faults in the next two huge pages** | 3,427; 3,599; 4,085 | 21,803; 23,971; 22,049 | 4,026; 5,190; 5,845 |

In the shared directory, the delay to the handler fell from 174 to 48 us, and appends per file from 3.29 to 3.04.

The pool came first. It began at a cache of 48 MiB, and looked useless: 6,947; 6,054; 7,808 files/s in private directories
against 8,367; 7,126; 6,580, in runs of 2 s on a busy machine. The slower case showed its gain, because the cache grows for
18 s there. The allocator's hook has a third of the code, and also covers shards, mounts and frames.

## Cost

- Each allocation reads one byte of a table. A heap above 32 MiB has up to 4 MiB more resident memory.
- The first huge page of each 32 MiB segment still faults on the loop.
- It relies on mimalloc filling a segment from its start. Otherwise it would only lose its effect.
- A process whose heap has stopped growing gains nothing, and the library keeps its program's allocator.
