"""The judge accepts valid histories and rejects each kind of violation."""

from dataclasses import replace

import pytest

from checker import feed_checks, judge
from checker.audit_checks import AuditChecker
from checker.history import (
    BLOCK_SIZE,
    CORRUPT_TOKEN,
    HOLE_TOKEN,
    JsonObject,
    Operation,
    make_block,
    parse_blocks,
)
from checker.mapping_checks import CounterAccess, check_counter_accesses

LINK = Operation("a", 0, "test-key", "link", 0, 1)
APPEND = Operation("b", 0, "test-key", "append", 10, 20)
UNLINK = Operation("c", 0, "test-key", "unlink", 10, 20)
RENAME = Operation("d", 0, "test-key", "rename", 10, 20, name_index=1, source_index=0)
REFUSED_APPEND = replace(APPEND, variant="aio", error="EINTR")
REFUSED_OVERWRITE = replace(REFUSED_APPEND, kind="overwrite")
REMOTE_TRUNCATION = Operation("t", 1, "test-key", "truncate", 5, 15, block_index=1)
TRUNCATING_OPEN = replace(APPEND, kind="truncate", variant="open")
SEEK = Operation("s", 0, "test-key", "stat", 30, 31, variant="seek", size=BLOCK_SIZE)


def make_read(start_ns: int, tokens: str, name_index: int = 0) -> Operation:
    blocks = [HOLE_TOKEN if token == "0" else token for token in tokens]
    return Operation("r", 1, "test-key", "read", start_ns, start_ns + 1, name_index, tokens=blocks)


VALID_HISTORIES = {
    "concurrent_reads": [APPEND, make_read(11, "a"), make_read(15, "ab")],
    "late_effect": [replace(APPEND, error="EIO"), make_read(30, "a"), make_read(40, "ab")],
    "no_effect": [replace(APPEND, error="EIO"), make_read(30, "a")],
    "enospc": [replace(APPEND, error="ENOSPC"), make_read(30, "a")],
    "extension": [replace(APPEND, kind="truncate", block_index=2), make_read(30, "a0")],
    "sparse_write": [replace(APPEND, kind="overwrite", block_index=2), make_read(30, "a0b")],
    "hole": [replace(APPEND, kind="punch"), make_read(30, "0")],
    "atomic_rename": [RENAME, make_read(11, "a"), make_read(15, "a", name_index=1)],
    "refused_append": [REMOTE_TRUNCATION, REFUSED_APPEND, make_read(30, "a")],
    "refused_overwrite": [REMOTE_TRUNCATION, REFUSED_OVERWRITE, make_read(30, "a")],
    "truncating_open": [TRUNCATING_OPEN, make_read(30, "")],
    "seek_to_end": [APPEND, replace(SEEK, size=2 * BLOCK_SIZE)],
}
INVALID_HISTORIES = {
    "lost_write": [APPEND, make_read(30, "a")],
    "repeated_write": [APPEND, make_read(30, "abb")],
    "stale_read": [APPEND, make_read(11, "ab"), make_read(15, "a")],
    "read_before_write": [APPEND, make_read(5, "ab")],
    "write_after_enospc": [replace(APPEND, error="ENOSPC"), make_read(30, "ab")],
    "non_atomic_rename": [RENAME, make_read(11, "a", name_index=1), make_read(15, "a")],
    "two_exclusive_links": [replace(LINK, token="b")],
    "lost_truncation": [replace(APPEND, kind="truncate"), make_read(30, "a")],
    "stale_size": [APPEND, Operation("s", 1, "test-key", "stat", 30, 31, size=BLOCK_SIZE)],
    "unlink_without_space": [replace(UNLINK, error="ENOSPC")],
    "lost_file": [replace(APPEND, error="ENOENT")],
    "read_after_unlink": [UNLINK, make_read(30, "a")],
    "append_after_eintr": [REMOTE_TRUNCATION, REFUSED_APPEND, make_read(30, "ab")],
    "overwrite_after_eintr": [REMOTE_TRUNCATION, REFUSED_OVERWRITE, make_read(30, "b")],
    "append_that_overwrites": [replace(APPEND, variant="aio"), make_read(30, "b")],
    "lost_truncating_open": [TRUNCATING_OPEN, make_read(30, "a")],
    "stale_seek_to_end": [APPEND, SEEK],
}


