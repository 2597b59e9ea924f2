"""A sequential model of a few file names, and a search for a linearization of their history."""

import heapq
import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace

from checker.history import BLOCK_SIZE, HOLE_TOKEN, Operation

NAME_COUNT = 3
DEFINITE_ERRORS = {"ENOENT", "EEXIST", "ENOSPC"}
QUERY_KINDS = {"read", "stat", "open", "list"}
KINDS_THAT_NEED_NO_SPACE = {*QUERY_KINDS, "truncate", "punch", "unlink", "chmod"}
INITIAL_MODE = 0o700
# The search reorders this many determinate operations before it applies an indeterminate one. Most
# of those have had no effect, and their subsets are too many to try at each dead end.
OPTIONAL_OPERATION_COST = 4
MAX_SEARCH_STEP_COUNT = 1_000_000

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
    return math.inf if operation.end_ns is None or is_indeterminate(operation) else operation.end_ns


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
        case "rename" | "rename_exclusive" | "exchange" if files[operation.source_index] is None:
            return state, "ENOENT"
        case "rename" if operation.object_type == "directory" and content is not None:
            return state, "EEXIST"
        case "rename_exclusive" if content is not None:
            return state, "EEXIST"
        case "rename" | "rename_exclusive":
            files[index], files[operation.source_index] = files[operation.source_index], None
        case _ if content is None:
            return state, "ENOENT"
        case "exchange":
            files[index], files[operation.source_index] = files[operation.source_index], content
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


def get_effect(change: Operation) -> tuple[object, ...]:
    """Return a value that is equal only for changes of one key that have the same effect."""
    block_index = change.block_index if change.kind in ("truncate", "punch", "overwrite") else None
    names = (change.name_index, change.source_index)
    return change.kind, change.token, names, block_index, change.mode


def list_successors(
    operations: Sequence[Operation],
    mask: int,
    state: State,
    apply: Callable[[State, Operation], State | None],
) -> tuple[list[tuple[int, State]], float]:
    """Return the pairs (mask, state) after one more of the determinate `operations`, and the time
    by which any other operation must have started to take effect before them."""
    earliest_end_ns = math.inf
    successors = []
    for index in list_unset_bits(mask, len(operations)):
        operation = operations[index]
        if operation.start_ns > earliest_end_ns:
            break
        earliest_end_ns = min(earliest_end_ns, get_max_effect_ns(operation))
        if (next_state := apply(state, operation)) is None:
            continue
        if is_read_only(operation):
            return [(mask | 1 << index, state)], -math.inf  # Delaying it enables no other order.
        successors.append((mask | 1 << index, next_state))
    return successors, earliest_end_ns


def is_linearizable(history: Sequence[Operation], may_fill_feed: bool = False) -> bool:
    """Search best-first over the linearized operations and the state that they give.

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
    required = [call for call in operations if not is_indeterminate(call)]
    optional = [call for call in operations if is_indeterminate(call) and not is_read_only(call)]

    def apply(state: State, operation: Operation) -> State | None:
        if operation.kind == "append" and operation.token in read_indexes:
            block_count = len(state[get_content_index(operation)] or ())
            if block_count != read_indexes[operation.token]:
                return None  # Blocks never move, so a read has shown the offset of this append.
        return get_next_state(state, operation, may_fill_feed)

    queue: list[tuple[int, int, int, State, int]] = []
    used_masks: dict[tuple[int, State], list[int]] = defaultdict(list)
    node_ids = itertools.count()

    def add_node(mask: int, state: State, used_mask: int) -> None:
        # A node that has used only a subset of these optional operations has all its successors.
        if all(other_mask & ~used_mask for other_mask in used_masks[mask, state]):
            used_masks[mask, state].append(used_mask)
            cost = OPTIONAL_OPERATION_COST * used_mask.bit_count() - mask.bit_count()
            heapq.heappush(queue, (cost, -next(node_ids), mask, state, used_mask))

    add_node(0, INITIAL_STATE, 0)
    for _ in range(MAX_SEARCH_STEP_COUNT):
        if not queue:
            return False
        _, _, mask, state, used_mask = heapq.heappop(queue)
        if mask.bit_count() == len(required):
            return True
        successors, max_start_ns = list_successors(required, mask, state, apply)
        for next_mask, next_state in reversed(successors):
            add_node(next_mask, next_state, used_mask)
        # Once started, operations with the same effect are interchangeable.
        indexes_by_effect: dict[tuple[object, ...], int] = {}
        for index in list_unset_bits(used_mask, len(optional)):
            if optional[index].start_ns <= max_start_ns:
                indexes_by_effect.setdefault(get_effect(optional[index]), index)
        for index in indexes_by_effect.values():
            if (changed_state := apply(state, optional[index])) is not None:
                add_node(mask, changed_state, used_mask | 1 << index)
    raise TimeoutError(
        f"key={history[0].key} with {len(optional)} indeterminate changes has no linearization "
        f"within {MAX_SEARCH_STEP_COUNT} search steps"
    )
