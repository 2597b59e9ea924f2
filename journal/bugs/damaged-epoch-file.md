# A damaged `epoch` file halted the map service

**Found by** an independent test of the operator's tools, by a model. One flipped bit raised the epoch on a metadata server's disk.
At that server's start, the map service concluded that etcd had lost epochs, and halted until `map restore`.

**Cause.** The file had no checksum. A storage node's `identity` and its copies of the map have one.

**Fix.** The file now has a CRC32C, and a server ignores it after a mismatch. That of an earlier release is trusted once, at the upgrade.

**Test.** `test_damaged_epoch_of_a_metadata_server_does_not_halt_the_map` fails without the fix. There is no cost.

## A damaged separator

An independent test of that fix, by a model, flipped the bit that turns the space into `0`. If the checksum had no letter, the file was one number,
as in an earlier release, and halted the service. The checksum now has the label `crc32c=`. The test's case `separator` fails without it.
