"""Concurrent clients that contend for a few objects and record every call."""

import errno
import fcntl
import itertools
import os
import random
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import asdict, dataclass
from pathlib import Path

from checker.history import Operation, append_json_line
from checker.linearizability import NAME_COUNT
from checker.system_calls import SystemCaller

OPERATIONS_PER_KEY = 60
OPERATIONS_PER_LOCK = 10
MAX_OPERATION_INTERVAL_S = 0.01
MAX_BLOCK_INDEX = 5
LOCK_FUNCTIONS: dict[str, Callable[[int, int], None]] = {"flock": fcntl.flock, "fcntl": fcntl.lockf}
# The model's names for "does not exist" and "exists".
EQUIVALENT_ERRORS = {errno.ENODATA: errno.ENOENT, errno.ENOTEMPTY: errno.EEXIST}


@dataclass(frozen=True)
class KeyType:
    object_type: str
    kinds: Sequence[str]
    # Opening and then using a file is not atomic, so a key's files change either names or data.
    changes_names: bool


DATA_KEY = KeyType(
    "file", "link append append append overwrite truncate punch read read read stat".split(), False
)
LOG_KEY = KeyType("file", ["append"] * 16 + ["overwrite", "truncate", "punch", "read"], False)
SHARED_KEY_TYPES = (
    DATA_KEY,
    KeyType("file", "link replace rename rename unlink read read".split(), True),
    KeyType("xattr", "link replace unlink read read".split(), True),
    DATA_KEY,
    KeyType("directory", "link rename rename unlink read read".split(), True),
)


class FileWorkload:
    """Each use_* method runs in a thread for each client, until `stop_event` is set or the
    client's mount is killed. Earlier keys stay unchanged until `read_all_keys`."""

    def __init__(
        self,
        mount_paths: Sequence[Path],
        prefix: str,
        output_path: Path,
        stop_event: threading.Event,
    ) -> None:
        # Calls on shared keys, by client. A killed mount has no entry.
        self.completed_counts = dict.fromkeys(range(len(mount_paths)), 0)
        self._mount_paths = mount_paths
        self._prefix = prefix
        self._output_path = output_path
        self._stop_event = stop_event
        self._tokens = itertools.count()
        self._shared_sequence = itertools.count()
        self._key_types: dict[str, KeyType] = {}
        self._killed_clients: set[int] = set()

    def create_directories(self) -> None:
        caller = SystemCaller(self._mount_paths[0], self._prefix)
        for name_index in range(NAME_COUNT):
            caller.get_directory(name_index).mkdir()
        for name in LOCK_FUNCTIONS:
            (caller.get_directory(0) / name).write_bytes(b"lock")

    def use_shared_keys(self, client: int) -> None:
        """All clients use the same key, for OPERATIONS_PER_KEY calls in total."""
        for count, generator, caller in self._repeat_until_stopped(client):
            key_index = next(self._shared_sequence) // OPERATIONS_PER_KEY
            key_type = SHARED_KEY_TYPES[key_index % len(SHARED_KEY_TYPES)]
            operation = self._draw_operation(client, f"shared{key_index}", key_type, generator)
            self._record_operation(operation, caller.execute_operation)
            if operation.error or key_type.changes_names or generator.random() < 0.3:
                caller.close_files()
            self.completed_counts[client] = count + 1
        del self.completed_counts[client]

    def use_own_log(self, client: int) -> None:
        """Write to an open, uncontended file, so that only its stream holds the latest writes."""
        for count, generator, caller in self._repeat_until_stopped(client):
            key_index, index = divmod(count, OPERATIONS_PER_KEY)
            operation = self._draw_operation(client, f"log{client}-{key_index}", LOG_KEY, generator)
            if index == 0:
                operation.kind = "replace"
            self._record_operation(operation, caller.execute_operation)
            if operation.error or index == 0:
                caller.close_files()

    def use_locks(self, client: int) -> None:
        for _, generator, caller in self._repeat_until_stopped(client):
            operation = self._make_operation(client, generator.choice([*LOCK_FUNCTIONS]), "lock")
            self._record_operation(operation, lambda operation: self._hold_lock(operation, caller))
            caller.close_files()

    def read_all_keys(self, mount_path: Path) -> None:
        """Record the final state through `mount_path`, which should have an empty cache."""
        caller = SystemCaller(mount_path, self._prefix)
        for key, key_type in self._key_types.items():
            name_indexes = range(NAME_COUNT if key_type.changes_names else 1)
            kinds = ["read", "stat"] if key_type.object_type == "file" else ["read"]
            for name_index, kind in itertools.product(name_indexes, kinds):
                operation = self._make_operation(len(self._mount_paths), key, kind)
                operation.name_index, operation.object_type = name_index, key_type.object_type
                self._record_operation(operation, caller.execute_operation)
                caller.close_files()

    def _repeat_until_stopped(
        self, client: int
    ) -> Iterator[tuple[int, random.Random, SystemCaller]]:
        generator = random.Random(client)
        caller = SystemCaller(self._mount_paths[client], self._prefix)
        for count in itertools.count():
            delay_s = generator.uniform(0, MAX_OPERATION_INTERVAL_S)
            if self._stop_event.wait(delay_s) or client in self._killed_clients:
                break
            yield count, generator, caller
        caller.close_files()

    def _hold_lock(self, operation: Operation, caller: SystemCaller) -> None:
        """Hold it for a count of other calls, and thus throughout a failover that delays them."""
        descriptor = caller.open_file(caller.get_directory(0) / operation.key, os.O_RDWR)
        LOCK_FUNCTIONS[operation.key](descriptor, fcntl.LOCK_EX)
        acquired_ns = time.monotonic_ns()
        target_count = self.completed_counts.get(operation.client, 0) + OPERATIONS_PER_LOCK
        while self.completed_counts.get(operation.client, target_count) < target_count:
            time.sleep(MAX_OPERATION_INTERVAL_S)
        last_held_ns = time.monotonic_ns()
        os.pread(descriptor, 1, 0)  # Fails if an eviction has ended the lock.
        operation.held_interval_ns = [acquired_ns, last_held_ns]
        LOCK_FUNCTIONS[operation.key](descriptor, fcntl.LOCK_UN)

    def _make_operation(self, client: int, key: str, kind: str) -> Operation:
        return Operation(str(next(self._tokens)), client, key, kind, time.monotonic_ns())

    def _draw_operation(
        self, client: int, key_suffix: str, key_type: KeyType, generator: random.Random
    ) -> Operation:
        key = f"{self._prefix}-{key_suffix}"
        self._key_types[key] = key_type
        operation = self._make_operation(client, key, generator.choice(key_type.kinds))
        operation.object_type = key_type.object_type
        operation.block_index = generator.randint(0, MAX_BLOCK_INDEX)
        if key_type.changes_names:
            operation.name_index, operation.source_index = generator.sample(range(NAME_COUNT), 2)
        return operation

    def _record_operation(self, operation: Operation, execute: Callable[[Operation], None]) -> None:
        append_json_line(self._output_path, asdict(operation))
        operation.start_ns = time.monotonic_ns()
        try:
            execute(operation)
        except OSError as error:
            operation.error = errno.errorcode[EQUIVALENT_ERRORS.get(error.errno, error.errno)]
        operation.end_ns = time.monotonic_ns()
        append_json_line(self._output_path, asdict(operation))
        if operation.error == "ENOTCONN":
            self._killed_clients.add(operation.client)
