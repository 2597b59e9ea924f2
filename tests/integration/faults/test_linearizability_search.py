"""The checker's search agrees with an enumeration of all orders, and ends despite failed calls."""

import random
from collections import Counter
from collections.abc import Sequence

from checker.history import BLOCK_SIZE, Operation
from checker.linearizability import (
    INITIAL_STATE,
    State,
    apply_operation,
    get_max_effect_ns,
    get_next_state,
    is_indeterminate,
    is_linearizable,
)

KINDS = "append append overwrite truncate punch read stat".split()


def has_valid_order(calls: Sequence[Operation], state: State = INITIAL_STATE) -> bool:
    if all(map(is_indeterminate, calls)):
        return True
    max_start_ns = min(map(get_max_effect_ns, calls))
    return any(
        has_valid_order([other for other in calls if other is not call], next_state)
        for call in calls
        if call.start_ns <= max_start_ns
        and (next_state := get_next_state(state, call, may_fill_feed=False)) is not None
    )


def generate_history(generator: random.Random, call_count: int) -> list[Operation]:
    """Return overlapping calls on one file. A third fail, and a quarter of those have an effect."""
    history = []
    state = INITIAL_STATE
    for index in range(call_count):
        kind = generator.choice(KINDS) if index > 0 else "replace"
        call = Operation(str(index), 0, "key", kind, 10 * index - generator.randrange(15))
        call.end_ns, call.block_index = 10 * index + generator.randrange(15), generator.randrange(4)
        call.error = "EIO" if index > 0 and generator.random() < 1 / 3 else None
        if call.error is None or generator.random() < 1 / 4:
            state, _ = apply_operation(state, call)
        blocks = list(state[0] or ())
        call.tokens = blocks if (kind, call.error) == ("read", None) else None
        call.size = len(blocks) * BLOCK_SIZE if (kind, call.error) == ("stat", None) else None
        history.append(call)
    return history


def test_search_agrees_with_an_enumeration() -> None:
    generator = random.Random(1)
    verdict_counts: Counter[bool] = Counter()
    for _ in range(2000):
        history = generate_history(generator, call_count=8)
        moved_call = generator.choice(history)
        moved_call.start_ns = moved_call.end_ns = generator.randrange(80)
        expected_verdict = has_valid_order(history)
        assert is_linearizable(history) == expected_verdict, history
        verdict_counts[expected_verdict] += 1
    assert min(verdict_counts[True], verdict_counts[False]) > 100


def test_search_ends_with_many_failed_calls() -> None:
    generator = random.Random(2)
    for _ in range(20):
        assert is_linearizable(generate_history(generator, call_count=100))
