# Open files wrote beyond a quota after `quota set` had returned

**Found by** an independent test of the operator's commands, by a model.

**Symptom.** A tree had 256 MiB when its new quota of 128 MiB became active, and an open file still took 128 KiB of appends.

**Cause.** A stream that opened during the count reserved bytes against the partial usage. Only the count of a nested quota closed the streams at its end.

**Fix.** Every count does. **Cost.** `quota set` on a new tree waits for its writers once more. **Test.** `NoReservationOutlivesTheCount`.
