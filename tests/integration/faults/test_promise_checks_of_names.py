"""The judge rejects violations of hard links, directories, listings, times and the feed replay."""

from dataclasses import replace
from typing import Any

import pytest

from checker.feed_checks import check_feed_replay
from checker.history import BLOCK_SIZE, JsonObject, Operation
from checker.judge import check_lock_exclusion
from checker.linearizability import INITIAL_MODE, is_linearizable
from checker.listing_checks import check_listings
from checker.time_checks import check_directory_times, check_times


def make_history(object_type: str, *calls: str | tuple[str, JsonObject]) -> list[Operation]:
    """Return consecutive calls. Each is "KIND [NAME_INDEX [ERROR]]", optionally with fields."""
    history = []
    for index, call in enumerate(calls):
        text, fields = (call, {}) if isinstance(call, str) else call
        kind, name_index, error = [*text.split(), None, None][:3]
        operation = Operation(str(index), 0, "key", str(kind), 10 * index + 1, 10 * index + 5)
        operation.name_index, operation.error = int(name_index or 0), error
        history.append(replace(operation, object_type=object_type, **fields))
    return history


def make_stat(link_count: int, mode: int = INITIAL_MODE) -> tuple[str, JsonObject]:
    return "stat", {"size": BLOCK_SIZE, "link_count": link_count, "mode": mode}


CHMOD = ("chmod", {"mode": 0o640})


# Each case has the common calls, then a valid and an invalid last call.
@pytest.mark.parametrize(
    ("object_type", "calls", "valid_call", "invalid_call"),
    [
        ("inode", ["replace", "hard_link 1"], make_stat(2), make_stat(1)),
        ("inode", ["replace", "unlink"], make_stat(0), "stat 0 ENOENT"),
        ("inode", ["replace", CHMOD], make_stat(1, 0o640), make_stat(1)),
        ("inode", ["replace", "unlink"], "hard_link 1 ENOENT", "hard_link 1"),
        ("inode", ["replace", "hard_link 1", "unlink"], "open 1", "open 0"),
        (
            "inode",
            ["replace", "unlink", "append"],
            ("read", {"tokens": ["0", "2"]}),
            ("read", {"tokens": ["0"]}),
        ),
        ("file", ["create"], "create 0 EEXIST", "create"),
        ("file", ["create", "create 1"], "rename_exclusive 1 EEXIST", "rename_exclusive 1"),
        ("file", ["create 1"], "rename_exclusive 1 ENOENT", "rename_exclusive 1 EEXIST"),
        ("file", ["create"], "rename_exclusive 1", "rename_exclusive 1 EEXIST"),
        ("file", ["create"], "list", "list 0 ENOENT"),
        ("xattr", ["link", "unlink"], "list 0 ENOENT", "list"),
        ("empty_directory", ["create", "create 1", "rename 1"], "read 0 ENOENT", "read"),
        ("nested_directory", ["create", "create 1"], "unlink 0 EEXIST", "unlink"),
        (
            "nested_directory",
            ["create", CHMOD],
            ("read", {"tokens": [str(0o640)]}),
            ("read", {"tokens": [str(INITIAL_MODE)]}),
        ),
        ("nested_directory", ["create", "unlink"], "create 1 ENOENT", "create 1"),
    ],
)
def test_model_of_links_and_directories(
    object_type: str, calls: list[Any], valid_call: Any, invalid_call: Any
) -> None:
    assert is_linearizable(make_history(object_type, *calls, valid_call))
    assert not is_linearizable(make_history(object_type, *calls, invalid_call))


@pytest.mark.parametrize(
    ("fields", "tokens", "expected_problem"),
    [
        ({}, "a 1", None),
        ({}, "a 1 1", "repeats"),
        ({}, "1", "omits"),
        ({}, "a", "omits"),
        ({}, "a b 1", "nonexistent"),
        ({}, "a 1 3", "nonexistent"),
        ({"end_ns": 22}, "a b 1", None),
        ({"end_ns": 22}, "a", None),
        ({"error": "EIO"}, "a b", None),
        ({"error": "ENOSPC"}, "a b", None),
        ({"error": "ENOSPC"}, "a b 1", "nonexistent"),
        ({"error": "ENOENT"}, "a b", "unexpected error"),
    ],
)
def test_listing_after_a_move(
    fields: JsonObject, tokens: str, expected_problem: str | None
) -> None:
    history = make_history(
        "entry",
        ("populate", {"tokens": ["a", "b"]}),
        ("move", {"tokens": ["b"], **fields}),
        ("list", {"tokens": tokens.split()}),
        "add",
    )
    violations = list(check_listings(history))
    assert len(violations) == (expected_problem is not None)
    assert all(str(expected_problem) in violation for violation in violations)


