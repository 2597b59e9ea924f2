# A read of a fragmented file restarted without a bound

**Found by** an independent test of the storage path, by a model.

**Symptom.** While two clients appended 16-byte lines to a log, one read of 128 KiB took 2.4 and 12 s instead of 0.07 s.

**Cause.** A read needs all its extents at one `content_version`, and a response had at most 2,048. Each append discarded
the pages that the reader already had.

**Fix.** An inode counts its commits that only append. If all commits between two of its states were appends, a client keeps
the extents below the earlier size. After any other change the read still starts again, but with four times the page size,
up to 262,144 extents. The counter is a new protobuf field, and 0 in older inodes, which is correct: only differences count.

| Option | Result |
| --- | --- |
| Only larger pages | Not enough: a library reads a whole log in one call, with any number of extents |
| Block the writers while a reader fetches pages | Not built: a paused reader would stop them until its eviction |

**What remains.** One read of more than 262,144 extents still restarts for as long as another client keeps overwriting the file.

**Tests.** `FragmentedReadTest.EndsBesideAppends` and `EndsBesideOverwrites`, which time out without the fix. A third case compares
reads with a model after random appends and overwrites.

**Cost.** Three or four bytes per written inode. A response beside overwrites can have about 13 MB.
