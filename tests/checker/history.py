"""The files of a recording, and the self-verifying blocks that its clients write."""

import hashlib
import json
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

OPERATIONS_FILE = "operations.jsonl"  # One line at each invocation and one at each completion.
# Records in the order of delivery. A row with "count" stands for that many consecutive records of
# other clients.
FEED_FILE = "feed.jsonl"
START_FILE = "start.json"  # The name prefix and the client count.
SCAN_FILE = "scan.jsonl"  # Every entry of the recording, as the verification mount saw it.
SUMMARY_FILE = "summary.json"  # Written last: the name prefix and each shard's record range.
BLOCK_SIZE = 9000  # Spans pages, so that a partial write is detectable.
TOKEN_SIZE = 16
HOLE_TOKEN = "hole"
CORRUPT_TOKEN = "corrupt"

JsonObject = dict[str, Any]


@dataclass
class Operation:
    """One call on the object `key`. Times are from the recorder's monotonic clock."""

    token: str  # Identifies the operation and the block that it writes.
    client: int
    key: str
    kind: str  # "lock", or see linearizability.apply_operation and listing_workload.
    start_ns: int
    end_ns: int | None = None  # None if the call never returned.
    name_index: int = 0
    source_index: int = 0  # For "rename" and "exchange".
    tokens: list[str] | None = None  # The blocks that "read" returned. See also listing_workload.
    error: str | None = None  # An errno name.
    object_type: str = "file"  # "entry" in listing_workload; otherwise see system_calls.
    directory_group: str = "busy"  # Selects the directories of the key's names.
    block_index: int = 0  # The offset of "overwrite" and "punch", and the length of "truncate".
    variant: str = ""  # Selects another system call with the same effect; see system_calls.
    size: int | None = None  # This and the next five fields are results of "stat".
    inode: int | None = None
    mtime_ns: int | None = None
    ctime_ns: int | None = None
    link_count: int | None = None
    mode: int | None = None  # The permission bits. Also the argument of "chmod".
    is_shared: bool = False  # For "lock".
    byte_range: list[int] | None = None  # For "lock": start and end, or None for the whole file.
    held_interval_ns: list[int] | None = None  # For "lock": when the client certainly held it.


def make_block(token: str, block_size: int = BLOCK_SIZE) -> bytes:
    header = token.encode().ljust(TOKEN_SIZE)
    return header + hashlib.shake_128(header).digest(block_size - TOKEN_SIZE)


def parse_blocks(content: bytes, block_size: int = BLOCK_SIZE) -> list[str]:
    """Return each block's token: HOLE_TOKEN for zeros, CORRUPT_TOKEN if partial or mixed."""
    tokens = []
    for offset in range(0, len(content), block_size):
        block = content[offset:offset + block_size]
        token = block[:TOKEN_SIZE].decode(errors="replace").rstrip()
        if block != make_block(token, block_size):
            token = HOLE_TOKEN if block == bytes(block_size) else CORRUPT_TOKEN
        tokens.append(token)
    return tokens


def group_by_key(operations: Iterable[Operation]) -> dict[str, list[Operation]]:
    operations_by_key = defaultdict(list)
    for operation in operations:
        operations_by_key[operation.key].append(operation)
    return operations_by_key


def get_file_name(key: str, name_index: int) -> str:
    return f"{key}.{name_index}"


def get_temporary_name(operation: Operation) -> str:
    return f"{operation.key}.{operation.token}.tmp"


def append_json_line(path: Path, row: JsonObject) -> None:
    """Use one appending write, so that threads can share `path`."""
    with open(path, "ab", buffering=0) as output:
        output.write(json.dumps(row).encode() + b"\n")


def read_json_lines(path: Path) -> Iterator[JsonObject]:
    """Skip an unterminated last line, which a running or killed writer may leave."""
    with open(path) as lines:
        yield from (json.loads(line) for line in lines if line.endswith("\n"))


def read_operations(history_directory: Path) -> list[Operation]:
    rows = read_json_lines(history_directory / OPERATIONS_FILE)
    return list({row["token"]: Operation(**row) for row in rows}.values())
