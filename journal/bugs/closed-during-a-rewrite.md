# The feed reported `closed` while the file was being rewritten

**Found by** an independent test of the feed, by a model. The case with a mapping was found while reading the fix.

**How it showed.** After a close and an immediate open with `O_TRUNC`, a record had `close_reason` `closed` and size 0,
although the second open had yet to write. It needed a file that another client had read, or that had been mapped.

**Cause.** A truncation waited for the earlier stream's end. But a shared or revoked stream reports the close in a later
`CloseFile` request, which the truncation overtook. For a page stream it did not wait at all, because the release of
pages can wait for the truncation.

**Fix.** A truncation and a new stream wait for the file's `CloseFile` requests. That cannot deadlock: the request revokes
only `READ` grants, whose release waits for no operation. A page stream that is still releasing its pages leaves the
report to the next close, so the two opens get one record, as if they had overlapped.

**Cost.** Such a truncation or first write waits for one more commit.

**Tests.** `test_truncation_follows_the_close_of_a_shared_stream` and
`test_release_of_a_page_grant_reports_no_later_truncation`, which both failed before.
