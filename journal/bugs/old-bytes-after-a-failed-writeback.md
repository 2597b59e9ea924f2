# Another client read old bytes after a failed writeback

**Found by** an independent test of the known issues, by a model. A process stored to 16 MiB of mapped pages on full nodes, which exceeds the reserve.
Another mount then read the old bytes without an error, and later got `EIO`. Its own write in between became unreadable too.

**Cause.** A failed write ended its stream at once, and with it the page grant. The mount [reported the lost ranges](lost-stores.md) only afterwards.

**Rule.** A page grant lasts until each of its dirty pages is written or reported as lost.

**Fix.** A writeback that is refused for space no longer cuts the release of the pages short. The stream fails all later writes without sending them,
so none waits for its end. The first report commits the stream and deregisters the refused write's segments, so no recovery applies it after a truncation.

**Cost.** The waiting client also waits for the reports, one journal commit for each writeback, and for the scan that finds the processes for `SIGBUS`.
Those count toward the revocation's 12 s. With 600 MiB of dirty pages on an overloaded host, all 30 sampled pages gave the store or `EIO`.

**Test.** `test_read_that_causes_a_failed_writeback_gets_no_old_bytes`.

## A regression of the fix

An independent test of it, by a model, stored to every second page of 64 MiB. The 7,000 reports took over a minute, and the mount was evicted. The grant now ends 8 s after the
refusal at the latest (`test_scattered_stores_on_full_nodes_evict_no_mount`). Beyond that, other clients read the old bytes until the report.
So [the reports are now merged](scattered-lost-stores.md), and cover only the changed bytes.
