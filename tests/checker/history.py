"""The files of a recording, and the self-verifying blocks that its clients write."""

import hashlib
import json
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

OPERATIONS_FILE = "operations.jsonl"  # One line at each invocation and one at each completion.
FEED_FILE = "feed.jsonl"  # Records in the order of delivery.
SUMMARY_FILE = "summary.json"  # Written last: the name prefix and each shard's record range.
TOKEN_SIZE = 16
CORRUPT_TOKEN = "corrupt"

JsonObject = dict[str, Any]


@dataclass
class Operation:
    """One call on the object `key`. Times are from the recorder's monotonic clock."""

    token: str  # Identifies the operation and the block that it writes.
    client: int
    key: str
    kind: str  # See linearizability.apply_operation.
    start_ns: int
    end_ns: int | None = None  # None if the call never returned.
    name_index: int = 0
    source_index: int = 0  # For "rename".
    tokens: list[str] | None = None  # For "read": the blocks of the file.
    error: str | None = None  # An errno name.


def make_block(token: str, block_size: int) -> bytes:
    header = token.encode().ljust(TOKEN_SIZE)
    return header + hashlib.shake_128(header).digest(block_size - TOKEN_SIZE)


def parse_blocks(content: bytes, block_size: int) -> list[str]:
    """Return each block's token, or CORRUPT_TOKEN for a partial or mixed block."""
    tokens = []
    for offset in range(0, len(content), block_size):
        block = content[offset:offset + block_size]
        token = block[:TOKEN_SIZE].decode(errors="replace").rstrip()
        tokens.append(token if block == make_block(token, block_size) else CORRUPT_TOKEN)
    return tokens


def get_file_name(key: str, name_index: int) -> str:
    return f"{key}.{name_index}"


def get_temporary_name(operation: Operation) -> str:
    return f"{operation.key}.{operation.token}.tmp"


def read_json_lines(path: Path) -> Iterator[JsonObject]:
    """Skip an unterminated last line, which a running or killed writer may leave."""
    with open(path) as lines:
        yield from (json.loads(line) for line in lines if line.endswith("\n"))


def read_operations(history_directory: Path) -> list[Operation]:
    rows = read_json_lines(history_directory / OPERATIONS_FILE)
    return list({row["token"]: Operation(**row) for row in rows}.values())
