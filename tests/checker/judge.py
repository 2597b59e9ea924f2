"""Checks a recording. Each check_* function yields one message for each violation."""

import json
import math
import sys
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

from checker.audit_checks import AuditChecker
from checker.feed_checks import (
    check_feed_changes,
    check_feed_replay,
    check_feed_sequence,
    check_feed_sizes,
    order_by_dependencies,
)
from checker.history import (
    FEED_FILE,
    SCAN_FILE,
    SUMMARY_FILE,
    Operation,
    group_by_key,
    read_json_lines,
    read_operations,
)
from checker.linearizability import (
    is_indeterminate,
    is_linearizable,
)
from checker.listing_checks import check_listings
from checker.time_checks import check_directory_times, check_times

# From an evicted mount, and from one whose process was killed.
EVICTION_ERRORS = {"EIO", "ENOTCONN", "ECONNABORTED"}
REVOCATION_ERRORS = {"EIO", "EACCES"}
REFUSAL_ERRORS = {"EINTR", "ESTALE"}
SIZE_CHANGE_KINDS = {"append", "overwrite", "truncate"}


@dataclass(frozen=True)
class Report:
    violations: list[str]
    operation_count: int
    error_counts: dict[str, int]
    max_latency_s: float
    feed_record_count: int
    audit_event_counts: dict[str, int]


def check_completion(
    operations: Iterable[Operation],
    evicted_clients: Collection[int],
    revoked_clients: Collection[int] = (),
) -> Iterator[str]:
    for operation in drop_refused_writes(operations):
        is_eviction_error = (
            operation.error in EVICTION_ERRORS and operation.client in evicted_clients
        )
        is_revocation_error = (
            operation.error in REVOCATION_ERRORS and operation.client in revoked_clients
        )
        if is_indeterminate(operation) and not is_eviction_error and not is_revocation_error:
            yield f"unfinished call or unexpected error: {operation}"


def is_allowed_refusal(write: Operation, history: Sequence[Operation]) -> bool:
    """A mount may refuse an AIO write at a former end of the file; see docs/posix.md."""
    if write.variant != "aio" or write.error not in REFUSAL_ERRORS:
        return False
    calls = [call for call in history if call.start_ns < (write.end_ns or math.inf)]
    own_calls = [call for call in calls if call.client == write.client]
    changes = [call for call in calls if call.kind in SIZE_CHANGE_KINDS and call is not write]
    remote_changes = [change for change in changes if change.client != write.client]
    own_errors = {change.error for change in changes if change.client == write.client}
    if not remote_changes and not own_errors & EVICTION_ERRORS:
        return False
    if write.error == "ESTALE":  # An earlier refusal has raised the cached size beyond the end.
        return write.kind == "append" and "EINTR" in own_errors
    # An append takes the cached size, which is exact while the calls succeed one at a time.
    return (
        write.kind == "overwrite"
        or bool(own_errors - {None})
        or any(change.error in EVICTION_ERRORS for change in remote_changes)
        or any(are_concurrent(change, call) for change in remote_changes for call in own_calls)
    )


def drop_refused_writes(operations: Iterable[Operation]) -> list[Operation]:
    """Omit the allowed refusals, which must have no effect."""
    calls = list(operations)
    histories = group_by_key(calls)
    return [call for call in calls if not is_allowed_refusal(call, histories[call.key])]


def are_concurrent(first: Operation, second: Operation) -> bool:
    end_ns = min(first.end_ns or math.inf, second.end_ns or math.inf)
    return max(first.start_ns, second.start_ns) < end_ns


def relax_size(query: Operation, history: Sequence[Operation]) -> Operation:
    """Allow the kernel's exception to the size that `query` returns; see docs/posix.md."""
    is_exempt = any(
        change.kind in SIZE_CHANGE_KINDS
        and change.client != query.client
        and (are_concurrent(change, truncation) or are_concurrent(change, query))
        for truncation in history
        if truncation.kind == "truncate"
        and truncation.client == query.client
        and are_concurrent(truncation, query)
        for change in history
    )
    return replace(query, size=None) if is_exempt and query.variant != "seek" else query


