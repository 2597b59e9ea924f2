# A search for crashes, hangs and leaks behind unexplained failures

A model ran real processes on one 32-core machine, which other work kept at a load average of 50 to 170. Each figure is from one run,
so rates are only rough. The original runs on many machines were not repeated.

| Failure | Result |
| --- | --- |
| Two unidentified test failures on 2 cores | Not reproduced: 410 mount and fault tests passed on 2 cores, with 3 workers |
| A step to 21,200 files/s had not drained after 45 s | A backlog that drains; see below |
| Failed calls, evictions and stalls of 7 to 57 s at the design size | Overload reproduces such waits, but no failure or eviction. It also showed unbounded memory (`memory-beyond-the-budget.md`) |
| A storage node's event loop stopped for 7 s during a checkpoint upload | Not reproduced. One possible cause is fixed (`table-reads-on-the-event-loop.md`) |
| A killed storage node stalled calls for 589 and 789 ms | Not measured: this machine's delays exceeded that. The calls ended, so it is no hang |
| A slowdown after restarting all servers | Not investigated |
| Storage nodes' memory grows in the soak | No leak of their live heap; see below |

## Steps in load

A default cluster and its clients ran on four cores. Each step lasted 3 s. No run had a failed call, a wrong answer or an eviction.

| Clients | Step, files/s | Drained after | Mean files/s | Files/s with 128 tasks in flight | Longest task |
| --- | --- | --- | --- | --- | --- |
| 200 library clients, before the memory fix | 21,200 | 105 s | 604 | | 53 s |
| 200 with private connections | 21,200 | 61 s | 1,040 | 497 | 40 s |
| The same, without the shared listing | 21,200 | 65 s | 984 | | 37 s |
| 8 mounts | 8,000 | 119 s | 202 | 196 | 111 s |

Throughput does not collapse. But all tasks advance together, so most end late: with mounts, a fifth of the files were verified
after 92 s. That looks like a stall. A step of 20 times the capacity takes 20 times its duration, and only refusing calls could
shorten that. `test_step_in_load_drains_without_errors` keeps the property.

## The event loop during a checkpoint upload

`strace` followed the main threads of two storage nodes and two metadata servers through two uploads, of 228 MB together. After the fix,
their only traced file calls were `io_submit`, `fstatfs` and `close`, and the longest took 9 ms. No node was marked down. `io_submit` can
still wait for the file system's journal (`disk-io.md`).

## The soak

For 45 minutes, two mounts ran the main job at 120 files/s with 30 epochs a minute. Meanwhile 1,811 other mounts started, wrote and
ended. Of those, 603 were killed, and the shards evicted 603 instances. No call failed. Servers had budgets of 16 MiB, and glibc's
allocator replaced mimalloc, for `mallinfo2`.

| Live heap, MiB, median of 4 minutes | From minute 4 | 20 | 40 |
| --- | --- | --- | --- |
| Storage nodes | 10.8 to 10.9 | 11.0 | 11.1 to 11.2 |
| Metadata servers | 4.9 to 7.1 | 5.4 to 8.3 | 6.2 to 10.4 |
| The map leader | 2.0 | 2.1 | 2.2 |
| The two mounts | 24.7, 25.4 | 26.6, 29.3 | 27.7, 32.5 |

Descriptors and threads levelled off. A mount keeps up to 400 files of `/proc` open, by design. The mounts were level for the last
10 minutes. The metadata servers stayed within their budget, but had not levelled off, so a slow leak there is not excluded.

## A stall in the rolling upgrade

`test_upgrade_downgrade_and_upgrade[node-down]` once stalled for 3.7 s against its limit of 3, on a host with up to 41% steal time. A model ran it beside builds.

| Runs | Longest call | Beside it |
| --- | --- | --- |
| Two of `node-down` | 1.6 and 1.7 s; a third passed | A probe saw no sleep and no `fdatasync` above 0.4 s. Load average 50 to 110 |
| Both variants at once | 6.5 and 3.9 s | No probe. Load average 117, and the main job reached 16 to 150 of its 800 files/s |

In the second row, the two independent clusters had several of their longest calls in the same seconds, one of them while none of its servers was restarting. No takeover took over 1 s.
So those stalls were the host's. The original failure was not reproduced, no cause in the system was found, and the test is unchanged. A takeover takes 0.9 s, of which 0.75 s is the
previous server's lease.

## `ESTALE` from `link`

`test_crash_in_cross_shard_transaction[deciding]` failed once at a load average near 200, with one `ESTALE` in 26,348 calls. A `link` waited 1 s for the failover, while other clients renamed
and removed the same names.

It recurred twice, and is [now explained](bugs/deferred-rename-gave-estale.md). Two earlier guesses took the checker's name of the operation for the system call.
