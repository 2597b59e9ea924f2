# The map leader compared failure domains with a destroyed string

**Found by** AddressSanitizer, in `test_hosts_lost[silence-leaders]`.

**Symptom.** `stack-use-after-scope` in `ServerMonitor::ChooseWitnesses`, which aborted the map leader when a server was late.
No wrong behavior was seen in a release build. There the leader could have chosen a witness in its own domain, and a
domain name of more than 15 bytes was read from freed memory.

**Cause.** `absl::flat_hash_set<std::string_view> set = {string}` selects Abseil's constructor from `initializer_list<std::string>`.
The list holds a copy, which ends with the statement.

**Fix.** The set starts empty, and `insert` adds a view of the original. No other Abseil container of views is initialized from a list.

**Test.** Under ASan, `HostLossSimulationTest.AnyDomainOfFiveStallsCallsForAtMostFiveSeconds/Silent` aborts without the fix.
