# Small differences of the libraries from Linux

**Found by** an independent test of the clients, by a model.

- `mkdir`, `symlink` and `link` of a path that ends with `.` or `..` gave `EINVAL`, because the name went to the shard's
  validation. They now resolve the path and give `EEXIST`.
- Python passed modes and flags to ctypes unchecked, which truncated them to 32 bits. They now give `EINVAL`.

**Tests.** `test_creation_of_a_dot_entry_fails_as_on_a_local_file_system`, `test_modes_and_flags_are_not_truncated`.
