# A removed metadata server added itself again

**Found by** an independent test of the operator's commands, by a model.

**Symptom.** A paused server was removed with `node remove`. When it ran again, it joined as a new instance instead of exiting with 3, as a storage node does.

**Cause.** It took every blocklisting without a successor for a reason to rejoin.

**Fix.** It exits if the map lacks its name, unless a `map restore` has happened since it joined: a restored map can lack a server that nobody removed.

**Cost.** None. **Tests.** `test_removed_metadata_server_exits_when_it_returns`, and `RemovedServerRejoinsAndServesOnlyAfterARestart`, which replaces a test that
expected the server to rejoin by itself, against the manual.