@pytest.mark.parametrize("name", VALID_HISTORIES)
def test_valid_history_is_accepted(name: str) -> None:
    assert not list(judge.check_linearizability([LINK, *VALID_HISTORIES[name]]))


@pytest.mark.parametrize("kind", ["truncate", "punch"])
@pytest.mark.parametrize("block_index", [0, 1])
@pytest.mark.parametrize("may_fill_feed", [False, True])
def test_enospc_is_accepted_only_for_a_full_feed_and_no_deleted_data(
    kind: str, block_index: int, may_fill_feed: bool
) -> None:
    refused = replace(APPEND, kind=kind, block_index=block_index, error="ENOSPC")
    violations = list(judge.check_linearizability([LINK, refused], may_fill_feed))
    assert (violations == []) == (may_fill_feed and block_index == 1)


@pytest.mark.parametrize("name", INVALID_HISTORIES)
def test_invalid_history_is_rejected(name: str) -> None:
    assert list(judge.check_linearizability([LINK, *INVALID_HISTORIES[name]]))


@pytest.mark.parametrize(
    ("client", "start_ns", "append_end_ns", "is_valid"),
    [(0, 35, 32, True), (0, 35, 20, False), (1, 35, 32, False), (0, 41, 32, False)],
)
def test_size_may_be_stale_only_during_an_own_truncation_that_overlaps_a_remote_change(
    client: int, start_ns: int, append_end_ns: int, is_valid: bool
) -> None:
    append = replace(APPEND, client=1, end_ns=append_end_ns)
    truncation = Operation("t", 0, "test-key", "truncate", 30, 40, block_index=3)
    stat = Operation("s", client, "test-key", "stat", start_ns, start_ns + 1, size=BLOCK_SIZE)
    assert (not list(judge.check_linearizability([LINK, append, truncation, stat]))) == is_valid


@pytest.mark.parametrize("block_count", [1, 2, 3])
def test_seek_is_exact_beside_another_call_after_a_remote_truncation(block_count: int) -> None:
    truncation = replace(APPEND, client=1, kind="truncate", block_index=2)
    history = [LINK, truncation, make_read(30, "a0"), replace(SEEK, size=block_count * BLOCK_SIZE)]
    assert (not list(judge.check_linearizability(history))) == (block_count == 2)


@pytest.mark.parametrize(
    "history, is_valid",
    [
        ([REMOTE_TRUNCATION, REFUSED_APPEND], True),
        ([REMOTE_TRUNCATION, replace(APPEND, error="EINTR")], False),
        ([REFUSED_APPEND], False),
        ([replace(REMOTE_TRUNCATION, client=0), REFUSED_APPEND], False),
        ([replace(REMOTE_TRUNCATION, key="other"), REFUSED_APPEND], False),
        ([replace(REMOTE_TRUNCATION, end_ns=6), REFUSED_APPEND], False),
        ([replace(REMOTE_TRUNCATION, end_ns=6), REFUSED_OVERWRITE], True),
        ([replace(REMOTE_TRUNCATION, start_ns=30, end_ns=31), REFUSED_OVERWRITE], False),
        ([REMOTE_TRUNCATION, replace(REFUSED_APPEND, error="ESTALE")], False),
        ([REMOTE_TRUNCATION, REFUSED_OVERWRITE, replace(REFUSED_APPEND, error="ESTALE")], True),
        ([REMOTE_TRUNCATION, REFUSED_APPEND, replace(REFUSED_OVERWRITE, error="ESTALE")], False),
    ],
)
def test_only_an_aio_write_at_a_former_end_may_be_refused(
    history: list[Operation], is_valid: bool
) -> None:
    assert (not list(judge.check_completion(history, set()))) == is_valid


def test_partial_blocks_are_rejected() -> None:
    first, second = make_block("a", 64), make_block("b", 64)
    content = first + first[:32] + second[32:] + second[:63]
    assert parse_blocks(content, 64) == ["a", CORRUPT_TOKEN, CORRUPT_TOKEN]


def test_calls_must_return_and_only_evicted_clients_may_fail() -> None:
    assert list(judge.check_completion([replace(APPEND, end_ns=None)], {0}))
    assert list(judge.check_completion([replace(APPEND, error="EIO")], {1}))
    assert not list(judge.check_completion([replace(APPEND, error="EIO")], {0}))


