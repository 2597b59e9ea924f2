# Symbolic links in the fsspec adapter

`rm(link, recursive=True)` deleted the files behind a link to a directory, and so did a pattern that
matched the link. `mv(file, "link/")` replaced the link.

The adapter had reported such a link as no directory, on the wrong guess that this keeps a removal from
following it. fsspec's `expand_path` lists its argument whatever its type. It also expands each match
again, so removing `fil[e]` removed `file`.

| Option | Result |
| --- | --- |
| Make `ls` not follow a link | Rejected: it breaks `ls` and `glob` of linked input directories |
| Copy `LocalFileSystem.rm` of fsspec 2022.11 | Rejected: it has no patterns, and fails on a link to a directory |
| Let `info` follow links, and give `rm` its own traversal by `lstat` | Chosen |

A seeded test runs 640 operations on both file systems and compares each result and tree. All four seeds
fail on the old adapter. Its reference differs from `LocalFileSystem` in `rm` of a link, and in `mv`,
which that version implements as a copy and a removal.

fsspec caches one file system object per thread, so each thread had its own client, sessions and cache.
The objects now share a client. Programs may close `file_system.client`, so the next use connects again.
