# A split directory's times missed a change after a clock stepped back

**Found by** the model that added the clock calls to a split directory's `stat`. The manual listed it as an exception.

**Symptom.** After a metadata server's clock was set back, a change in its partition left the directory's mtime and ctime
unchanged, because another partition had a higher time.

**Cause.** A `stat` skips the call that advances a shard's clock if that shard's last reported wall time, plus the time
since, is already beyond the result. A step back made that extrapolation wrong.

**Fix.** A reported wall time is now a guarantee: for one minute, the shard's timestamps advance from it with the monotonic
clock. After a step back, the shard reports no wall time until that minute has passed. Clients extrapolate only within it.

**Test.** `ClockSkewTest.ChangeAfterAClockStepsBackAdvancesTheTimes`, in which 5 of 30 changes were missed without the fix.

**Cost.** One more clock reading per response and per timestamp on a shard. If a clock that was ahead is corrected, the shard's
timestamps stay ahead for up to one minute longer, even if it changed nothing meanwhile.
