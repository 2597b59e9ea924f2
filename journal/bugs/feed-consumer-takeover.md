# Another process or key released a consumer's records

**Found by** a review of the documented limits against the promise of no gaps, by a model.

## How it showed

1. Any consumer key could run `feed deregister` or `feed ack` for any consumer, which destroyed its backlog.
2. A library consumer that spent more than 4 s on a batch lost its name to a second process.
3. A failover forgot the leases. The name went to whichever process acknowledged first, and a fenced
   process could acknowledge again.
4. A fenced process that opened a new reader started after the other's acknowledgement, without an error.

## Cause

A cursor had no owner. Only reads renewed a lease, and the holder was only in the shard's memory.

## Fix

- A cursor stores the name of the key that registered it, and refuses other consumer keys. The admin key
  may change any cursor, or assign it to a key. A cursor of 0.1.0 goes to the first key that acknowledges.
- A connection renews its leases every second while it exists. An unreachable Python `Feed` is closed, so
  that it does not keep a name.
- A cursor stores its last holder, and a takeover of the shard renews that holder's lease. A request says
  whether its sender has held the lease, and gets `EBUSY` if the stored holder is another.

The two fields follow the three of 0.1.0, which ignores them, so the format's version is unchanged.

## What cannot be fixed

After a process has ended, its restart and another process with the same name and key send the same
requests. A shard that refused one would refuse the other, and the consumer could never resume. That
covers `feed ack` scripts too. Something must differ, and a key of its own now is enough.

## Tests and cost

`test_feed_consumers.py` and `FeedServiceTest.IdleInstanceKeepsItsLeaseAcrossFailover`. The unit test
that expected the takeover of an idle consumer became a test with a paused process.
`test_known_issues_feed.py` shows the remaining case.

Each connection sends one small request per second for each consumer and shard that it has acknowledged.
Changing a consumer's key needs `feed register NAME --key KEY`.

## Workers on several hosts

An independent test of this fix, by a model, found that workers with a key per host could no longer share a consumer. `--key` now
takes a list (`test_workers_with_different_keys_share_a_consumer`). It also found that a connected process does not hold a shard on
which it has not yet acknowledged, such as a new one. That was [fixed later](../feed-reader-leases.md).

## A false takeover after a rollback

An independent test of the feed, by a model, found that the only consumer process got `EBUSY` after `node accept-loss`. The rollback had
restored its predecessor as the holder. Each change of the holder now gets a lease id, which no rollback reuses, and a request carries the
sender's last one. Only a higher id is a takeover. Clearing the holder at a rollback would have forgotten real takeovers too.
The test is `test_rollback_to_an_earlier_lease_holder_is_no_takeover`. A cursor is 8 bytes larger.

An independent test of that fix, by a model, found that a restored holder could consume records without `EBUSY` for its successor,
because it kept its old id. Each acknowledgement that advances the cursor now gets a new id too. The test is
`test_records_that_a_restored_lease_holder_consumes_are_a_takeover`.
