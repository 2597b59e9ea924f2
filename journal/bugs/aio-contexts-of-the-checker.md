# The checker exhausted the machine's AIO contexts

**Found by** CI: 28 long scenarios had `EAGAIN` from AIO writes, and no other violation.

**Cause.** A test of large batches had raised the harness's context from 64 to 256 events for every thread. The parallel scenarios'
threads then exceeded `fs.aio-max-nr`, so `io_setup` failed before any request reached a mount.

**Fix.** A context has the size of its batch, but at least 8 events. The workloads and checks are unchanged.
