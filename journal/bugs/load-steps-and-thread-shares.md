# Load steps and thread shares: a search for a hang

A review of the journal, by a model, listed two suspects: a load step that had not drained after 45 s
([uneven-machines.md](../uneven-machines.md)), and threads that an overloaded mount starves ([mount-fairness.md](../mount-fairness.md)).
Both were run once at 0dca225, with 4 metadata servers and 6 storage nodes. All processes were pinned to 4 cores of a
shared machine with a load average of about 40, so the figures are only an indication.

| `epochfs bench` | Capacity, files/s | Step | All files verified after | Errors |
| --- | --- | --- | --- | --- |
| 400 library clients | 679 | 2,037 files/s for 10 s | 22 s | 0 |
| 3 mounts | 200 | 600 files/s for 10 s | about 38 s | 0 |
| 3 mounts | 200 | 1,000 files/s for 20 s | 100 s | 0 |

Every step drained, in about its work divided by the capacity. In the last one, only 2 to 6 files/s finished during the
step, because all its tasks advance together and finish late. That looks like a hang and is none. It does not show
that the original step, with 4,000 clients, would have drained.

2,000 threads of one process wrote 4 KiB to 200 files for 30 s, at 8,469 writes/s. Each thread made from 3 to 2,205
writes, and the longest call took 29.7 s. No call failed, and all had ended 0.7 s after the load. `FlowQueue` gives a
share to the oldest request, so each wait is finite. The long one is probably several such waits in a row, behind the kernel's inode lock.

Neither was changed: equal shares for threads are what makes a step finish late.
`test_known_issues_posix.py` shows the unequal shares.
