"""Checks the record of an audit. Each check_* function yields one message for each violation."""

import math
import re
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cached_property

from checker.audit.events import Entries, Event
from checker.audit.tree_model import SCRATCH_DIRECTORY, SHARED_TREE

QUOTA_BYTES = 8 << 20
MAX_RESERVED_FRACTION = 0.04
EVICTION_ERRORS = {"EIO", "ENOTCONN", "ECONNABORTED"}
DELETED_SNAPSHOT_ERRORS = {"ENOENT", "ESTALE"}
MOVE_RACE_ERRORS = {"ENOENT", "ENOTDIR", "EEXIST", "EINVAL", "ENOTEMPTY", "ESTALE"}
SPACE_TAKING_CALLS = ("pwrite", "append", "copy", "fallocate")
MIN_FAILED_CREATION_NS = 45e9  # `snapshot create` starts attempts for that long.

Interval = tuple[float, float]


@dataclass
class TreeState:
    """A state, and the bounds of the time at which it began."""

    entries: Entries
    earliest_ns: float
    latest_ns: float

    @cached_property
    def snapshot_entries(self) -> Entries:
        prefix = f"{SCRATCH_DIRECTORY}/"
        return {path: text for path, text in self.entries.items() if not path.startswith(prefix)}


@dataclass
class SnapshotLifetime:
    creation: Event
    deletion: Event | None = None

    def must_exist_during(self, event: Event) -> bool:
        is_created = self.creation.error is None and self.creation.end_ns < event.start_ns
        return is_created and (self.deletion is None or event.end_ns < self.deletion.start_ns)

    def may_exist_during(self, event: Event) -> bool:
        deletion = self.deletion
        is_deleted = deletion and deletion.error is None and deletion.end_ns < event.start_ns
        return self.creation.start_ns < event.end_ns and not is_deleted


def select_events(events: Sequence[Event], *kinds: str) -> list[Event]:
    return [event for event in events if event.kind in kinds]


def apply_changes(entries: Entries, changes: Entries) -> Entries:
    return {path: text for path, text in (entries | changes).items() if text is not None}


def format_difference(actual: Entries, expected: Entries) -> str:
    paths = sorted(path for path in actual | expected if actual.get(path) != expected.get(path))
    return "; ".join(
        f"{path} is {actual.get(path)}, expected {expected.get(path)}" for path in paths[:4]
    )


def are_concurrent(first: Event, second: Event) -> bool:
    return max(first.start_ns, second.start_ns) < min(first.end_ns, second.end_ns)


def list_faults(events: Sequence[Event], kind: str) -> list[Event]:
    return [event for event in select_events(events, "fault") if event.name == kind]


def mark_unmounted_calls(events: Sequence[Event]) -> Iterator[Event]:
    """While a killed mount is replaced, its paths lead to an empty local directory."""
    kills = list_faults(events, "kill_mount")
    for event in events:
        is_missing = event.error == "ENOENT" or (
            event.kind == "read" and None in event.entries.values()
        )
        is_unmounted = any(
            kill.mount == event.mount and are_concurrent(kill, event) for kill in kills
        )
        yield replace(event, error="ENOTCONN") if is_missing and is_unmounted else event


def list_snapshot_lifetimes(events: Sequence[Event]) -> dict[str, SnapshotLifetime]:
    lifetimes = {event.name: SnapshotLifetime(event) for event in select_events(events, "create")}
    for deletion in select_events(events, "delete"):
        lifetimes[deletion.name].deletion = deletion
    return lifetimes


def check_errors(events: Sequence[Event]) -> Iterator[str]:
    """A fault of a server changes no result. Only a mount that was disturbed gives EIO."""
    lifetimes, faults = list_snapshot_lifetimes(events), select_events(events, "fault")

    def is_error_allowed(event: Event) -> bool:
        if event.error in EVICTION_ERRORS:
            return any(
                fault.mount == event.mount and fault.start_ns < event.end_ns for fault in faults
            )
        if event.kind == "snapshot_scan" and event.error in DELETED_SNAPSHOT_ERRORS:
            return not lifetimes[event.name].must_exist_during(event)
        if event.kind == "move":
            return event.error in MOVE_RACE_ERRORS
        if event.kind == "create":
            has_fault = any(are_concurrent(fault, event) for fault in faults)
            return has_fault and event.end_ns - event.start_ns >= MIN_FAILED_CREATION_NS
        if event.error == "ENOSPC" and event.call.startswith(SPACE_TAKING_CALLS):
            return any(are_concurrent(fault, event) for fault in list_faults(faults, "fill_pool"))
        return (event.kind, event.error) == ("quota_write", "EDQUOT")

    for event in events:
        if event.error and not is_error_allowed(event):
            yield f"unexpected error: {event}"


def replay_tree(events: Sequence[Event], states: list[TreeState]) -> Iterator[str]:
    """Compare the reads of one tree with its changes, and append its states to `states`."""
    states.append(TreeState({}, -math.inf, -math.inf))
    failed_change: Event | None = None
    for event in events:
        entries = states[-1].entries
        if event.kind == "change" and event.error:
            failed_change = None if event.error == "ENOSPC" else event
        elif event.kind == "change":
            states.append(
                TreeState(apply_changes(entries, event.entries), event.start_ns, event.end_ns)
            )
        elif event.error is None:
            is_scan = event.kind == "scan"
            expected = entries if is_scan else {path: entries.get(path) for path in event.entries}
            if event.entries != expected:
                # A failed call may have applied, but only as a whole.
                if not failed_change or event.entries != apply_changes(
                    entries, failed_change.entries
                ):
                    yield f"wrong answer: {event}: {format_difference(event.entries, expected)}"
                if is_scan:
                    states.append(
                        TreeState(event.entries, (failed_change or event).start_ns, event.end_ns)
                    )
            failed_change = None


