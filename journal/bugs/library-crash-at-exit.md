# A program that exited without a disconnect crashed

**Found by** an independent test of the clients, by a model: 142 of 400 C programs that returned from `main`
with an open feed reader died of `SIGSEGV` or `SIGABRT`.

**Cause.** OpenSSL's exit handler freed its providers while the library's thread was in a handshake. The symbol
table showed three more destructors: the zeros of holes, the empty split list, and the thread's error message,
which a call in an exit handler would write after it was freed.

**Fix.** The library uses nothing that `exit` destroys. Random bytes come from `getrandom`. HMAC and GMAC use
OpenSSL's low-level functions, which have no process-wide state; the signatures are unchanged.

**Rejected.** `OPENSSL_INIT_NO_ATEXIT` has no effect if the application used OpenSSL first. Stopping the threads in
an exit handler would hang an earlier registered handler that writes or disconnects.

**Tests.** `test_c_library_works_after_exit_handlers` (crashed before), and comparisons with OpenSSL's own HMAC and
GCM in `frame_test.cc`.

**Cost.** [Nettle has since replaced them](../encryption-in-transit.md). Those functions are deprecated in OpenSSL 3 and bypass a FIPS provider. Each HMAC hashes two more blocks,
and the one AES block per frame does not use AES-NI; neither was measured.
