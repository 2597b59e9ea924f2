# JSON output lost the bytes of a path that is not UTF-8

**Found by** an independent test of the operator's tools, by a model. The documented backup of quotas could not restore such a path.

**Cause.** The JSON writer replaces invalid bytes with U+FFFD.

**Fix.** Each such member also appears with the suffix `_base64`, as in the feed.

**Test.** `test_json_output_keeps_a_path_that_is_not_utf8`. **Cost.** None.
