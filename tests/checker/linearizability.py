"""A sequential model of a few file names, and a search for a linearization of their history."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import replace

from checker.history import BLOCK_SIZE, HOLE_TOKEN, Operation

NAME_COUNT = 3
DEFINITE_ERRORS = {"ENOENT", "EEXIST", "ENOSPC"}
QUERY_KINDS = {"read", "stat", "open", "list"}
KINDS_THAT_NEED_NO_SPACE = {*QUERY_KINDS, "truncate", "punch", "unlink", "chmod"}
INITIAL_MODE = 0o700

# For each name, the tokens of its file's blocks, or None if the name does not exist. The names of
# an "inode" key are links to one file, whose blocks and mode are in two further elements. The only
# token of a "nested_directory" is its mode.
State = tuple[tuple[str, ...] | None, ...]
INODE_INDEX, MODE_INDEX = NAME_COUNT, NAME_COUNT + 1
INITIAL_STATE: State = (*(None,) * NAME_COUNT, None, (str(INITIAL_MODE),))
DESCRIPTOR_KINDS = {"read", "stat", "append", "overwrite", "truncate", "punch", "chmod"}


def is_indeterminate(operation: Operation) -> bool:
    """Return whether `operation` may take effect at any time after its start, or never."""
    return operation.end_ns is None or operation.error not in {None, *DEFINITE_ERRORS}


def get_max_effect_ns(operation: Operation) -> float:
    return math.inf if is_indeterminate(operation) else operation.end_ns or math.inf


def is_read_only(operation: Operation) -> bool:
    return operation.kind in QUERY_KINDS or operation.error in DEFINITE_ERRORS


def resize_blocks(blocks: tuple[str, ...], block_count: int) -> tuple[str, ...]:
    return blocks[:block_count] + (HOLE_TOKEN,) * (block_count - len(blocks))


def get_content_index(operation: Operation) -> int:
    uses_descriptor = operation.object_type == "inode" and operation.kind in DESCRIPTOR_KINDS
    return INODE_INDEX if uses_descriptor else operation.name_index


def count_links(state: State) -> int:
    return sum(content is not None for content in state[:NAME_COUNT])


def apply_operation(state: State, operation: Operation) -> tuple[State, str | None]:
    """Return the next state and the errno name that a sequential file system gives."""
    files = list(state)
    index = get_content_index(operation)
    content = files[index]
    blocks = content or ()
    is_nested = operation.object_type == "nested_directory"
    match operation.kind:
        case "link" | "create" | "hard_link" if content is not None:
            return state, "EEXIST"
        case "create" if is_nested and index > 0 and files[index - 1] is None:
            return state, "ENOENT"
        case "hard_link" if count_links(state) == 0:
            return state, "ENOENT"
        case "create" if is_nested:
            files[index] = (str(INITIAL_MODE),)
        case "create" | "hard_link":
            files[index] = ()
        case "replace" if operation.object_type == "inode":
            files[index], files[INODE_INDEX] = (), (operation.token,)
        case "link" | "replace":
            files[index] = (operation.token,)
        case "rename" | "rename_exclusive" if files[operation.source_index] is None:
            return state, "ENOENT"
        case "rename" if operation.object_type == "directory" and content is not None:
            return state, "EEXIST"
        case "rename_exclusive" if content is not None:
            return state, "EEXIST"
        case "rename" | "rename_exclusive":
            files[index], files[operation.source_index] = files[operation.source_index], None
        case _ if content is None:
            return state, "ENOENT"
        case "unlink" if is_nested and files[index + 1] is not None:
            return state, "EEXIST"
        case "unlink":
            files[index] = None
        case "chmod":
            files[index if is_nested else MODE_INDEX] = (str(operation.mode),)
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


def is_repeatable_change(state: State, operation: Operation) -> bool:
    """Return whether `operation` adds a feed record, and removes neither a name nor data."""
    if operation.kind not in ("truncate", "punch"):
        is_rename = (operation.object_type, operation.kind) == ("directory", "unlink")
        return is_rename or operation.kind == "chmod"
    blocks = state[get_content_index(operation)] or ()
    end_index = operation.block_index + 1 if operation.kind == "punch" else None
    return all(token == HOLE_TOKEN for token in blocks[operation.block_index:end_index])


def get_next_state(state: State, operation: Operation, may_fill_feed: bool) -> State | None:
    """Return None if the recorded result of `operation` is impossible in `state`."""
    if operation.error == "ENOSPC":
        if may_fill_feed and is_repeatable_change(state, operation):
            return state
        return None if operation.kind in KINDS_THAT_NEED_NO_SPACE else state
    next_state, expected_error = apply_operation(state, operation)
    if is_indeterminate(operation):
        return next_state
    blocks = state[get_content_index(operation)] or ()
    if operation.tokens is not None and tuple(operation.tokens) != blocks:
        return None
    size = len(blocks) * BLOCK_SIZE
    if operation.size not in (None, size):
        return None
    if operation.object_type == "inode" and operation.link_count is not None:
        is_mode_current = state[MODE_INDEX] == (str(operation.mode),)
        if operation.link_count != count_links(state) or not is_mode_current:
            return None
    return next_state if operation.error == expected_error else None


def list_unset_bits(mask: int, bit_count: int) -> Iterator[int]:
    while (index := (mask ^ (mask + 1)).bit_length() - 1) < bit_count:
        yield index
        mask |= 1 << index


def is_linearizable(history: Sequence[Operation], may_fill_feed: bool = False) -> bool:
    """Search depth-first over pairs of (bit mask of linearized operations, state).

    `may_fill_feed` states that the scenario exhausts the space for feed records.
    """
    read_indexes = {
        token: index for operation in history for index, token in enumerate(operation.tokens or ())
    }
    # Blocks that no call has read are interchangeable, which merges the orders of their appends.
    operations = [
        operation if operation.token in read_indexes else replace(operation, token="unread")
        for operation in sorted(history, key=lambda operation: operation.start_ns)
    ]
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
        successors = []
        for index in list_unset_bits(mask, len(operations)):
            operation = operations[index]
            if operation.start_ns > earliest_end_ns:
                break
            if operation.end_ns is not None and required_mask >> index & 1:
                earliest_end_ns = min(earliest_end_ns, operation.end_ns)
            if operation.kind == "append" and operation.token in read_indexes:
                block_count = len(state[get_content_index(operation)] or ())
                if block_count != read_indexes[operation.token]:
                    continue  # Blocks never move, so a read has shown the offset of this append.
            next_state = get_next_state(state, operation, may_fill_feed)
            if next_state is not None and is_read_only(operation):
                successors = [(mask | 1 << index, state)]  # Delaying it enables no other order.
                break
            if next_state is not None:
                successors.append((mask | 1 << index, next_state))
        stack += (successor for successor in reversed(successors) if successor not in visited)
        visited.update(successors)
    return False
