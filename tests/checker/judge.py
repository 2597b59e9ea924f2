"""Checks a recording. Each check_* function yields one message for each violation."""

import json
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from checker.history import (
    FEED_FILE,
    SUMMARY_FILE,
    JsonObject,
    Operation,
    get_file_name,
    get_temporary_name,
    read_json_lines,
    read_operations,
)
from checker.linearizability import is_indeterminate, is_linearizable

NameChange = tuple[str, str, str | None]  # A feed record's type, name and new_name.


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
        is_eviction_error = operation.error == "EIO" and operation.client in evicted_clients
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


def check_feed_sequence(
    records: Iterable[JsonObject], record_ranges: Mapping[str, Sequence[int]]
) -> Iterator[str]:
    next_records = {int(shard): first for shard, (first, _) in record_ranges.items()}
    for record in records:
        shard, number = record["shard"], record["record"]
        if number != next_records[shard]:
            yield f"shard={shard} delivered record={number}, expected {next_records[shard]}"
        next_records[shard] = number + 1
    for shard, (_, last) in record_ranges.items():
        if next_records[int(shard)] <= last:
            yield f"shard={shard} did not deliver records {next_records[int(shard)]} to {last}"


def get_name_change(operation: Operation) -> NameChange | None:
    name = get_file_name(operation.key, operation.name_index)
    match operation.kind:
        case "link" | "unlink":
            return operation.kind, name, None
        case "replace":
            return "rename", get_temporary_name(operation), name
        case "rename":
            return "rename", get_file_name(operation.key, operation.source_index), name
    return None


def check_feed_content(
    operations: Iterable[Operation], records: Iterable[JsonObject], prefix: str
) -> Iterator[str]:
    """Require one record for each name change, in an order on each shard that real time allows."""
    candidates: dict[NameChange, list[Operation]] = defaultdict(list)
    for operation in operations:
        change = get_name_change(operation)
        if change and (operation.error is None or is_indeterminate(operation)):
            candidates[change].append(operation)

    record_counts: Counter[NameChange] = Counter()
    min_commit_ns: dict[int, int] = defaultdict(int)  # A lower bound for each shard's last record.
    for record in records:
        if record["type"] not in ("link", "unlink", "rename"):
            continue
        if not record.get("name", "").startswith(prefix):
            continue
        change = record["type"], record["name"], record.get("new_name")
        record_counts[change] += 1
        if len(candidates[change]) == 1:
            operation, shard = candidates[change][0], record["shard"]
            if not is_indeterminate(operation) and (operation.end_ns or 0) < min_commit_ns[shard]:
                yield f"shard={shard} delivered record={record['record']} out of commit order"
            min_commit_ns[shard] = max(min_commit_ns[shard], operation.start_ns)

    for change, matches in candidates.items():
        min_count = sum(not is_indeterminate(operation) for operation in matches)
        count = record_counts[change]
        if not min_count <= count <= len(matches):
            yield f"{change} has {count} feed records, expected {min_count} to {len(matches)}"


def check_audit_trace(
    events: Iterable[JsonObject], blocklist_epochs: Mapping[int, int]
) -> Iterator[str]:
    """Check one process's events. `blocklist_epochs` maps instance ids to eviction epochs."""
    adopted_epoch = 0
    for event in events:
        epoch = event["epoch"]
        match event["type"]:
            case "epoch_adopted":
                if epoch < adopted_epoch:
                    yield f"epoch decreased from {adopted_epoch}: {event}"
                adopted_epoch = epoch
            case "append_applied" if event["instance_id"] in blocklist_epochs:
                if max(epoch, adopted_epoch) >= blocklist_epochs[event["instance_id"]]:
                    yield f"append from a blocklisted instance: {event}"
            case "grant_used" if epoch < event["barrier_epoch"]:
                yield f"grant used before its barrier epoch: {event}"
            case "grant_released" if epoch == 0:
                yield f"release without an epoch: {event}"


def judge_history(
    history_directory: Path, audit_paths: Sequence[Path], evicted_clients: Collection[int] = ()
) -> Report:
    operations = read_operations(history_directory)
    violations = [
        *check_completion(operations, evicted_clients),
        *check_linearizability(operations),
    ]

    feed_path = history_directory / FEED_FILE
    summary_path = history_directory / SUMMARY_FILE
    if summary_path.exists():
        summary = json.loads(summary_path.read_text())
        violations += check_feed_sequence(read_json_lines(feed_path), summary["record_ranges"])
        violations += check_feed_content(operations, read_json_lines(feed_path), summary["prefix"])
    else:
        violations.append(f"the recording did not finish: {summary_path} is missing")

    event_counts: Counter[str] = Counter()
    blocklist_epochs: dict[int, int] = {}
    for path in audit_paths:
        for event in read_json_lines(path):
            event_counts[event["type"]] += 1
            if event["type"] == "blocklisted":
                instance_id, epoch = event["instance_id"], event["epoch"]
                blocklist_epochs[instance_id] = min(epoch, blocklist_epochs.get(instance_id, epoch))
    for path in audit_paths:
        violations += check_audit_trace(read_json_lines(path), blocklist_epochs)

    latencies_ns = [call.end_ns - call.start_ns for call in operations if call.end_ns is not None]
    return Report(
        violations=violations,
        operation_count=len(operations),
        error_counts=dict(Counter(call.error for call in operations if call.error)),
        max_latency_s=max(latencies_ns, default=0) / 1e9,
        feed_record_count=sum(1 for _ in read_json_lines(feed_path)),
        audit_event_counts=dict(event_counts),
    )
