# A mapping showed zeros below the size of `fstat`

**Symptom.** A program that followed a growing file with `fstat` and `mmap` read zeros for another client's append that had not returned yet.

**Cause.** The shard commits an append before it asks the other mounts to drop their pages. A `stat` in between had the new size, while the hidden inode still had the last page, with zeros after the old end.

| Option | Verdict |
| --- | --- |
| A `stat` drops all pages of an older version, as a `read` does | A reader beside a writer of its own mount would lose its whole mapping at each `fstat` |
| **A `stat` or `SEEK_END` drops only the pages that were loaded with zeros below its size** | Chosen |

A page read that is in flight has no such record yet. It is repeated if a `stat` has meanwhile returned a size beyond its data, so no `stat` waits for a storage node. The drop cannot deadlock: it waits for no held
read, no hidden page read waits for a getattr, and the mount's own refreshes skip it.

**Result.** Three processes mapped the tail of a file that another mount extended by 700 bytes at a time, for 15 s on a loaded machine. Before, 1,377 of 13,300 loads had zeros. After, none of 13,500 did.

**Tests.** `MappingHasEachAppendBelowTheSizeOfAStat` fails without the drop, and `PageReadThatAStatOvertakesIsRepeated` without the repetition.
`test_mapping_has_each_append_that_fstat_includes` has the race on real mounts.