def intersect_intervals(first: Sequence[Interval], second: Sequence[Interval]) -> list[Interval]:
    pairs = ((max(a[0], b[0]), min(a[1], b[1])) for a in first for b in second)
    return [(begin, end) for begin, end in pairs if begin <= end]


def check_snapshot_instant(
    scan: Event, creation: Event, states_by_tree: dict[str, list[TreeState]]
) -> Iterator[str]:
    """Require one instant of `creation` at which every tree may have had the scanned state."""
    creation_interval = creation.start_ns, math.inf if creation.error else creation.end_ns
    instants: list[Interval] = [creation_interval]
    for name, states in states_by_tree.items():
        prefix = f"{name}/"
        entries = {
            path.removeprefix(prefix): text
            for path, text in scan.entries.items()
            if path.startswith(prefix)
        }
        ends_ns = [state.latest_ns for state in states[1:]] + [math.inf]
        intervals = [
            (state.earliest_ns, end_ns)
            for state, end_ns in zip(states, ends_ns)
            if state.snapshot_entries == entries
        ]
        if not intersect_intervals(intervals, [creation_interval]):
            first_state = [state for state in states if state.latest_ns < creation.start_ns][-1]
            difference = format_difference(entries, first_state.snapshot_entries)
            yield (
                f"tree={name} did not have the snapshot's state during its creation: {scan}: "
                f"intervals={intervals}; at first {difference}"
            )
            return
        instants = intersect_intervals(instants, intervals)
    if not instants:
        yield f"the snapshot has a call, but not one that had returned before it began: {scan}"


def describe_copy(scan: Event) -> Entries:
    """Return the entries of a copy of `scan`, which lacks the links in excluded directories."""
    return {
        path: text and re.sub(r"links=\d+", f"links={scan.name_counts.get(path)}", text)
        for path, text in scan.entries.items()
    }


def check_snapshots(
    events: Sequence[Event], states_by_tree: dict[str, list[TreeState]]
) -> Iterator[str]:
    lifetimes = list_snapshot_lifetimes(events)
    reads = select_events(events, "snapshot_scan", "snapshot_copy")
    for name, lifetime in lifetimes.items():
        scans = [event for event in reads if event.name == name]
        first_scan = next((scan for scan in scans if scan.error is None), None)
        if first_scan is None:
            continue
        yield from check_snapshot_instant(first_scan, lifetime.creation, states_by_tree)
        for scan in scans:
            if scan.entries and not lifetime.may_exist_during(scan):
                yield f"a deleted snapshot was readable: {scan}"
            paths = scan.entries if scan.error else first_scan.entries
            expected = {path: first_scan.entries.get(path) for path in paths}
            if scan.kind == "snapshot_copy" and scan.error is None:
                expected = describe_copy(first_scan)
            if scan.entries != expected:
                difference = format_difference(scan.entries, expected)
                yield f"the snapshot has changed: {scan}: {difference}"
            elif not scan.times.items() <= first_scan.times.items():
                yield f"the snapshot's times have changed: {scan}"


def check_snapshot_listings(events: Sequence[Event]) -> Iterator[str]:
    lifetimes = list_snapshot_lifetimes(events)
    for listing in select_events(events, "snapshot_list"):
        for name, lifetime in lifetimes.items():
            if name in listing.entries and not lifetime.may_exist_during(listing):
                yield f"the listing has the deleted snapshot {name}: {listing}"
            if (
                name not in listing.entries
                and lifetime.must_exist_during(listing)
                and not listing.error
            ):
                yield f"the listing lacks the snapshot {name}: {listing}"


def check_shared_tree(events: Sequence[Event]) -> Iterator[str]:
    """Renames and exchanges are atomic, so each inode has exactly one name at every instant."""
    expected: Counter[str | None] | None = None
    for scan in select_events(events, "shared_scan", "snapshot_scan"):
        actual = Counter(
            text for path, text in scan.entries.items() if path.startswith(f"{SHARED_TREE}/")
        )
        if expected is None:
            expected = actual if scan.kind == "shared_scan" else None
        elif scan.error is None and actual != expected:
            yield f"missing={expected - actual} repeated={actual - expected}: {scan}"


def check_user_quota(events: Sequence[Event]) -> Iterator[str]:
    for write in select_events(events, "quota_write"):
        usage = write.index + write.byte_count
        if write.error is None and usage > QUOTA_BYTES:
            yield f"usage={usage} exceeds the quota: {write}"
        if write.error == "EDQUOT" and usage < QUOTA_BYTES * (1 - MAX_RESERVED_FRACTION):
            yield f"EDQUOT at usage={usage}: {write}"


def check_lock_fencing(events: Sequence[Event]) -> Iterator[str]:
    """A holder that has lost its lock must not overwrite the slot of a later holder."""
    for scan in select_events(events, "lock_scan"):
        for write in select_events(events, "lock_write"):
            if write.error is None and scan.entries.get(str(write.index)) != write.name:
                yield f"slot index={write.index} was overwritten: {write}"


def check_record(recorded_events: Sequence[Event]) -> Iterator[str]:
    events = list(mark_unmounted_calls(recorded_events))
    yield from check_errors(events)
    tree_events = select_events(events, "change", "read", "scan")
    states_by_tree: dict[str, list[TreeState]] = {event.name: [] for event in tree_events}
    for name, states in states_by_tree.items():
        yield from replay_tree([event for event in tree_events if event.name == name], states)
    yield from check_snapshots(events, states_by_tree)
    yield from check_snapshot_listings(events)
    yield from check_shared_tree(events)
    yield from check_user_quota(events)
    yield from check_lock_fencing(events)