def test_enospc_without_a_full_pool_is_a_violation() -> None:
    assert len(list(judge.check_space([APPEND, replace(APPEND, error="ENOSPC")]))) == 1


def test_estale_is_a_violation() -> None:
    move = replace(RENAME, object_type="directory", error="ESTALE")
    assert list(judge.check_completion([move], set()))


@pytest.mark.parametrize("numbers", [[1, 2, 3], [1, 3], [1, 2, 2, 3], [2, 1, 3], [2, 3], [1, 2]])
def test_feed_must_be_consecutive(numbers: list[int]) -> None:
    records = [{"shard": 0, "record": number} for number in numbers]
    violations = list(feed_checks.check_feed_sequence(records, {"0": (1, 3)}))
    assert bool(violations) == (numbers != [1, 2, 3])


@pytest.mark.parametrize(
    "types", ["link unlink", "link", "unlink link", "link link unlink", "link unlink rename"]
)
def test_feed_must_match_the_operations(types: str) -> None:
    records: list[JsonObject] = [{"type": "create", "name": "test-key.a.tmp"}]
    records += [{"type": kind, "name": "test-key.0"} for kind in types.split()]
    rows = [{"shard": 0, "record": 1, **record} for record in records]
    violations = list(feed_checks.check_feed_changes([LINK, UNLINK], rows, "test"))
    assert bool(violations) == (types != "link unlink")


@pytest.mark.parametrize("versions", [[1, 2], [1], [2, 1], [1, 2, 2], []])
def test_feed_must_end_with_the_final_size(versions: list[int]) -> None:
    records = [{"inode": 7, "attributes": {"version": value, "size": value}} for value in versions]
    stat = replace(LINK, kind="stat", inode=7, size=2)
    assert bool(list(feed_checks.check_feed_sizes([stat], records))) == (versions != [1, 2])


@pytest.mark.parametrize(("acquired_ns", "expected_count"), [(21, 0), (19, 1)])
def test_locks_must_exclude_each_other(acquired_ns: int, expected_count: int) -> None:
    intervals = [[10, 20], None, [acquired_ns, 30]]
    locks = [replace(LINK, kind="lock", held_interval_ns=interval) for interval in intervals]
    assert len(list(judge.check_lock_exclusion(locks))) == expected_count


def make_event(event_type: str, epoch: int) -> JsonObject:
    return dict(type=event_type, epoch=epoch, instance_id=1, object_id=2, barrier_epoch=5)


@pytest.mark.parametrize(
    ("events", "expected_count"),
    [
        ([make_event("append_applied", 4), make_event("grant_used", 5)], 0),
        ([make_event("append_applied", 5)], 1),
        ([make_event("epoch_adopted", 5), make_event("append_applied", 4)], 1),
        ([make_event("epoch_adopted", 5), make_event("epoch_adopted", 4)], 1),
        ([make_event("grant_used", 4)], 1),
        ([make_event("grant_issued", 5), make_event("grant_used", 4) | {"barrier_epoch": 0}], 1),
        ([make_event("grant_issued", 5), make_event("state_used", 4) | {"barrier_epoch": 4}], 0),
        ([make_event("state_used", 4)], 1),
        ([make_event("grant_released", 0)], 1),
    ],
)
def test_audit_trace_violations(events: list[JsonObject], expected_count: int) -> None:
    checker = AuditChecker([lambda: events, lambda: [make_event("blocklisted", 5)]])
    assert len(list(checker.check_traces())) == expected_count


@pytest.mark.parametrize(
    ("values_by_start_ns", "is_valid"),
    [
        ({0: 0, 12: 0, 14: 1, 30: 1}, True),
        ({30: 0}, False),
        ({12: 1, 14: 0}, False),
        ({0: 1}, False),
        ({30: 2}, False),
    ],
)
def test_loads_of_a_mapped_counter(values_by_start_ns: dict[int, int], is_valid: bool) -> None:
    accesses = [CounterAccess(counter_index=0, value=1, is_store=True, start_ns=10, end_ns=20)]
    for start_ns, value in values_by_start_ns.items():
        accesses.append(CounterAccess(0, value, False, start_ns, start_ns + 1))
    assert any(check_counter_accesses(accesses)) != is_valid
