# `statfs` hung without the map service

**Found by** an independent test of the core, by a model.

**Symptom.** `df`, `find`, `du` and `rm -r` hung on an established mount while the map servers were down.

**Cause.** The root's shard fetched the usage only on demand, so it had none if no `statfs` had followed its takeover.

**Fix.** It fetches the usage at its takeover and every 10 s. An outage that begins between a takeover and that
first reply still delays `statfs`; any other answer would be invented.

**Test.** `test_first_statfs_is_answered_without_the_map_service`. **Cost.** One request per 10 s in a cluster.
