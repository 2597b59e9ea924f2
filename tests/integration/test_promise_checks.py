"""The judge accepts valid histories and rejects each kind of violation."""

from dataclasses import replace

import pytest

from checker import judge
from checker.history import CORRUPT_TOKEN, JsonObject, Operation, make_block, parse_blocks
from checker.linearizability import is_linearizable

LINK = Operation("a", 0, "key", "link", 0, 1)
APPEND = Operation("b", 0, "key", "append", 10, 20)
UNLINK = Operation("c", 0, "key", "unlink", 10, 20)
RENAME = Operation("d", 0, "key", "rename", 10, 20, name_index=1, source_index=0)


def make_read(start_ns: int, tokens: str, name_index: int = 0) -> Operation:
    return Operation("r", 1, "key", "read", start_ns, start_ns + 1, name_index, tokens=list(tokens))


VALID_HISTORIES = {
    "concurrent_reads": [APPEND, make_read(11, "a"), make_read(15, "ab")],
    "late_effect": [replace(APPEND, error="EIO"), make_read(30, "a"), make_read(40, "ab")],
    "no_effect": [replace(APPEND, error="EIO"), make_read(30, "a")],
    "enospc": [replace(APPEND, error="ENOSPC"), make_read(30, "a")],
    "atomic_rename": [RENAME, make_read(11, "a"), make_read(15, "a", name_index=1)],
}
INVALID_HISTORIES = {
    "lost_write": [APPEND, make_read(30, "a")],
    "repeated_write": [APPEND, make_read(30, "abb")],
    "stale_read": [APPEND, make_read(11, "ab"), make_read(15, "a")],
    "read_before_write": [APPEND, make_read(5, "ab")],
    "write_after_enospc": [replace(APPEND, error="ENOSPC"), make_read(30, "ab")],
    "non_atomic_rename": [RENAME, make_read(11, "a", name_index=1), make_read(15, "a")],
    "two_exclusive_links": [replace(LINK, token="b")],
    "lost_file": [replace(APPEND, error="ENOENT")],
    "read_after_unlink": [UNLINK, make_read(30, "a")],
}


@pytest.mark.parametrize("name", VALID_HISTORIES)
def test_valid_history_is_accepted(name: str) -> None:
    assert is_linearizable([LINK, *VALID_HISTORIES[name]])


@pytest.mark.parametrize("name", INVALID_HISTORIES)
def test_invalid_history_is_rejected(name: str) -> None:
    assert not is_linearizable([LINK, *INVALID_HISTORIES[name]])


def test_partial_blocks_are_rejected() -> None:
    first, second = make_block("a", 64), make_block("b", 64)
    content = first + first[:32] + second[32:] + second[:63]
    assert parse_blocks(content, 64) == ["a", CORRUPT_TOKEN, CORRUPT_TOKEN]


def test_calls_must_return_and_only_evicted_clients_may_fail() -> None:
    assert list(judge.check_completion([replace(APPEND, end_ns=None)], {0}))
    assert list(judge.check_completion([replace(APPEND, error="EIO")], {1}))
    assert not list(judge.check_completion([replace(APPEND, error="EIO")], {0}))


@pytest.mark.parametrize("numbers", [[1, 2, 3], [1, 3], [1, 2, 2, 3], [2, 1, 3], [2, 3], [1, 2]])
def test_feed_must_be_consecutive(numbers: list[int]) -> None:
    records = [{"shard": 0, "record": number} for number in numbers]
    violations = list(judge.check_feed_sequence(records, {"0": (1, 3)}))
    assert bool(violations) == (numbers != [1, 2, 3])


@pytest.mark.parametrize(
    "types", ["link unlink", "link", "unlink link", "link link unlink", "link unlink rename"]
)
def test_feed_must_match_the_operations(types: str) -> None:
    records = [{"shard": 0, "record": 1, "type": kind, "name": "key.0"} for kind in types.split()]
    violations = list(judge.check_feed_content([LINK, UNLINK], records, "key"))
    assert bool(violations) == (types != "link unlink")


def make_event(event_type: str, epoch: int) -> JsonObject:
    return {"type": event_type, "epoch": epoch, "instance_id": 1, "barrier_epoch": 5}


@pytest.mark.parametrize(
    ("events", "expected_count"),
    [
        ([make_event("append_applied", 4), make_event("grant_used", 5)], 0),
        ([make_event("append_applied", 5)], 1),
        ([make_event("epoch_adopted", 5), make_event("append_applied", 4)], 1),
        ([make_event("epoch_adopted", 5), make_event("epoch_adopted", 4)], 1),
        ([make_event("grant_used", 4)], 1),
        ([make_event("grant_released", 0)], 1),
    ],
)
def test_audit_trace_violations(events: list[JsonObject], expected_count: int) -> None:
    assert len(list(judge.check_audit_trace(events, {1: 5}))) == expected_count