def check_linearizability(
    operations: Iterable[Operation], may_fill_feed: bool = False
) -> Iterator[str]:
    """Detect stale reads and, through the final reads, lost, partial and repeated writes."""
    for key, history in group_by_key(operations).items():
        calls = [call if call.size is None else relax_size(call, history) for call in history]
        if not is_linearizable(drop_refused_writes(calls), may_fill_feed):
            yield f"the history of key={key} is not linearizable"


def are_locks_conflicting(first: Operation, second: Operation) -> bool:
    starts, ends = zip(*(lock.byte_range or (0, sys.maxsize) for lock in (first, second)))
    is_overlapping = first.key == second.key and max(starts) < min(ends)
    return is_overlapping and not (first.is_shared and second.is_shared)


def check_lock_exclusion(operations: Iterable[Operation]) -> Iterator[str]:
    locks = [(call.held_interval_ns, call) for call in operations if call.held_interval_ns]
    holders: list[tuple[int, Operation]] = []  # Each with the last time at which it was held.
    for (acquired_ns, last_held_ns), lock in sorted(locks, key=lambda pair: pair[0]):
        holders = [holder for holder in holders if acquired_ns < holder[0]]
        for _, other in holders:
            if are_locks_conflicting(other, lock):
                yield f"tokens {other.token} and {lock.token} held the lock key={lock.key} at once"
        holders.append((last_held_ns, lock))


def check_space(operations: Iterable[Operation]) -> Iterator[str]:
    """For a history during which no pool was full."""
    for operation in operations:
        if operation.error == "ENOSPC":
            yield f"ENOSPC although no pool was full: {operation}"


def judge_history(
    history_directory: Path,
    audit_paths: Sequence[Path],
    evicted_clients: Collection[int] = (),
    may_fill_feed: bool = False,
    revoked_clients: Collection[int] = (),
    may_fill_pool: bool = False,
) -> Report:
    operations = read_operations(history_directory)
    entry_calls = [call for call in operations if call.object_type == "entry"]
    file_calls = [
        call for call in operations if call.object_type != "entry" and call.kind != "lock"
    ]
    violations = [
        *check_completion(operations, evicted_clients, revoked_clients),
        *check_linearizability(file_calls, may_fill_feed),
        *check_times(drop_refused_writes(file_calls)),
        *check_listings(entry_calls),
        *check_directory_times(entry_calls),
        *check_lock_exclusion(operation for operation in operations if operation.kind == "lock"),
    ]

    if not may_fill_pool and not may_fill_feed:
        violations += check_space(operations)

    records = list(read_json_lines(history_directory / FEED_FILE))
    summary_path = history_directory / SUMMARY_FILE
    if summary_path.exists():
        summary = json.loads(summary_path.read_text())
        violations += check_feed_sequence(records, summary["record_ranges"])
        violations += check_feed_changes(file_calls, records, summary["prefix"])
        violations += check_feed_sizes(file_calls, records)
        scan_rows = list(read_json_lines(history_directory / SCAN_FILE))
        ordered_records = list(order_by_dependencies(records))
        violations += check_feed_replay(ordered_records, scan_rows, summary["prefix"])
    else:
        violations.append(f"the recording did not finish: {summary_path} is missing")

    audit_checker = AuditChecker.from_files(audit_paths)
    violations += audit_checker.check_traces()

    latencies_ns = [
        call.end_ns - call.start_ns
        for call in operations
        if call.end_ns is not None and call.kind not in ("lock", "populate")
    ]
    return Report(
        violations=violations,
        operation_count=len(operations),
        error_counts=dict(Counter(call.error for call in operations if call.error)),
        max_latency_s=max(latencies_ns, default=0) / 1e9,
        feed_record_count=sum(record.get("count", 1) for record in records),
        audit_event_counts=dict(audit_checker.event_counts),
    )
