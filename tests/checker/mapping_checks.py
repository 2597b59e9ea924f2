"""Checks the history of mapping_workload."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass


@dataclass(frozen=True)
class CounterAccess:
    """A store or a load. A counter starts at 0, and only one process increments it."""

    counter_index: int
    value: int
    is_store: bool
    start_ns: int
    end_ns: int


def check_counter_accesses(accesses: Sequence[CounterAccess]) -> Iterator[str]:
    """Require each counter to be a linearizable register."""
    stores = {(store.counter_index, store.value): store for store in accesses if store.is_store}
    pending_accesses = sorted(accesses, key=lambda access: access.end_ns, reverse=True)
    min_values: dict[int, int] = defaultdict(int)
    for access in sorted(accesses, key=lambda access: access.start_ns):
        while pending_accesses[-1].end_ns < access.start_ns:
            completed = pending_accesses.pop()
            index = completed.counter_index
            min_values[index] = max(min_values[index], completed.value)
        if access.value < min_values[access.counter_index]:
            yield f"an earlier access had value={min_values[access.counter_index]}: {access}"
        store = stores.get((access.counter_index, access.value))
        if access.value and (store is None or access.end_ns < store.start_ns):
            yield f"no store of the loaded value had started: {access}"
