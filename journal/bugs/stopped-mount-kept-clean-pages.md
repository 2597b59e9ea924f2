# A stopped mount served outdated clean pages of most of its dirty files

**Found by** an independent test of the mount's fixes, by a model. No release had it.

**Symptom.** A process mapped 40 files and stored to each first page. After the mount was stopped and evicted, 28 of the last pages kept bytes that another client had overwritten.

**Cause.** The [bound on the watchdog's processes](watchdog-used-up-process-ids.md) gave all writable files 32 together. Isolating one dirty page of 4 MiB takes ten.

**Rule and fix.** A limit lies well above real use. That budget is now 2,048, like the other. The test of the bound had 32 in its assertion, and now has enough files to exceed the new budget.

**Rejected.** A few processes for each file do not isolate even one page. Charging only splits that find no clean half would keep the pages of files with a dirty header and a dirty tail.

**Cost.** A stopped mount can leave 4,096 blocked processes, and one or two for each file.

**Test.** `test_stopped_mount_drops_the_clean_pages_of_many_dirty_files`.
