# The feed's examples omitted files

**Found by** a model that followed the manual. Both examples skipped a path that is not UTF-8. The indexing service also skipped a hard link, and a directory that was moved into `/runs`.

**Cause.** The service read only `path`, not `path_base64`, and only `write` and `rename` records, of which a directory has one. In the query, `LIKE` matches no BLOB.

**Fix.** The service decodes both fields, selects `link` and `exchange` too, and lists a renamed directory on a mount. It does so after every rename, because the listing of an earlier one finds nothing
if the directory has moved again. The query casts the path to text.

**Tests.** `test_indexing_service_of_the_manual` and `test_index_query_of_the_manual_finds_a_name_that_is_not_utf8`.
