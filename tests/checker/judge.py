"""Checks a recording. Each check_* function yields one message for each violation."""

import json
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from checker.audit_checks import AuditChecker
from checker.feed_checks import check_feed_changes, check_feed_sequence, check_feed_sizes
from checker.history import FEED_FILE, SUMMARY_FILE, Operation, read_json_lines, read_operations
from checker.linearizability import is_indeterminate, is_linearizable

# From an evicted mount, and from one whose process was killed.
EVICTION_ERRORS = {"EIO", "ENOTCONN", "ECONNABORTED"}


@dataclass(frozen=True)
class Report:
    violations: list[str]
    operation_count: int
    error_counts: dict[str, int]
    max_latency_s: float
    feed_record_count: int
    audit_event_counts: dict[str, int]


def check_completion(
    operations: Iterable[Operation], evicted_clients: Collection[int]
) -> Iterator[str]:
    for operation in operations:
        is_eviction_error = (
            operation.error in EVICTION_ERRORS and operation.client in evicted_clients
        )
        if is_indeterminate(operation) and not is_eviction_error:
            yield f"unfinished call or unexpected error: {operation}"


def check_linearizability(operations: Iterable[Operation]) -> Iterator[str]:
    """Detect stale reads and, through the final reads, lost, partial and repeated writes."""
    operations_by_key = defaultdict(list)
    for operation in operations:
        operations_by_key[operation.key].append(operation)
    for key, history in operations_by_key.items():
        if not is_linearizable(history):
            yield f"the history of key={key} is not linearizable"


def check_lock_exclusion(operations: Iterable[Operation]) -> Iterator[str]:
    holders = sorted((call.key, call.held_interval_ns or [], call.token) for call in operations)
    for (key, first, first_token), (next_key, second, second_token) in pairwise(holders):
        if key == next_key and first and second[0] < first[1]:
            yield f"tokens {first_token} and {second_token} held the lock key={key} at once"


def judge_history(
    history_directory: Path, audit_paths: Sequence[Path], evicted_clients: Collection[int] = ()
) -> Report:
    operations = read_operations(history_directory)
    file_calls = [operation for operation in operations if operation.kind != "lock"]
    violations = [
        *check_completion(operations, evicted_clients),
        *check_linearizability(file_calls),
        *check_lock_exclusion(operation for operation in operations if operation.kind == "lock"),
    ]

    records = list(read_json_lines(history_directory / FEED_FILE))
    summary_path = history_directory / SUMMARY_FILE
    if summary_path.exists():
        summary = json.loads(summary_path.read_text())
        violations += check_feed_sequence(records, summary["record_ranges"])
        violations += check_feed_changes(file_calls, records, summary["prefix"])
        violations += check_feed_sizes(file_calls, records)
    else:
        violations.append(f"the recording did not finish: {summary_path} is missing")

    audit_checker = AuditChecker.from_files(audit_paths)
    violations += audit_checker.check_traces()

    latencies_ns = [call.end_ns - call.start_ns for call in file_calls if call.end_ns is not None]
    return Report(
        violations=violations,
        operation_count=len(operations),
        error_counts=dict(Counter(call.error for call in operations if call.error)),
        max_latency_s=max(latencies_ns, default=0) / 1e9,
        feed_record_count=sum(record.get("count", 1) for record in records),
        audit_event_counts=dict(audit_checker.event_counts),
    )
