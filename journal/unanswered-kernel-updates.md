# A change returned although a live mount had not updated its kernel

**Found by** the author of `confirmation-after-a-timeout.md` and an independent test of it, both models.

**Symptom.** After a write, truncation or `chown` had returned, another mount's kernel could still use the old pages, size or owner.

**Cause.** The shard stopped waiting for a mount's answer after 20 s. It also sent each check only once, and a reconnection drops the queued ones.

**Fix.** No timeout confirms an update. The shard waits until the mount answers or loses the file, and repeats the check every 10 s.
It evicts a mount that has not answered after 60 s, which also ends any deadlock. That timer stops while storage is down or overloaded.

Failing the change with `EIO` was rejected: it has taken effect, so a program that repeats an append would duplicate it.

**Tests.** `KernelCacheTest`; both cases failed before.

**Cost.** A mount that sends requests but receives nothing blocks the writers of its open files for up to 60 s instead of 20 s.
