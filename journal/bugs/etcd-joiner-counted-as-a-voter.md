# No map leader for two minutes while all etcd members ran

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** Four members restarted just as the fifth began to rejoin. Two started etcd, got no quorum with the joiner, and the other two waited for 120 s.

**Cause.** Only a bare majority starts ([etcd-cold-start.md](../etcd-cold-start.md)), and any running etcd counted toward it. The joiner has no log.
Presumably the others had not stored the commit of its addition, and so did not count its vote; that was not confirmed.

**Fix.** A running member that has listed itself as never started for 5 s does not count. The delay is for a restarted member, which lists itself like that
during its replay. Admitting a further member after any timeout was rejected: on a slow host, three outdated logs could then elect a leader.

**Cost.** That outage still lasts about 16 s, because the search for a quorum waits 15 s.

**Test.** `EtcdAdmissionTest`.
