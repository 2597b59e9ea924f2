"""Each check of the release audit accepts a valid record, and rejects one small change of it."""

from dataclasses import replace
from typing import Any

import pytest

from checker.audit.checks import QUOTA_BYTES, check_record
from checker.audit.events import Entries, Event

SNAPSHOT: Entries = {"0/a": "2", "1/b": "1", "shared/new": "1"}
TIMES = {"0/a": "5"}

# By label: a call on tree 1 lies between two calls on tree 0, all during a snapshot's creation.
VALID_EVENTS = {
    "first": Event("change", "0", "stable", "", 1, 2, entries={"a": "1"}),
    "second": Event("change", "0", "stable", "", 3, 4, entries={"a": "2"}),
    "read": Event("read", "0", "stable", "", 5, 6, entries={"a": "2"}),
    "create": Event("create", "daily", "", "", 10, 20),
    "other_tree": Event("change", "1", "stable", "", 11, 12, entries={"b": "1"}),
    "third": Event("change", "0", "stable", "", 13, 14, entries={"a": "3"}),
    "fourth": Event("change", "0", "stable", "", 21, 22, entries={"a": "4"}),
    "snapshot": Event("snapshot_scan", "daily", "stable", "", 23, 24, None, SNAPSHOT, TIMES),
    "again": Event("snapshot_scan", "daily", "stable", "", 25, 26, None, SNAPSHOT, TIMES),
    "copy": Event("snapshot_copy", "daily", "stable", "", 25, 26, None, SNAPSHOT),
    "listing": Event("snapshot_list", "", "stable", "", 27, 28, entries={"daily": None}),
    "delete": Event("delete", "daily", "", "", 30, 35),
    "partial": Event("snapshot_scan", "daily", "stable", "", 29, 31, "ESTALE", {"0/a": "2"}),
    "deleted": Event("snapshot_scan", "daily", "stable", "", 36, 37, "ENOENT"),
    "last_listing": Event("snapshot_list", "", "stable", "", 36, 37),
    "kill": Event("fault", "kill_mount", "victim", "", 40, 45),
    "unmounted": Event("read", "0", "victim", "", 41, 42, entries={"a": None}),
    "failed": Event("change", "0", "victim", "", 46, 47, "EIO", {"a": None, "c": "4"}),
    "scan": Event("scan", "0", "stable", "", 48, 49, entries={"c": "4"}),
    "last_scan": Event("scan", "0", "stable", "", 50, 51, entries={"c": "4"}),
    "full": Event("fault", "fill_pool", "", "", 60, 63),
    "no_space": Event("change", "0", "stable", "pwrite c", 61, 62, "ENOSPC", {"c": "5"}),
    "full_scan": Event("scan", "0", "stable", "", 63, 64, entries={"c": "4"}),
    "scratch": Event("change", "1", "stable", "", 1, 2, entries={"scratch/d": "1"}),
    "shared": Event("shared_scan", entries={"shared/old": "1"}),
    "move": Event("move", error="ENOENT"),
    "admitted": Event("quota_write", index=QUOTA_BYTES - 1, byte_count=1),
    "refused": Event("quota_write", error="EDQUOT", index=QUOTA_BYTES - 1, byte_count=1),
    "lock": Event("lock_write", "token", "stable", "", 1, 2),
    "slots": Event("lock_scan", "", "stable", "", 3, 4, entries={"0": "token"}),
}


def list_violations(events: dict[str, Event]) -> list[str]:
    return list(check_record(sorted(events.values(), key=lambda event: event.start_ns)))


def test_valid_record_has_no_violation() -> None:
    assert list_violations(VALID_EVENTS) == []


@pytest.mark.parametrize(("link_count", "violation_count"), [(1, 1), (2, 0), (3, 1)])
def test_copy_has_only_the_links_that_the_snapshot_shows(
    link_count: int, violation_count: int
) -> None:
    paths = "0/a", "0/b"
    events = {
        "links": Event("change", "0", entries=dict.fromkeys(["a", "b", "scratch/c"], "links=3")),
        "create": VALID_EVENTS["create"],
        "snapshot": replace(
            VALID_EVENTS["snapshot"],
            entries=dict.fromkeys(paths, "links=3"),
            name_counts=dict.fromkeys(paths, 2),
        ),
        "copy": replace(VALID_EVENTS["copy"], entries=dict.fromkeys(paths, f"links={link_count}")),
    }
    assert len(list_violations(events)) == violation_count


@pytest.mark.parametrize(
    ("label", "fields", "message"),
    [
        ("read", {"entries": {"a": "1"}}, "wrong answer"),
        ("read", {"entries": {"a": None}}, "wrong answer"),
        ("scan", {"entries": {"a": "4", "c": "4"}}, "wrong answer"),
        ("last_scan", {"entries": {"a": "4"}}, "wrong answer"),
        ("unmounted", {"mount": "stable"}, "wrong answer"),
        ("full_scan", {"entries": {"c": "5"}}, "wrong answer"),
        ("no_space", {"call": "unlink c"}, "unexpected error"),
        ("full", {"end_ns": 61}, "unexpected error"),
        ("snapshot", {"entries": SNAPSHOT | {"1/scratch/d": "1"}}, "did not have the snapshot's"),
        ("failed", {"mount": "stable"}, "unexpected error"),
        ("failed", {"error": "ENOENT"}, "unexpected error"),
        ("kill", {"start_ns": 48, "end_ns": 49}, "unexpected error"),
        ("create", {"error": "exit code 1", "start_ns": 70, "end_ns": 50e9}, "unexpected error"),
        ("again", {"error": "ESTALE"}, "unexpected error"),
        ("create", {"error": "exit code 1"}, "unexpected error"),
        ("snapshot", {"entries": {"0/a": "1", "1/b": "1"}}, "did not have the snapshot's state"),
        ("snapshot", {"entries": {"0/a": "4", "1/b": "1"}}, "did not have the snapshot's state"),
        ("snapshot", {"entries": {"0/a": "3"}}, "but not one that had returned before"),
        ("again", {"entries": {"0/a": "3", "1/b": "1"}}, "the snapshot has changed"),
        ("copy", {"entries": {"0/a": "2"}}, "the snapshot has changed"),
        ("partial", {"entries": {"0/a": "0"}}, "the snapshot has changed"),
        ("again", {"times": {"0/a": "6"}}, "times have changed"),
        ("deleted", {"entries": {"0/a": "2"}}, "a deleted snapshot was readable"),
        ("listing", {"entries": {}}, "lacks the snapshot"),
        ("last_listing", {"entries": {"daily": None}}, "has the deleted snapshot"),
        ("snapshot", {"entries": SNAPSHOT | {"shared/old": "1"}}, "repeated=Counter({'1': 1})"),
        ("snapshot", {"entries": {"0/a": "2", "1/b": "1"}}, "missing=Counter({'1': 1})"),
        ("move", {"error": "EIO"}, "unexpected error"),
        ("admitted", {"byte_count": 2}, "exceeds the quota"),
        ("refused", {"index": QUOTA_BYTES * 95 // 100}, "EDQUOT at usage"),
        ("slots", {"entries": {"0": "other"}}, "was overwritten"),
    ],
)
def test_changed_record_has_a_violation(label: str, fields: dict[str, Any], message: str) -> None:
    violations = list_violations(VALID_EVENTS | {label: replace(VALID_EVENTS[label], **fields)})
    assert any(message in violation for violation in violations), violations
