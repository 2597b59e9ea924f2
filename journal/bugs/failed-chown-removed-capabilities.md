# A `chown(-1, -1)` that failed removed a setuid file's capabilities

**Found by** an independent test of the mount's fixes, by a model, which compared 600 calls with a local disk. No release had it.

**Cause.** With [`FUSE_HANDLE_KILLPRIV`](chown-undid-a-chmod.md), the kernel no longer checks that the caller may clear the set-ID bits. It removes `security.capability` first, and only the next request failed.

**Rule and fix.** A refused call has no effect. The removal now makes that check itself if its call is a `chown`. Without set-ID bits, Linux lets any user do this, and so does the mount.

**Cost.** A read of `/proc` for each removal of capabilities.

**What remains.** The `chown` of a 32-bit program is not recognized, and still removes them. It succeeds, and keeps the set-ID bits unless it is the owner's.

**Test.** `test_empty_chown_removes_capabilities_only_if_it_succeeds`.
