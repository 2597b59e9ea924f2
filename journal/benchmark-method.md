# How the benchmark measures

## One workload, two back ends

The workloads are coroutines over a small `FileSystem` interface. On mounts, each call blocks and never
suspends, so a whole step of a task (about 40 to 110 system calls) runs on one worker thread. A thread
hop per call would have added two wake-ups to every latency sample. One coordinator loop schedules the
steps and keeps all statistics, so nothing is locked.

On tmpfs, with 16 tasks in flight, the main job ran at 21,420 files/s, writing 1,485 MiB/s and verifying
4,162 MiB/s. One stream wrote 1,119 MiB/s and verified 1,122 MiB/s on one thread, the kernel's copy
included. These are single runs on a loaded machine; they show that the generator is not the limit.

## Checking the feed

| Option | Problem |
| --- | --- |
| Log every operation and compare at the end | Memory grows with the run, and every host must ship its log |
| Sum a hash of every operation and of every record | A mismatch names nothing, and one failed call voids the whole check |
| **Derive each task's plan from its name** | A failed task is checked only for order and duplicates, not for completeness |

With the last option a host reports only its task count and its failed tasks, so three consumers on one
host check all hosts.

## What the rate counts

The first version counted the tasks that arrived after the warm-up, and divided by the time until the
last one ended. That drops the tasks in flight at the start but charges the drain at the end. On
CephFS it reported 266 files/s while the progress output showed about 330. A window after a warm-up
now counts the tasks verified inside it. The latencies of tasks that end later are still recorded, so
that a stall at the end shows.

## The shared output directory

A task that uses the shared directory has no directory of its own to list. The benchmark takes the
stricter reading and lists the whole shared directory, which also checks `readdir` during concurrent
changes. At R files/s that directory holds about R entries and is listed R/80 times a second, so the
cost grows with R squared: 1.25 million entries/s at 10,000 files/s. `--no-shared-listing` removes
that cost to show what else limits the rate. It is off by default, and the report names it.
