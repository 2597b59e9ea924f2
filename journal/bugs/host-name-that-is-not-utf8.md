# A host name that is not UTF-8 kept a client from connecting

**Found by** an independent test of the operator's commands, by a model.

**Cause.** The name is a protobuf string in the client's description, so the map service could not parse the request. The mount point is already a byte field.

**Fix.** The client sends such a name with hexadecimal escapes. **Cost.** None. **Test.** `test_host_name_may_be_invalid_utf8`.
