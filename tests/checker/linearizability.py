"""A sequential model of a few file names, and a search for a linearization of their history."""

import math
from collections.abc import Sequence

from checker.history import BLOCK_SIZE, HOLE_TOKEN, Operation

NAME_COUNT = 3
DEFINITE_ERRORS = {"ENOENT", "EEXIST", "ENOSPC"}
KINDS_THAT_NEED_NO_SPACE = {"read", "stat", "truncate", "punch", "unlink"}

# For each name, the tokens of its file's blocks, or None if the name does not exist.
State = tuple[tuple[str, ...] | None, ...]
INITIAL_STATE: State = (None,) * NAME_COUNT


def is_indeterminate(operation: Operation) -> bool:
    """Return whether `operation` may take effect at any time after its start, or never."""
    return operation.end_ns is None or operation.error not in {None, *DEFINITE_ERRORS}


def resize_blocks(blocks: tuple[str, ...], block_count: int) -> tuple[str, ...]:
    return blocks[:block_count] + (HOLE_TOKEN,) * (block_count - len(blocks))


def apply_operation(state: State, operation: Operation) -> tuple[State, str | None]:
    """Return the next state and the errno name that a sequential file system gives."""
    files = list(state)
    index = operation.name_index
    content = files[index]
    blocks = content or ()
    match operation.kind:
        case "link" if content is not None:
            return state, "EEXIST"
        case "link" | "replace":
            files[index] = (operation.token,)
        case "rename" if files[operation.source_index] is None:
            return state, "ENOENT"
        case "rename" if operation.object_type == "directory" and content is not None:
            return state, "EEXIST"
        case "rename":
            files[index], files[operation.source_index] = files[operation.source_index], None
        case _ if content is None:
            return state, "ENOENT"
        case "unlink":
            files[index] = None
        case "append":
            files[index] = (*blocks, operation.token)
        case "truncate":
            files[index] = resize_blocks(blocks, operation.block_index)
        case "punch":
            files[index] = tuple(
                HOLE_TOKEN if block_index == operation.block_index else token
                for block_index, token in enumerate(blocks)
            )
        case "overwrite":
            head = resize_blocks(blocks, operation.block_index)
            files[index] = (*head, operation.token, *blocks[operation.block_index + 1:])
    return tuple(files), None


def get_next_state(state: State, operation: Operation) -> State | None:
    """Return None if the recorded result of `operation` is impossible in `state`."""
    if operation.error == "ENOSPC":
        return None if operation.kind in KINDS_THAT_NEED_NO_SPACE else state
    next_state, expected_error = apply_operation(state, operation)
    if is_indeterminate(operation):
        return next_state
    blocks = state[operation.name_index] or ()
    if operation.tokens is not None and tuple(operation.tokens) != blocks:
        return None
    if operation.size not in (None, len(blocks) * BLOCK_SIZE):
        return None
    return next_state if operation.error == expected_error else None


def is_linearizable(history: Sequence[Operation]) -> bool:
    """Search depth-first over pairs of (bit mask of linearized operations, state)."""
    operations = sorted(history, key=lambda operation: operation.start_ns)
    required_mask = sum(
        1 << index for index, operation in enumerate(operations) if not is_indeterminate(operation)
    )
    stack = [(0, INITIAL_STATE)]
    visited = set(stack)
    while stack:
        mask, state = stack.pop()
        if mask & required_mask == required_mask:
            return True
        earliest_end_ns = math.inf
        for index, operation in enumerate(operations):
            if mask >> index & 1:
                continue
            if operation.start_ns > earliest_end_ns:
                break
            if operation.end_ns is not None and required_mask >> index & 1:
                earliest_end_ns = min(earliest_end_ns, operation.end_ns)
            next_state = get_next_state(state, operation)
            if next_state is not None and (mask | 1 << index, next_state) not in visited:
                stack.append((mask | 1 << index, next_state))
                visited.add(stack[-1])
    return False
