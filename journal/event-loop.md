# The event loop and the RPC transport

## Problem

A small file needs three sequential durable round trips, each with a network hop and a disk hop. The
loop must add little to them, cost nothing while idle (600 nodes share a machine), and run the same
protocol code as the simulator.

All figures are from `bin/rpc_benchmark` on a shared 32-vCPU virtual machine on which compilers were
running, so the ranges are wide.

## Asio or epoll directly

| Loopback round trip of 40 bytes, four alternating runs | us |
| --- | --- |
| Two threads calling only `epoll_wait`, `recv` and `send` | 110, 147, 117, 138 |
| A complete RPC on Asio | 158, 152, 135, 139 |

`strace -c` shows what Asio adds per message: one `epoll_ctl`, because `async_wait` rearms the
descriptor, and two non-blocking `epoll_wait` calls, which collect all input before output is flushed.
That is six system calls instead of three. The two thread wake-ups dominate either way: an empty
function on a worker thread took 144 to 218 us, in runs in which an RPC took 194 to 256 us. With 64 calls
in flight a call costs 3.2 to 9.1 us of CPU on both sides together. So the first loop used Asio, and the
effort went into avoiding wake-ups:

- Handlers only notify tasks. Tasks run after all input is collected, and output leaves after that
  (`WaitForIdle`), in one `sendmsg` per connection.
- A buffered read first tries `preadv2(RWF_NOWAIT)` on the loop, and a key lookup tries RocksDB's caches.
- Timeouts are nodes of an intrusive tree. The kernel's timer only moves to an earlier time, so there
  is no `timerfd_settime` per call.

Profiles of whole servers then showed epoll calls in every process, and the loop moved to epoll itself
(commit "Run the event loop directly on epoll"). A descriptor stays registered, level-triggered, until it
reports an event that nobody awaits. The wake-up and timer descriptors are edge-triggered and never read.
`strace -c` of the storage nodes during 4 KiB appends, per append and node:

| Loop | `epoll_wait` | `epoll_ctl` | `write` (wake-up) | `futex` | Receive, disk write, send | All |
| --- | --- | --- | --- | --- | --- | --- |
| Asio | 4.1 | 2.0 | 0 | 3.3 | 3 | 12.6 |
| epoll | 2.1 | 0 | 1.0 | 3.0 | 3 | 9.3 |

One writer's appends went from 1,737, 1,484 and 1,499 a second to 1,765, 1,708 and 1,407. Those sets come
from two machines of one type and do not alternate, so they do not establish a gain in rate.

## Blocking or polling

A 4 KiB append took 550 us, of which the disk needs 250. Most of the rest is four wake-ups of idle virtual
CPUs, and two more through a mount. Three alternating runs on an otherwise idle machine:

| Loop | Library appends/s | Mount appends/s | Storage CPU per library append, us |
| --- | --- | --- | --- |
| Always blocks | 1,765; 1,708; 1,407 | 1,414; 1,432; 1,276 | 821; 831; 1,003 |
| Polls for 500 us after any input | 2,182; 2,460; 2,312 | | 1,947; 1,718; 2,054 |
| **Polls for one sequential caller** | 2,316; 2,207; 1,997 | 1,830; 1,955; 1,712 | 1,637; 1,626; 1,801 |

Unconditional polling (commit "Add optional busy polling to the event loop") would keep a server at a full
core from about 2,000 events a second, where it gains least. `BusyPollPolicy` polls only after eight
operations in a row that did not overlap and had a duration and a gap of at most 1 ms.
An idle node has no operations, a loaded one has
overlapping ones, and a slow disk or network exceeds the limit, so none of them polls. The loop yields
between polls, in case it shares a core. The price is one core on each of the three nodes and on the
client while such a caller runs.

Six hundred idle storage nodes used 0.14 cores in all when blocking, 0.15 with the policy and 0.68 with
unconditional polling (one run of 4 s each).

The append runs had the policy for appends only; it was then added to a mount's and
a shard's requests. `commit-latency.md` extends it to a few concurrent callers.

## Receive buffers

Slicing frames out of one shared read buffer needs no copy, but one cached 100-byte payload would then
retain 64 KiB, and each connection would need a buffer of its own. Instead the loop reads into 64 KiB
of stack and copies each frame into an allocation of its exact size; the rest of a larger frame is read
directly into that allocation. The sliced variant was not built.

## Detecting a dead connection

Closing a connection at the first timeout fails every other call to a server that is only slow. Periodic
pings cost wake-ups on every idle connection. Timeouts alone are no signal either, because hedged calls
are cancelled before they time out. The channel therefore sends one ping when a call ends, for any
reason, without a single frame having arrived since it started, and closes after 5 more seconds of silence.
Unsent requests stay in their callers' frames, so a stalled connection accumulates nothing.

## Signatures

| HMAC-SHA256 of four fields, three runs | ns |
| --- | --- |
| OpenSSL fetch and key schedule for each signature | 3,108, 3,208, 1,904 |
| One `EVP_MAC_CTX` per keyring, reinitialized without a key | 563, 575, 353 |

## Allocator: inconclusive

CPU per call with 8 KiB payloads and 64 in flight, with each allocator preloaded, in three alternating runs
under rising background load: glibc 10.6, 8.8 and 44.0 us; jemalloc 7.0, 6.5 and 23.0; mimalloc 7.5, 8.6 and
26.8; tcmalloc 7.0, 14.6 and 9.9. jemalloc beat glibc each time, but the noise exceeds the difference, and
its cost in memory at 600 processes was not measured. `server-speed.md` continues this.

## Audit trace

Each event is one `write` to the trace file. Buffering would need a flush before every kind of output
(sockets, FUSE replies, library callbacks) to survive SIGKILL, and the trace is off by default.
