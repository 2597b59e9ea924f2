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
in flight a call costs 3.2 to 9.1 us of CPU on both sides together. So the loop stays on Asio, and the
effort goes into avoiding wake-ups:

- Handlers only notify tasks. Tasks run after all input is collected, and output leaves after that
  (`WaitForIdle`), in one `sendmsg` per connection.
- A buffered read first tries `preadv2(RWF_NOWAIT)` on the loop, and a key lookup tries RocksDB's caches.
- Timeouts are nodes of an intrusive tree. The kernel's timer only moves to an earlier time, so there
  is no `timerfd_settime` per call.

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
its cost in memory at 600 processes was not measured. The main job has to decide.

## Audit trace

Each event is one `write` to the trace file. Buffering would need a flush before every kind of output
(sockets, FUSE replies, library callbacks) to survive SIGKILL, and the trace is off by default.
