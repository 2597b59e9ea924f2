# Two renames went wrong after another client moved an ancestor

**Found by** an independent test of the clients against a local disk, by a model.

- After a remote move of `a/b` to `b`, `rename("/a", "./a")` in `a/b/c` gave `EINVAL`. The kernel checks for a cycle in its
  own entries, and `DirectoryMover` corrected only the direct parent. The lookup of a rename's target now checks each
  directory between the two entries, in either direction. If one has moved, the call restarts, and first moves that entry.
  The call gives `ESTALE` if the mount cannot follow the move within 1 s.
- After a remote rename of `p` to `q`, `rename("/q/c", "../c")` in `p/c` made the working directory appear deleted: the
  kernel had two nodes of `c`, and marked the target as dead. The call now restarts with private nodes. That unhashes
  the entries of `c`, so `getcwd` in it gives `ENOENT` until the next lookup of its path.

**Tests.** `test_rename_accepts_a_former_ancestor`, `test_rename_to_the_same_name_keeps_the_directory`.
