# A forked child could hang in its connect

**Found by** an independent test of the clients, by a model: 8 of 1,000 children hung while other threads of the
parent connected.

**Cause.** The child inherited an OpenSSL lock from a thread that it does not have. The same holds for the locks of
the logger, `gmtime_r`, histograms, protobuf's descriptors and static initialization.

**Fix.** The library no longer takes OpenSSL's locks, which the application's threads can hold too
(`library-crash-at-exit.md`). For the rest, event loops share one lock except while they wait or run a completion
callback, and a `pthread_atfork` handler takes it exclusively.

With a first version, one of 1,000 children aborted with a double free. The inferred cause is a fork during glibc's
`pthread_create`, which frees a reused stack's thread-local storage, so the creation of a loop's thread shares the lock too.

Host name lookups use [a second lock](fork-during-a-lookup.md).

**Tests.** `test_forked_child_inherits_no_held_lock` (the logger's mutex; hung before) and
`test_library_imports_no_openssl_function_with_process_wide_state`.

**Cost.** `fork` waits for one iteration of each event loop.
