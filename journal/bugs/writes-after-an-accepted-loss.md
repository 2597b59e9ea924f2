# Writes after `accept-loss` were lost with their writer

Found by an independent test of the operator's tools, by a model. A file stayed open through the loss of its group. Its writer continued,
and died before its next commit. None of the later writes was readable.

A stream's recovery stops at the first missing write. Only a journal's recovery skipped the writes whose loss was accepted. A file's now
does so too, if one of its segments is in such a group. `fsck` lists the file as before.

Test: `test_write_after_an_accepted_loss_outlives_its_writer`.

## The lost writes read as zeros or older bytes

Found by a model's independent test of that fix. The offsets of lost writes are lost with them, so no extent could give `EIO`.

Fix: the recovery stores in the inode the ranges that a lost write may have changed, and the shard describes them to clients as
extents of a group that does not exist. They cover the whole file except the writes after the last gap. Without a gap, the lost
writes may be the last ones, so they cover the whole file unless a write in a segment from after the loss was recovered.
A later write makes its range readable, and `truncate -r` the whole file. Replacing the extents was rejected: it deletes intact data.

Tests: `test_accepted_loss_of_a_write_gives_no_zeros` and `test_accepted_loss_of_a_last_write_gives_no_older_bytes`.

Cost: an intact file that was open in such a group can give `EIO` until `truncate -r`. Limit: lost last appends only shorten the file.

## A test's premise

`test_accepted_loss_of_a_write_gives_no_zeros` failed once on a busy machine, where the writer's 3 s commit preceded the fault. A committed
lost write rightly keeps giving `EIO`. A delay of 4 s reproduced that. The test now repeats its setup until the write is uncommitted.
