# An unrelated read discarded the data of a direct read into a mapping

**Found by** an independent test of [another fix](plain-read-into-an-inherited-mapping.md), by a model. A process read from a slow source into its mapping, while another user read a file of their own.
In 14 of 30 rounds, pages kept their old bytes without an error. Release 0.3.0 lost 9 of 30 if that user had a mapping.

**Cause.** After the mount has copied a read's data to the buffer's current pages, it must not merge the kernel's copy from the dropped ones. It ignored every change of any watched page
during that reply, also one that another read made at the same time.

**Fix.** The mount finds the file ranges of the buffer in `/proc/TID/maps`, and ignores only those bytes. It copies nothing for a buffer outside its mappings.
Ignoring the changes that equal the reply's data would still lose a second read of the same source.

**Cost.** Such a read waits for a worker that reads its process's mappings. It no longer compares all watched pages twice.

**Test.** `KeepsAConcurrentStoreBesideTheIgnoredBytes`. The original case loses nothing in 30 rounds of either form.
