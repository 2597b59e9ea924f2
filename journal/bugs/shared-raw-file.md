# Threads overwrote each other's writes through one `RawFile`

**Found by** an independent test of the clients, by a model. Four threads wrote 200 lines through one unbuffered Python file, and 197 remained.

**Cause.** Each call read the position, waited for the cluster, and then advanced it. Reads and `seek` had the same race.

**Fix.** A lock covers each call that uses the position. `pread` and `pwrite` stay concurrent.

**Test.** `test_threads_write_and_read_each_record_once` fails without the fix.
