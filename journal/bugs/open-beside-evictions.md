# `open` by name gave `ESTALE` beside evictions

**Found by** an independent test of the core, by a model: 10 times in 2,586 back-to-back evictions.

**Cause.** A file's current node changes at an eviction, and again when its last old descriptor is closed. An open of an outdated node gets
`ESTALE`, but the kernel restarts it only once, and the node could change during the second attempt too.

**Fix.** A thread's second such failure in a row gives `EIO`, like any call that an eviction interrupts. It cannot succeed, because only one node of a
file may have current handles. A thread outside the mount's PID namespace still gets `ESTALE`, as the mount cannot tell its attempts from others'.

**Test.** `test_open_beside_evictions_gives_no_estale`, whose case with two evictions failed before.

**Cost.** None.
