# Fairness and overload on one mount

## Between processes

The kernel's queue is FIFO, so a process had a share in proportion to its threads, and its requests also filled the servers'
queues. The mount now empties the kernel's queue into one queue per process, serves those in turn, and limits the running
requests of each.

One process made 4 KiB writes beside `private-directories` with 2,000 workers. Three alternating runs of commit `8b0f28a`,
on tmpfs and an idle 32-vCPU machine:

| Order | Median write, ms | Longest write, ms | The workers' files/s |
| --- | --- | --- | --- |
| FIFO | 45; 42; 49 | 55; 64; 65 | 3,484; 3,754; 3,501 |
| **In turn** | 1.4; 1.4; 1.7 | 3; 3; 4 | 3,166; 2,983; 2,538 |

That commit also cost the main job 4 to 9% (`directory-lock.md`). It allowed 128 running requests, and sent its output after at
most 16 requests, without reading the callers' next ones first. The code now has 256 and the former batching; that was not timed.

## Overload

At twice the capacity, 29% of the capacity completed. Most of that loss is the workload's: the main job gives each task a thread
at its arrival, and equal shares for tasks of equal size are processor sharing. At a load of `r` times the capacity, its backlog
grows at the rate `a = r(1 - exp(-a))`. For `r = 2`, only 41% completes, however efficient the file system is.

Limiting the benchmark's running tasks would avoid that, but the main job is defined without a limit. Instead `FlowQueue` lets the
lowest thread ids of an overloading process go first. The others wait in an open, read, write or flush, because a thread that waits
in a lookup or a change can hold a directory's lock. The price is that those threads can wait for many seconds.

One process offered half the capacity to three mounts, and another 1.5 times the capacity for 20 s. Other work kept the machine
at a load average of 40 to 220 and changed the capacity within each run, so these figures are only an indication.

| Design | Completed in the last 10 s | Calls that failed with `ENOSPC` |
| --- | --- | --- |
| Processes in turn | 5%; 33% | 4,166; 3,556 |
| **And threads by rank** | 77%; 27%; 60% | 0; 0; 0 |

### After the timeouts became zero

With zero attribute timeouts, the goodput fell back to 28 to 40%. A file then took 142 requests, of which 8 are ranked, and the ranked
queue got one of 16 turns: its natural share. So with 500 threads on a mount, fewer than 128 were ever in the ranked queue, and all advanced equally.
A trace of every system call showed it: each `stat` took 170 ms, each `read` 20 ms, and each verification 18 to 20 s.

An overload now counts both queues, and the ranked one gets one of 64 turns. The goodput was 83% (one run, load average 60).

Not built: time slices for threads. A slice that ends in the middle of a task is processor sharing again, and a longer one makes
2,000 threads wait for half a minute.
