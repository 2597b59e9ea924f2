# A forked child could hang in a host name lookup

**Found by** a model's reading of the fork lock, and reproduced with host names in `epochfs.toml`: 3 of 3,842 children hung
while four threads of the parent connected.

**Cause.** The child inherited the lock of glibc's resolver configuration, which glibc 2.36 does not reset at a fork. A thread takes it
in each lookup and at its exit. Lookups ran outside the fork lock, because a DNS timeout would have stalled every event loop behind a waiting fork.

**Fix.** Lookups share a second lock, which `fork` takes first, so the event loops run while it waits. Each lookup has its own
thread, which exits under that lock.

**Test.** `test_forked_child_inherits_no_resolver_lock` fails without the fix. The original program then had 0 hangs in 4,534 children.

**Cost.** One thread creation for each lookup. `fork` waits for the lookups in progress, which can last a DNS timeout.
The application's own lookups are not covered.
