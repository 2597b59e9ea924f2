"""Checks the history of sharing_workload. Each check_* function yields one message per violation.

Times are from the wall clock, because the feed's are.
"""

from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

from checker.history import BLOCK_SIZE, JsonObject
from checker.mapping_checks import CounterAccess, check_counter_accesses

QUOTA_TOLERANCE = 0.05


@dataclass(frozen=True)
class PermissionTest:
    """An unprivileged call that exactly the even versions of the ACL `counter_index` allow."""

    counter_index: int
    is_allowed: bool
    start_ns: int
    end_ns: int


@dataclass(frozen=True)
class UsageChange:
    """An append of blocks with `token`, or a truncation, which has a negative `block_count`."""

    name: str
    token: str
    block_count: int
    is_refused: bool
    start_ns: int
    end_ns: int


@dataclass
class SharingHistory:
    acl_accesses: list[CounterAccess] = field(default_factory=list)  # The values are versions.
    permission_tests: list[PermissionTest] = field(default_factory=list)
    usage_changes: list[UsageChange] = field(default_factory=list)
    final_tokens: dict[str, list[str]] = field(default_factory=dict)  # By file name.
    directory_renames: list[CounterAccess] = field(default_factory=list)  # To the name `value`.
    closed_names: list[str] = field(default_factory=list)  # Of the files below that directory.
    records: list[JsonObject] = field(default_factory=list)


def check_permissions(
    tests: Sequence[PermissionTest], accesses: Sequence[CounterAccess]
) -> Iterator[str]:
    all_stores = [access for access in accesses if access.is_store]
    for test in tests:
        stores = [store for store in all_stores if store.counter_index == test.counter_index]
        min_version = sum(store.end_ns < test.start_ns for store in stores)
        max_version = sum(store.start_ns <= test.end_ns for store in stores)
        if min_version == max_version and test.is_allowed != (min_version % 2 == 0):
            yield f"the ACL had version={min_version} throughout {test}"


def check_append_atomicity(
    changes: Sequence[UsageChange], final_tokens: dict[str, list[str]]
) -> Iterator[str]:
    """Require each file to have all blocks of its successful appends, and no others."""
    expected_counts: dict[str, Counter[str]] = {change.name: Counter() for change in changes}
    for change in changes:
        if change.block_count > 0 and not change.is_refused:
            expected_counts[change.name][change.token] = change.block_count
    for name, counts in expected_counts.items():
        if Counter(final_tokens[name]) != counts:
            yield f"name={name} has tokens={final_tokens[name]}; expected {counts}"


def check_quota_limit(changes: Sequence[UsageChange], limit_bytes: int) -> Iterator[str]:
    """Bound the usage during each append, whatever the order of the concurrent changes."""
    applied = [change for change in changes if not change.is_refused]
    for append in (change for change in changes if change.block_count > 0):
        if append.is_refused:
            max_bytes = BLOCK_SIZE * sum(
                other.block_count
                for other in [*applied, append]
                if other.end_ns < append.start_ns
                or (other.block_count > 0 and other.start_ns <= append.end_ns)
            )
            if max_bytes <= (1 - QUOTA_TOLERANCE) * limit_bytes:
                yield f"the usage would have been at most {max_bytes} bytes after {append}"
        else:
            min_bytes = BLOCK_SIZE * sum(
                other.block_count
                for other in applied
                if (other.end_ns if other.block_count > 0 else other.start_ns) <= append.end_ns
            )
            if min_bytes > limit_bytes:
                yield f"the usage was at least {min_bytes} bytes after {append}"


def check_feed_paths(history: SharingHistory) -> Iterator[str]:
    """Require one create and one close per file, each with the path at the record's time."""
    loads = []
    event_counts: Counter[tuple[str, str]] = Counter()
    for record in history.records:
        *_, version, _, name = record["path"].split("/")
        loads.append(CounterAccess(0, int(version), False, record["time"], record["time"]))
        event_counts[name, record.get("close_reason", record["type"])] += 1
    yield from check_counter_accesses(history.directory_renames + loads)
    for name in history.closed_names:
        for event in ("create", "closed"):
            if event_counts[name, event] != 1:
                yield f"name={name} has {event_counts[name, event]} {event!r} records; expected 1"


def check_sharing_history(history: SharingHistory, limit_bytes: int) -> Iterator[str]:
    yield from check_counter_accesses(history.acl_accesses)
    yield from check_permissions(history.permission_tests, history.acl_accesses)
    yield from check_append_atomicity(history.usage_changes, history.final_tokens)
    yield from check_quota_limit(history.usage_changes, limit_bytes)
    yield from check_feed_paths(history)