@pytest.mark.parametrize(
    ("call", "mtime_ns", "ctime_ns", "is_valid"),
    [
        ("append", 6, 6, True),
        ("append", 5, 6, False),
        ("append", 4, 6, False),
        ("append", 6, 4, False),
        ("append 0 EIO", 5, 5, True),
        ("append 0 EIO", 6, 6, True),
        ("chmod", 5, 6, True),
        ("chmod", 6, 6, False),
    ],
)
def test_times_follow_the_writes(call: str, mtime_ns: int, ctime_ns: int, is_valid: bool) -> None:
    first = "stat", {"mtime_ns": 5, "ctime_ns": 5}
    second = "stat", {"mtime_ns": mtime_ns, "ctime_ns": ctime_ns}
    assert (not list(check_times(make_history("file", first, call, second)))) == is_valid


@pytest.mark.parametrize(("mtime_ns", "is_valid"), [(5, False), (6, True)])
def test_directory_times_follow_a_removal(mtime_ns: int, is_valid: bool) -> None:
    history = make_history(
        "entry", "add", ("list", {"mtime_ns": 5}), "remove", ("list", {"mtime_ns": mtime_ns})
    )
    history[2].tokens = [history[0].token]
    assert (not list(check_directory_times(history))) == is_valid


@pytest.mark.parametrize(
    ("first", "second", "is_valid"),
    [
        ({"is_shared": True}, {"is_shared": True}, True),
        ({"is_shared": True}, {}, False),
        ({"byte_range": [0, 1]}, {"byte_range": [1, 2]}, True),
        ({"byte_range": [0, 2]}, {"byte_range": [1, 2], "is_shared": True}, False),
        ({"key": "other"}, {}, True),
    ],
)
def test_only_conflicting_locks_exclude_each_other(
    first: JsonObject, second: JsonObject, is_valid: bool
) -> None:
    locks = make_history(
        "file",
        ("lock", {"held_interval_ns": [0, 30], **first}),
        ("lock", {"held_interval_ns": [5, 10], "key": "unrelated"}),
        ("lock", {"held_interval_ns": [20, 40], **second}),
    )
    assert (not list(check_lock_exclusion(locks))) == is_valid


def make_record(record_type: str, name: str, link_count: int, **fields: Any) -> JsonObject:
    return {
        "type": record_type,
        "inode": 7,
        "parent": 1,
        "name": f"test.{name}",
        "attributes": {"inode": 7, "link_count": link_count},
        "other_inodes": [{"inode": 1}],
        **fields,
    }


FEED_RECORDS = {
    "create": make_record("create", "a", 1),
    "link": make_record("link", "b", 2),
    "unlink": make_record("unlink", "b", 1),
    "rename": make_record("rename", "a", 1, new_parent=2, new_name="test.c"),
    "entry_add": make_record("entry_add", "c", 1, parent=2, other_inodes=[{"inode": 2}]),
    "inode_update": {"type": "inode_update", "attributes": {"inode": 7, "link_count": 2}},
}
VALID_FEEDS = ("create link unlink rename entry_add", "entry_add create link unlink rename")


@pytest.mark.parametrize(
    "types",
    [
        *VALID_FEEDS,
        "create link unlink rename",
        "create link unlink entry_add",
        "create link rename entry_add",
        "create unlink rename entry_add",
        "create link link unlink rename entry_add",
        "create unlink link rename entry_add",
        "create link unlink rename entry_add inode_update",
    ],
)
def test_feed_replay_must_equal_the_scan(types: str) -> None:
    scan_rows = [{"parent": 2, "name": "test.c", "inode": 7, "attributes": {"link_count": 1}}]
    records = [FEED_RECORDS[name] for name in types.split()]
    assert (not list(check_feed_replay(records, scan_rows, "test"))) == (types in VALID_FEEDS)
