"""Records the calls of all workload threads, and tells them when to stop."""

import errno
import itertools
import random
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from checker.history import OPERATIONS_FILE, Operation, append_json_line, read_operations

# The model's names for "does not exist" and "exists".
EQUIVALENT_ERRORS = {errno.ENODATA: errno.ENOENT, errno.ENOTEMPTY: errno.EEXIST}


class OperationLog:
    """Thread-safe."""

    def __init__(self, history_directory: Path) -> None:
        self.history_directory = history_directory
        self.stop_event = threading.Event()
        self.killed_clients: set[int] = set()
        self._tokens = itertools.count()
        self._clock_offset_ns = 0

    def abort_unfinished_calls(self) -> None:
        """Continue the history of a killed recorder, whose host may have restarted since."""
        operations = read_operations(self.history_directory)
        for operation in operations:
            if operation.end_ns is None:
                operation.end_ns, operation.error = operation.start_ns, "ECONNABORTED"
                self._append_operation(operation)
        self._tokens = itertools.count(max(int(operation.token) for operation in operations) + 1)
        last_time_ns = max(operation.end_ns or 0 for operation in operations)
        self._clock_offset_ns = max(0, last_time_ns - time.monotonic_ns())

    def make_operation(self, client: int, key: str, kind: str) -> Operation:
        return Operation(str(next(self._tokens)), client, key, kind, time.monotonic_ns())

    def record_operation(self, operation: Operation, execute: Callable[[Operation], None]) -> None:
        """`execute` stores the result in `operation`, or raises OSError."""
        self._append_operation(operation)
        operation.start_ns = time.monotonic_ns() + self._clock_offset_ns
        try:
            execute(operation)
        except OSError as error:
            operation.error = errno.errorcode[EQUIVALENT_ERRORS.get(error.errno, error.errno)]
        operation.end_ns = time.monotonic_ns() + self._clock_offset_ns
        self._append_operation(operation)
        if operation.error in ("ENOTCONN", "EACCES"):
            self.killed_clients.add(operation.client)

    def repeat_until_stopped(
        self, client: int, generator: random.Random, max_interval_s: float
    ) -> Iterator[int]:
        """Count from 0, until `stop_event` is set or the mount of `client` is killed or revoked."""
        for count in itertools.count():
            delay_s = generator.uniform(0, max_interval_s)
            if self.stop_event.wait(delay_s) or client in self.killed_clients:
                return
            yield count

    def _append_operation(self, operation: Operation) -> None:
        row = {name: value for name, value in vars(operation).items() if value is not None}
        append_json_line(self.history_directory / OPERATIONS_FILE, row)
