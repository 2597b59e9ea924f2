# Poll moderation slowed changes of directories

**Found by** an independent test of the mount, by a model, before any release. With two threads in each of a few directories, `mkdir` and `symlink` were 2.3 to 3.4 times slower, although they waited for a core 3% of the time.

**Cause.** [Moderation](../poll-moderation.md) took the time from a directory's getattr to the lookup in it for a wait for a core. It also includes the wait for the directory's lock, whose holder needs several polls, so the interval sustained itself.

**Fix.** After a slow window, the mount samples `schedstat` of up to four callers during their requests. A step counts only up to twice their mean wait for a core.

**Tests.** `WaitForADirectorysLockIsNoWaitForACore` and `OnlyAFewThreadsOfSlowWindowsAreSampled`. The original case had no moderated window afterwards, but on an idle machine, whose shorter commits may not have started it before either.
With 200 tasks and nine mounts on one core, the fixed build verified 143 and 143 files/s beside 133 and 135, with 100 and 110 moderated windows beside 106 and 112.

**Cost.** Moderation starts up to 0.4 s later.
