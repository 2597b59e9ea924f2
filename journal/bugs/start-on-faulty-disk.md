# Starting a storage node on a full or faulty disk

## Full disk

With 0 bytes free, the node ended with SIGABRT inside RocksDB's open. The flush had been blamed for
such aborts, and had a check of the free space. The cause is RocksDB's text log: its writer asserts
that no earlier write has failed. Its errors now go to the process's log, and the node repeats its
start until the disk has space.

A free-space check before the open would race with other writers. A reserve file, deleted for the
start, would be taken at once by a writer that is still filling the disk; neither was built.

## Bad sectors

One unreadable container header kept the node down, and the only remedy was to erase all of it.
Damaged content was already handled everywhere, so an unreadable block now reads as zeros during the
start, and always fails the disk check: in the last commit it would otherwise pass for a torn write.
The identity file and RocksDB's files follow the same rule.

Giving up a container deletes a replica, which a loose cable must not cause. So a block gets five
attempts in one second, and more than 16 bad blocks stop the node before it removes any container.
That limit alone would not protect a node with few containers, so the device must also read back a new block.
Keeping the unreadable file was rejected: if it became readable again, its sequence numbers could
collide with newer ones.

The first version rebuilt the index after any read error. A test that failed every read on three nodes
then left no member that passed the disk check, and the shards never recovered. The index now needs the
same device check, and a second failure.

A scrub finds a lost container's segments at 32 MB/s, which is six days for 16 TiB. A pass over the
index now reports them without reading any data.
