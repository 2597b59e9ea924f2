# Writes after `accept-loss` were lost with their writer

Found by an independent test of the operator's tools, by a model. A file stayed open through the loss of its group. Its writer continued,
and died before its next commit. None of the later writes was readable.

A stream's recovery stops at the first missing write. Only a journal's recovery skipped the writes whose loss was accepted. A file's now
does so too, if one of its segments is in such a group. `fsck` lists the file as before.

Test: `test_write_after_an_accepted_loss_outlives_its_writer`.

Cost, shown by another independent test: the skipped writes now read as zeros inside the file, instead of shortening it. Their offsets
were lost with them, so they cannot give `EIO` (`test_accepted_loss_of_a_write_gives_no_zeros`, an expected failure).
