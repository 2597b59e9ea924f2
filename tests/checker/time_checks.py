"""Checks that all clients see one history of the times of a file or a directory."""

from bisect import bisect_left
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace

from checker.history import Operation, group_by_key
from checker.linearizability import get_max_effect_ns

WRITE_KINDS = {"append", "overwrite"}
MTIME_KINDS = {*WRITE_KINDS, "truncate", "punch"}


def compare_times(first: Operation, second: Operation, changes: Sequence[Operation]) -> str | None:
    """`first` ended before `second` started. Return the violation, if any."""
    first_mtime, second_mtime = first.mtime_ns or 0, second.mtime_ns or 0
    if second_mtime < first_mtime or (second.ctime_ns or 0) < (first.ctime_ns or 0):
        return "a time decreased"
    if second_mtime > first_mtime:
        is_explained = any(
            first.start_ns <= get_max_effect_ns(call) and call.start_ns <= get_max_effect_ns(second)
            for call in changes
        )
        return None if is_explained else "the mtime changed without a write"
    has_write = any(
        call.kind in WRITE_KINDS
        and not call.error
        and get_max_effect_ns(first) < call.start_ns
        and get_max_effect_ns(call) < second.start_ns
        for call in changes
    )
    return "a write did not change the mtime" if has_write else None


def check_times(operations: Iterable[Operation]) -> Iterator[str]:
    """Compare each "stat" with the last one that had returned before it."""
    for history in group_by_key(operations).values():
        changes = [call for call in history if call.kind in MTIME_KINDS]
        stats = sorted((call for call in history if call.mtime_ns), key=get_max_effect_ns)
        for second in stats:
            index = bisect_left(stats, float(second.start_ns), key=get_max_effect_ns) - 1
            if index >= 0 and stats[index].inode == second.inode:
                if problem := compare_times(stats[index], second, changes):
                    yield f"{problem} between {stats[index]} and {second}"


def check_directory_times(entry_calls: Sequence[Operation]) -> Iterator[str]:
    """Apply check_times to listing_workload, with each change of an entry as a write."""
    keys_by_token = {call.token: call.key for call in entry_calls}
    populated_key = next((call.key for call in entry_calls if call.kind == "populate"), "")
    calls = [call for call in entry_calls if call.kind == "list"]
    for call in entry_calls:
        if call.kind in ("add", "move"):
            calls.append(replace(call, kind="overwrite"))
        if call.kind in ("move", "remove", "replace") and call.tokens:
            calls.append(replace(call, kind="overwrite", key=keys_by_token[call.tokens[0]]))
        if call.kind == "replace":
            calls.append(replace(call, kind="overwrite", key=populated_key))
    return check_times(calls)
