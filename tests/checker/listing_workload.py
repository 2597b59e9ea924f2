"""Clients that list directories while they add, move and remove entries.

The key of an operation is the name of a directory, and an entry is named after a token.

| Kind       | Adds to the key | Removes                                        |
| "populate" | `tokens`        |                                                |
| "add"      | `token`         |                                                |
| "move"     | `token`         | `tokens[0]`                                    |
| "remove"   |                 | `tokens[0]`                                    |
| "replace"  |                 | `tokens[0]`, by a rename over a populated name |

"list" stores the listed entries in `tokens`, and the times that the directory had after an open.
"""

import hashlib
import os
import random
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from checker.history import Operation
from checker.linearizability import is_indeterminate
from checker.operation_log import OperationLog

CHANGE_KINDS = "add add add move move remove replace".split()
MAX_OWN_ENTRY_COUNT = 100
MAX_CHANGE_INTERVAL_S = 0.02
MAX_LISTING_INTERVAL_S = 0.3
PAUSE_DURATION_S = 0.05
NAME_PADDING_BYTES = 100  # Incompressible, so that a large listing takes several responses.
POPULATE_THREAD_COUNT = 16


def list_tokens(directory: Path, pause_index: int = -1) -> list[str]:
    """Sleep after the entry `pause_index`, so that the directory changes during the listing."""
    tokens = []
    with os.scandir(directory) as entries:
        for index, entry in enumerate(entries):
            tokens.append(entry.name.split(".")[1])
            if index == pause_index:
                time.sleep(PAUSE_DURATION_S)
    return tokens


class ListingWorkload:
    """Each client changes only the entries that it has added, and a name is never reused."""

    def __init__(
        self, mount_paths: Sequence[Path], prefix: str, log: OperationLog, stable_entry_count: int
    ) -> None:
        self._mount_paths = mount_paths
        self._prefix = prefix
        self._log = log
        self._keys = (f"{prefix}.large", f"{prefix}.small")
        self._stable_tokens = [f"s{index}" for index in range(stable_entry_count)]

    def create_directories(self) -> None:
        for key in self._keys:
            (self._mount_paths[0] / key).mkdir()
        operation = self._make_operation(0, self._keys[0], "populate")
        operation.tokens = self._stable_tokens
        self._log.record_operation(operation, self._populate_directory)

    def change_entries(self, client: int) -> None:
        generator = random.Random(client)
        own_entries: list[tuple[str, str]] = []  # Pairs of key and token.
        for _ in self._log.repeat_until_stopped(client, generator, MAX_CHANGE_INTERVAL_S):
            kind = generator.choice(CHANGE_KINDS) if own_entries else "add"
            if len(own_entries) == MAX_OWN_ENTRY_COUNT:
                kind = "remove"
            operation = self._make_operation(client, generator.choice(self._keys), kind)
            source = ("", "")
            if kind != "add":
                source = own_entries.pop(generator.randrange(len(own_entries)))
                operation.tokens = [source[1]]
            destination = (operation.key, operation.token)
            if kind == "replace":
                destination = (self._keys[0], generator.choice(self._stable_tokens))
            paths = (self._get_path(client, *entry) for entry in (source, destination))
            self._log.record_operation(operation, partial(self._change_entry, *paths))
            if not operation.error and kind in ("add", "move"):
                own_entries.append(destination)
            elif operation.error and not is_indeterminate(operation) and kind != "add":
                own_entries.append(source)

    def list_entries(self, client: int) -> None:
        generator = random.Random(client)

        def store_listing(operation: Operation) -> None:
            pause_index = generator.choice([-1, 0, generator.randrange(len(self._stable_tokens))])
            directory = self._mount_paths[client] / operation.key
            os.close(os.open(directory, os.O_DIRECTORY))
            status = directory.stat()
            operation.tokens = list_tokens(directory, pause_index)
            operation.mtime_ns, operation.ctime_ns = status.st_mtime_ns, status.st_ctime_ns

        for _ in self._log.repeat_until_stopped(client, generator, MAX_LISTING_INTERVAL_S):
            operation = self._make_operation(client, generator.choice(self._keys), "list")
            self._log.record_operation(operation, store_listing)

    def _populate_directory(self, operation: Operation) -> None:
        paths = [
            self._get_path(index % len(self._mount_paths), operation.key, token)
            for index, token in enumerate(self._stable_tokens)
        ]
        with ThreadPoolExecutor(POPULATE_THREAD_COUNT) as executor:
            list(executor.map(os.mknod, paths))

    @staticmethod
    def _change_entry(source_path: Path, destination_path: Path, operation: Operation) -> None:
        match operation.kind:
            case "add":
                destination_path.touch(exist_ok=False)
            case "remove":
                source_path.unlink()
            case _:
                source_path.rename(destination_path)

    def _make_operation(self, client: int, key: str, kind: str) -> Operation:
        operation = self._log.make_operation(client, key, kind)
        operation.object_type = "entry"
        return operation

    def _get_path(self, client: int, key: str, token: str) -> Path:
        padding = hashlib.shake_128(token.encode()).hexdigest(NAME_PADDING_BYTES)
        return self._mount_paths[client] / key / f"{self._prefix}.{token}.{padding}"
