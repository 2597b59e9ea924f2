# `quota` and `info` hung if they started while no metadata server was up

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** The command failed after 60 s with `map epoch=10 did not arrive`, although the servers were back after 3 s.

**Cause.** Registration waited for a relay only for the roles client and consumer. An administrator's client got an empty list, and never
polled for the map.

**Fix.** Only a server registers without a relay.

**Test.** `MapFollowerTest.NoRoleThatNeedsARelayRegistersWithoutOne` fails without the fix. **Cost:** none.
