# An unlock up to 2^63 - 1 also released the last byte

**Found by** an independent test of the mount, by a model.

**Symptom.** After an unlock with `l_start = 0` and `l_len = 2^63 - 1`, another client could lock the byte at that offset.

**Cause and fix.** The end of a range is exclusive, but the client took an end of `INT64_MAX` for the whole file. Only a larger end now counts. No other comparison
of a lock's end has that bound. It costs nothing.

**Test.** `test_unlock_before_the_last_byte_keeps_that_byte`, which failed before.
