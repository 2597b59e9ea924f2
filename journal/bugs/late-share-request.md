# A late share request kept a deleted file's segments

**Found by** an independent review of the metadata server, by a model.

**Symptom.** A clone between shards timed out while the source's shard waited for a checkpoint. The source's space did not return when it was
removed, but 5 minutes after that shard's last takeover.

**Cause.** The request waited for journal space, and the release of its token passed it. Only the audit removed the token, and each failover restarted the audit's interval.

**Rule.** A released token is never added again, and periodic repair does not depend on how long one server runs.

**Fix.** An authority remembers the last 65,536 released tokens, and refuses them. A request does not outlast its server, so memory suffices.
The audits run at multiples of 5 minutes of the wall clock.

**Tests.** `CloneTest.ShareAfterItsReleaseIsRefused` and `FailoversDoNotPostponeTheAudit`. `DuplicateShareAfterItsReleaseIsRemoved` now restarts the authority first, so that it still needs the audit.
