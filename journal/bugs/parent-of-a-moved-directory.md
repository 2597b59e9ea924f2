# `..` led to the old parent after another client's move

**Found by** a model's audit of the documents.

**How it showed.** A process stayed in a directory that another client moved. Its relative paths with `..` then read and
changed files below the old parent.

**Cause.** The kernel resolves `..` from its own entries. The mount gives a directory a new node at each location, so nothing
moved the old node's entry.

**Fix** (`fuse/directory_mover.h`). A walk sends a getattr before it follows `..`, and the attributes include the parent. If that
differs from the kernel's, the reply waits while a worker looks up the new path. That lookup alone gets the old node, so the kernel
moves the entry, which also corrects `getcwd`. The names come from the mount's nodes, or else from a listing of each parent.

- If the new name already has a node, replacing it would detach its users and submounts. The old entry then gets a temporary name
  in the new parent, which is invalidated at once. `..` is right, and `getcwd` gives `ENOENT` as before.
- The kernel's move only tries its locks, so the worker repeats it for 10 s. Callers wait for the first second.
- A rename sends getattrs while it holds those locks, so those do not wait.
- If the entry cannot move, for example out of a subdirectory mount, the same call's getattr of the old parent gives `ESTALE`.
  An independent test of this fix, by a model, got that error for a rename into the old parent. It now needs a path that may have `..`
  (`test_rename_from_a_directory_that_left_a_subdirectory_mount`).

Rejected: failing each getattr of the moved directory, which breaks its plain use, and returning the old node to any lookup,
which brings back the faults in `fuse-adapter.md`.

**What remains.** `getcwd` sends no request, and a rename within one parent is not detected. While an entry cannot move, a call
that ends at `..` and checks no permission there, such as `open` with `O_PATH` or `chmod`, still reaches the old parent.

**Tests.** `test_mount_moved_directories.py`; all 6 cases failed before.

**Cost.** One hash lookup per getattr. The first use of a moved directory can list its new ancestors, and wait for up to 1 s.

## `ESTALE` on a busy machine

`test_rename_from_a_directory_that_left_a_subdirectory_mount` failed once at a load average above 100. By reading, the check for `..` in
the call's paths gave up after 50 ms, and then assumed one. It now waits 5 s. The failure was not reproduced, and the change has no test of its own.
