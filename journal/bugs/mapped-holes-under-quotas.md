# Stores to holes exceeded a quota

**Found by** a model's audit of the documents, which stated the first case as a limit. Reading the code gave the others.

**Symptom.** Under a limit of 8 MiB, programs that got no error stored 12 to 32 MiB.

**Cause.** A page stream reserves quota for the holes in its loaded pages, but assumed that only writebacks change the file.

| Change while the file is mapped | Wrong assumption |
| --- | --- |
| A `write` beyond the end | It consumed the reservation of the loaded holes |
| A `write` to holes that were not loaded | The loaded holes counted as filled |
| `ftruncate`, a hole punch, or a `write` that leaves a hole | The stream kept the hole count of its start, so new holes needed no quota |

**Fix.** `FileStream::ReserveBesidePages` reserves each write in addition to the loaded holes, and counts the holes that it
adds. If that fails, the page grant ends, which frees the holes without a store, and the write is tried once more. After a
truncation or a hole punch, the next page load starts a new stream. A file without holes needs no reservation to be mapped.

**Rejected.** Ending the page grant at every write is simpler, but a continuous writer would starve a thread that faults.

**Test.** `test_mount_mapping_space.py`. All four scenarios exceeded the quota at 7726553.

**Cost.** Under a quota, one new stream per truncation of a mapped file. Not measured.
