# `status --wait` reported `ok` with three of four storage nodes silent

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A rolling restart continued although no write could complete.

**Cause.** The leader pinged each server, but used only a refused connection. A silent node is down after 6 s, and the command needs only 1.5 s without a problem.

**Rule and fix.** That gate needs positive evidence from each server. Its status now names a server whose ping has timed out and whose heartbeat is
overdue. Both hold by the command's last request for any server that was silent at its start. The timeout of 0.5 s alone was rejected, because
one late answer among thousands of busy nodes would restart the wait.

**Test.** `StrictStatusTest`. **Cost.** None.
