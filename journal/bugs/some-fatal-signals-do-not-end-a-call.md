# `SIGABRT` did not end a waiting caller

**Found by** an independent test of the clients, by a model, during an outage. `SIGXCPU` had no effect either, nor had `SIGALRM` after a handled signal.

**Cause.** The mount looked for five signals, and relied on the kernel to convert the others to `SIGKILL`. It converts none that dumps core, and none while another is pending.

**Fix.** Every pending signal without a handler is fatal, except the eight whose default action stops the process or does nothing. It costs nothing.

**Test.** `EachUnhandledSignalThatEndsAProcessIsFatal`.
