"""Clients that contend for shared and exclusive locks on whole files and on byte ranges."""

import errno
import fcntl
import os
import random
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from checker.history import Operation
from checker.operation_log import OperationLog

LOCK_KEYS = ("flock", "fcntl")
OPERATIONS_PER_LOCK = 10
MAX_INTERVAL_S = 0.01
SHARED_PROBABILITY = 0.3
RANGE_BOUNDS = range(4)


def set_lock(descriptor: int, operation: Operation, command: int) -> None:
    if operation.byte_range is None:
        fcntl.flock(descriptor, command)
    else:
        start, end = operation.byte_range
        fcntl.lockf(descriptor, command, end - start, start)


class LockWorkload:
    def __init__(
        self,
        mount_paths: Sequence[Path],
        prefix: str,
        log: OperationLog,
        completed_counts: Mapping[int, int],
    ) -> None:
        self._directories = [path / f"{prefix}.locks" for path in mount_paths]
        self._prefix = prefix
        self._log = log
        self._completed_counts = completed_counts

    def create_files(self) -> None:
        self._directories[0].mkdir()
        for key in LOCK_KEYS:
            (self._directories[0] / f"{self._prefix}.{key}").write_bytes(b"lock")

    def use_locks(self, client: int) -> None:
        generator = random.Random(client)
        for _ in self._log.repeat_until_stopped(client, generator, MAX_INTERVAL_S):
            operation = self._log.make_operation(client, generator.choice(LOCK_KEYS), "lock")
            operation.is_shared = generator.random() < SHARED_PROBABILITY
            if operation.key == "fcntl":
                operation.byte_range = sorted(generator.sample(RANGE_BOUNDS, 2))
            self._log.record_operation(operation, self._hold_lock)

    def _hold_lock(self, operation: Operation) -> None:
        """Hold it for a count of other calls, and thus throughout a failover that delays them."""
        client, counts = operation.client, self._completed_counts
        path = self._directories[client] / f"{self._prefix}.{operation.key}"
        descriptor = os.open(path, os.O_RDWR)
        try:
            set_lock(descriptor, operation, fcntl.LOCK_SH if operation.is_shared else fcntl.LOCK_EX)
            acquired_ns = time.monotonic_ns()
            target_count = counts.get(client, 0) + OPERATIONS_PER_LOCK
            while counts.get(client, target_count) < target_count:
                time.sleep(MAX_INTERVAL_S)
            last_held_ns = time.monotonic_ns()
            self._confirm_lock(descriptor, operation)
            operation.held_interval_ns = [acquired_ns, last_held_ns]
            set_lock(descriptor, operation, fcntl.LOCK_UN)
        finally:
            with suppress(OSError):
                os.close(descriptor)

    def _confirm_lock(self, descriptor: int, operation: Operation) -> None:
        """Raise OSError unless the mount claims that no other client can have held the lock."""
        try:
            os.pread(descriptor, 1, 0)
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            # After an eviction, an open succeeds only if the mount has reclaimed the lock. A close
            # of the locked file would release it.
            (other_key,) = set(LOCK_KEYS) - {operation.key}
            path = self._directories[operation.client] / f"{self._prefix}.{other_key}"
            os.close(os.open(path, os.O_RDWR))
