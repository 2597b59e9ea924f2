"""The files of a recording, and the self-verifying blocks that its clients write."""

import hashlib
import json
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

OPERATIONS_FILE = "operations.jsonl"  # One line at each invocation and one at each completion.
# Records in the order of delivery. A row with "count" stands for that many consecutive records of
# other clients.
FEED_FILE = "feed.jsonl"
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
    kind: str  # "lock", or see linearizability.apply_operation.
    start_ns: int
    end_ns: int | None = None  # None if the call never returned.
    name_index: int = 0
    source_index: int = 0  # For "rename".
    tokens: list[str] | None = None  # For "read": the blocks of the file.
    error: str | None = None  # An errno name.
    object_type: str = "file"  # What each name of `key` is: "file", "directory" or "xattr".
    block_index: int = 0  # The offset of "overwrite" and "punch", and the length of "truncate".
    size: int | None = None  # For "stat".
    inode: int | None = None  # For "stat".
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
