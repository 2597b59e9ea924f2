# A loop device lost every large write

**Found by** an independent test of the mount, by a model. A file of 16 MiB in an ext4 image had other content after `umount`, although every command had succeeded. An XFS image did not mount.

**Cause.** The mount took each thread without an instruction pointer for a worker of io_uring. It found no queue entry for a kernel thread, and refused each write of 768 KiB
or more as possibly not atomic. The image's file system reports that only to `fsync`.

**Fix.** A thread without registers and without an address space is a kernel thread. Its requests are applied as they come, at their offsets, and skip the checks for io_uring.
A write that the kernel splits is then not atomic, which neither a block device nor NFS promises. The field `Kthread` in `/proc/TID/status` would be clearer, but Linux 6.1 lacks it.

An image that was written through an earlier release can be damaged. The mount cannot tell; the changelog says to check it.

**Cost.** One more read in `/proc` for an inspected request of a kernel thread.

**Test.** `test_image_keeps_a_large_write`, for ext4 and XFS, with and without direct I/O. All four failed before.
