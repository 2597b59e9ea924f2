# A rootless container's user could not read its own file through an overlayfs

**Found by** an independent test of the clients, by a model. The file had the mode 0600, and was in a lower layer on a mount.

**Cause.** An overlayfs calls its layers with the credentials of the root that mounted it. The request has that uid, but the mount took the capabilities from the thread's status, which shows its own.

**Fix.** If the request's uid is not the thread's, the mount counts the ids of the thread's user namespace as covered, as it does for a thread with capabilities. The kernel has checked the real credentials before.

**Cost.** Two more reads in `/proc` each second for such a thread.

**Test.** `test_user_of_a_rootless_container_reads_only_its_own_file_through_an_overlay`.
