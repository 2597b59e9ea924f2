# Ctrl-C in a debugger duplicated an append

**Found by** an independent test of the clients, by a model.

**Cause.** The mount took a pending `SIGINT` without a handler for fatal, and answered `EINTR` while the write went on.
The debugger suppressed the signal, and the program repeated the write.

**Fix.** For a traced thread, only `SIGKILL` is fatal.

**Test.** `test_signal_that_a_debugger_suppresses_repeats_no_append`.

**Cost.** Ctrl-C reaches a traced process only after its call. A tracer outside the mount's PID namespace is not recognized.
