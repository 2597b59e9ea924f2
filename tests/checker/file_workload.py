"""Concurrent clients that contend for a few files and record every call."""

import errno
import itertools
import json
import os
import random
import threading
import time
from collections.abc import Sequence
from dataclasses import asdict
from pathlib import Path

from checker.history import (
    Operation,
    get_file_name,
    get_temporary_name,
    make_block,
    parse_blocks,
)
from checker.linearizability import NAME_COUNT

BLOCK_SIZE = 9000  # Spans pages, so that a partial write is detectable.
OPERATIONS_PER_KEY = 60
MAX_FILE_SIZE = (OPERATIONS_PER_KEY + 1) * BLOCK_SIZE  # Below the kernel's limit for one request.
OPERATION_INTERVAL_S = 0.01
# Opening and then using a file is not atomic, so one key gets data or name operations, not both.
DATA_KINDS = ("link", "append", "append", "overwrite", "read", "read", "read")
NAME_KINDS = ("link", "replace", "rename", "rename", "unlink", "read", "read")


class FileWorkload:
    """All clients use one key at a time. Earlier keys stay unchanged until `read_all_keys`.

    The names of a key are in different top-level directories, and thus on different shards.
    """

    def __init__(self, mount_paths: Sequence[Path], prefix: str, output_path: Path) -> None:
        self.mount_paths = list(mount_paths)
        self.completed_counts = [0] * len(mount_paths)
        self._prefix = prefix
        self._output_path = output_path
        self._lock = threading.Lock()
        self._sequence = itertools.count()
        self._keys: set[str] = set()

    def create_directories(self) -> None:
        for name_index in range(NAME_COUNT):
            self._get_directory(0, name_index).mkdir()

    def run_client(self, client: int, stop_event: threading.Event) -> None:
        generator = random.Random(client)
        while not stop_event.wait(generator.uniform(0, OPERATION_INTERVAL_S)):
            sequence_number = next(self._sequence)
            key_index = sequence_number // OPERATIONS_PER_KEY
            key = f"{self._prefix}-{key_index}"
            self._keys.add(key)
            is_name_key = key_index % 2 == 1
            kind = generator.choice(NAME_KINDS if is_name_key else DATA_KINDS)
            operation = Operation(str(sequence_number), client, key, kind, time.monotonic_ns())
            if is_name_key:
                indexes = generator.sample(range(NAME_COUNT), 2)
                operation.name_index, operation.source_index = indexes
            self._record_operation(operation)
            self.completed_counts[client] += 1

    def read_all_keys(self, mount_path: Path) -> None:
        """Record the final state through `mount_path`, which should have an empty cache."""
        client = len(self.mount_paths)
        self.mount_paths.append(mount_path)
        for key, name_index in itertools.product(sorted(self._keys), range(NAME_COUNT)):
            token = str(next(self._sequence))
            self._record_operation(
                Operation(token, client, key, "read", time.monotonic_ns(), name_index=name_index)
            )

    def _record_operation(self, operation: Operation) -> None:
        self._write_line(operation)
        try:
            self._execute_operation(operation)
        except OSError as error:
            operation.error = errno.errorcode[error.errno]
        operation.end_ns = time.monotonic_ns()
        self._write_line(operation)

    def _execute_operation(self, operation: Operation) -> None:
        path = self._get_path(operation, operation.name_index)
        source_path = self._get_path(operation, operation.source_index)
        match operation.kind:
            case "read":
                with open(path, "rb", buffering=0) as file:
                    operation.tokens = parse_blocks(file.read(MAX_FILE_SIZE), BLOCK_SIZE)
            case "append":
                write_block(path, os.O_APPEND, operation.token)
            case "overwrite":
                write_block(path, 0, operation.token)
            case "link" | "replace":
                temporary_path = source_path.with_name(get_temporary_name(operation))
                write_block(temporary_path, os.O_CREAT | os.O_EXCL, operation.token)
                if operation.kind == "link":
                    os.link(temporary_path, path)
                else:
                    os.rename(temporary_path, path)
            case "rename":
                os.rename(source_path, path)
            case "unlink":
                os.unlink(path)

    def _get_directory(self, client: int, name_index: int) -> Path:
        return self.mount_paths[client] / f"{self._prefix}.{name_index}"

    def _get_path(self, operation: Operation, name_index: int) -> Path:
        directory = self._get_directory(operation.client, name_index)
        return directory / get_file_name(operation.key, name_index)

    def _write_line(self, operation: Operation) -> None:
        with self._lock, open(self._output_path, "a") as output:
            output.write(json.dumps(asdict(operation)) + "\n")


def write_block(path: Path, flags: int, token: str, block_size: int = BLOCK_SIZE) -> None:
    """Issue exactly one write. A short write leaves a block that parse_blocks rejects."""
    descriptor = os.open(path, os.O_WRONLY | flags, 0o644)
    try:
        os.write(descriptor, make_block(token, block_size))
    finally:
        os.close(descriptor)
