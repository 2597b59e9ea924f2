# A real-time thread on a caller's core stalled the mount for a second

**Found by** an independent test of [colocation](../caller-colocation.md), by a model, before any release had it.

**Rule.** A change of the event loop's scheduling ends within a timeout, whether or not the loop runs, and restores only what it has changed.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Beside a busy `SCHED_FIFO` thread, other callers waited 940 ms, repeatedly | The loop had to run on the target core to restore its mask, and the timer covered only the policy | The timer thread ends a move too. A slow move suspends colocation in proportion, and a real-time caller is not followed |
| After its cpuset grew, the loop kept the former cores | It restored the effective mask, which Linux keeps as the thread's request | It requests all cores, unless that has once given more than it had |
| `chrt` of the mount was reverted 32 of 40 times | The loop set `SCHED_OTHER` unconditionally | It replaces only the policy or mask that it has set |

**What remains.** Linux has no atomic replacement, so an operator's change can still be lost within a few microseconds. A loop under `taskset` has its cpuset's cores once, between two system calls.

**Tests.** `ThreadSchedulerTest.TimeoutEndsAMoveToTheCoreOfARealTimeThread` and `KeepsAPolicyThatIsSetWhileThePriorityIsLowered`, and `CallerColocationTest.AvoidsTheCoreOfARealTimeCaller`.
The cpuset has no test in the suite; the finder's script passes.
