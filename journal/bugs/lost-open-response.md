# A lost response to an open kept an unlinked file

**Found by** an independent review of the metadata server, by a model.

**Symptom.** After a reset connection, a closed and unlinked file kept its space and quota until one mount ended.

**Cause.** Beside a shared writer, the open got `CAPABILITY_OPEN`, and its response was lost. The writer closed the file, so the repeated request
got `CAPABILITY_READ` instead. A client releases only the grants that it knows, and a shard cannot revoke `CAPABILITY_OPEN`.

**Rule.** The response to an open names every grant with which its client keeps the file.

**Fix.** `GrantOpen` repeats a held `CAPABILITY_OPEN` beside `CAPABILITY_READ`, so clients of earlier releases release it too. It keeps the
sequence number, because a release of that grant may be in flight.

**Remains.** From reading: if the repeated open fails, because the mode has changed meanwhile, the grant stays until the session ends or the client opens the file again.

**Test.** `OpenFileTest.RepeatedOpenReportsTheGrantOfItsLostResponse`.
