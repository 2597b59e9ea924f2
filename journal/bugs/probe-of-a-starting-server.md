# `status --wait` reported three replicas beside an empty disk

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A storage node was restarted quickly with an empty disk, and could not reach the map service. `status --wait` succeeded.
Replacing three disks in turn that way lost all data.

**Cause.** A server listens before it joins. It answered the leader's probes with its name, which kept its dead instance up for over 20 s.

**Fix.** It answers with another name until it has the map and sends its start. The probe of each `status` then marks the old instance as down.

**Test.** `test_status_during_a_start.py`. **Cost:** none.
