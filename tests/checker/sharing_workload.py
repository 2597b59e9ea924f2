"""Clients that change ACLs, keep a tree at its quota, and write below a renamed directory.

No fault of a scenario may evict them: any error other than EACCES or EDQUOT fails the workload.
"""

import ctypes
import errno
import itertools
import os
import random
import struct
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from checker.history import make_block, parse_blocks
from checker.mapping_checks import CounterAccess
from checker.sharing_checks import PermissionTest, SharingHistory, UsageChange
from epochfs import Client, Feed
from harness import wait_until
from harness.acl import ACCESS_ACL, DEFAULT_ACL, USER, encode_user_acl

USER_ID = 61001
FIRST_VERSION_ID = 100_000  # An ACL names the user with this id plus its version.
# A path and an attribute name for each counter_index.
ACLS = [("acls", ACCESS_ACL), ("acl-file", ACCESS_ACL), ("acls", DEFAULT_ACL)]
LARGE_DIRECTORIES = ("acls", "quota", "paths/0/files")
STABLE_ENTRY_COUNT = 12  # Below the tests' threshold, so that the splits happen under load.
MAX_APPEND_BLOCK_COUNT = 8
MAX_INTERVAL_S = 0.02
CONSUMER_NAME = "sharing"

Loop = Callable[[random.Random], Iterator[None]]  # Yields after each step.


@dataclass(frozen=True)
class TreeClient:
    """Reaches the workload's tree at `root`, through a mount or else through `library`."""

    root: Path
    library: Client | None = None

    def call(self, function_name: str, path: str, *arguments: object) -> Any:
        return getattr(self.library or os, function_name)(self.root / path, *arguments)

    def open_file(self, path: str, flags: int = os.O_RDONLY) -> Any:
        if self.library:
            return self.library.open_raw(self.root / path, flags)
        return open(os.open(self.root / path, flags, 0o644), "wb" if flags else "rb", buffering=0)

    def open_for_append(self, path: str) -> Any:
        return self.open_file(path, os.O_CREAT | os.O_WRONLY | os.O_APPEND)


def encode_version(version: int) -> bytes:
    return encode_user_acl([USER_ID, FIRST_VERSION_ID + version], 0 if version % 2 else 7)


def decode_version(acl: bytes) -> int:
    ids = [user_id for tag, _, user_id in struct.iter_unpack("<HHI", acl[4:]) if tag == USER]
    return int(max(ids) - FIRST_VERSION_ID)


class SharingWorkload:
    """The libraries of `clients` are connected as root, and those of `user_clients` as USER_ID."""

    def __init__(
        self,
        clients: Sequence[TreeClient],
        user_clients: Sequence[TreeClient],
        feed: Feed,
        tree_path: str,
    ) -> None:
        self.history = SharingHistory()
        self._clients = clients
        self._feed = feed
        self._tree_path = tree_path
        self._cursors: list[int] = []
        self._tokens = itertools.count()
        self._stop_event = threading.Event()
        self._loops: list[Loop] = [
            *(partial(self._change_acl, index) for index in range(len(ACLS))),
            *(partial(self._read_acls, client) for client in clients),
            *(partial(self._test_permissions, client) for client in user_clients),
            *(partial(self._fill_quota, client) for client in clients),
            *(partial(self._write_files, client) for client in clients if not client.library),
            self._rename_directory,
            self._follow_feed,
        ]
        self._step_counts = [0] * len(self._loops)
        self._futures: list[Future[None]] = []
        self._start_barrier = threading.Barrier(len(self._loops))

    def create_files(self) -> None:
        client = self._clients[0]
        for path in ("paths", "paths/0", *LARGE_DIRECTORIES):
            client.call("mkdir", path)
        for path, index in itertools.product(LARGE_DIRECTORIES, range(STABLE_ENTRY_COUNT)):
            client.open_for_append(f"{path}/stable-{index}").close()
        client.open_for_append("acl-file").close()
        for path, name in ACLS:
            client.call("setxattr", path, name, encode_version(0))
        self._feed.register_consumer(CONSUMER_NAME)
        self._cursors = self._feed.get_last_records()

    def __enter__(self) -> "SharingWorkload":
        self._executor = ThreadPoolExecutor(len(self._loops))
        for index in range(len(self._loops)):
            self._futures.append(self._executor.submit(self._run_loop, index))
        return self

    def __exit__(self, *exception: object) -> None:
        self._stop_event.set()
        self._executor.shutdown(wait=False)  # A call blocks for as long as the cluster is down.

    def wait_for_progress(self, step_count: int = 30) -> None:
        targets = [count + step_count for count in self._step_counts]

        def has_progressed() -> bool:
            for future in filter(Future.done, self._futures):
                future.result()
            return all(count >= target for count, target in zip(self._step_counts, targets))

        wait_until(has_progressed, f"every loop has made {step_count} more steps")

    def finish_recording(self) -> None:
        """Stop the loops, then record the remaining files and the rest of the feed."""
        self._stop_event.set()
        for future in self._futures:
            future.result()
        history = self.history
        for name in {change.name for change in history.usage_changes} - history.final_tokens.keys():
            self._record_content(self._clients[0], name)

        def has_every_close() -> bool:
            self._read_feed()
            close_count = sum("close_reason" in record for record in history.records)
            return close_count >= len(history.closed_names)

        wait_until(has_every_close, "the feed has a close for each written file")

    def _run_loop(self, index: int) -> None:
        generator = random.Random(index)
        steps = self._loops[index](generator)
        try:
            next(steps)
        finally:
            self._start_barrier.wait()
        while not self._stop_event.wait(generator.uniform(0, MAX_INTERVAL_S)):
            next(steps)
            self._step_counts[index] += 1

    def _change_acl(self, index: int, generator: random.Random) -> Iterator[None]:
        for version in itertools.count(1):
            start_ns = time.time_ns()
            generator.choice(self._clients).call("setxattr", *ACLS[index], encode_version(version))
            store = CounterAccess(index, version, True, start_ns, time.time_ns())
            self.history.acl_accesses.append(store)
            yield from itertools.repeat(None, 5)  # Lets the other clients cache this version.

    def _read_acls(self, client: TreeClient, generator: random.Random) -> Iterator[None]:
        while True:
            index = generator.randrange(len(ACLS))
            path, name = ACLS[index]
            start_ns = time.time_ns()
            if name == DEFAULT_ACL:  # Reads it through inheritance.
                path += f"/{next(self._tokens)}"
                client.open_for_append(path).close()
            version = decode_version(client.call("getxattr", path, ACCESS_ACL))
            load = CounterAccess(index, version, False, start_ns, time.time_ns())
            self.history.acl_accesses.append(load)
            yield

    def _test_permissions(self, client: TreeClient, generator: random.Random) -> Iterator[None]:
        ctypes.CDLL(None).setfsuid(USER_ID)  # Unlike seteuid, it changes only this thread.
        while True:
            paths = [f"acls/stable-{generator.randrange(STABLE_ENTRY_COUNT)}", "acl-file"]
            index = generator.randrange(len(paths))
            start_ns, is_allowed = time.time_ns(), True
            try:
                client.open_file(paths[index]).close()
            except PermissionError:
                is_allowed = False
            test = PermissionTest(index, is_allowed, start_ns, time.time_ns())
            self.history.permission_tests.append(test)
            yield

    def _fill_quota(self, client: TreeClient, generator: random.Random) -> Iterator[None]:
        """Append until EDQUOT, to some files through two clients, and then free the oldest file."""
        names = []
        while True:
            names.append(name := f"quota/{next(self._tokens)}")
            with (
                client.open_for_append(name) as first_file,
                generator.choice([client, *self._clients]).open_for_append(name) as second_file,
            ):
                for _ in range(generator.randint(1, 6)):
                    file = generator.choice([first_file, second_file])
                    block_count = generator.randint(1, MAX_APPEND_BLOCK_COUNT)
                    is_refused = self._append_blocks(file, name, block_count)
                    yield
            if is_refused:
                self._truncate_file(generator.choice(self._clients), names.pop(0))

    def _append_blocks(self, file: Any, name: str, block_count: int) -> bool:
        """Return whether the append failed with EDQUOT."""
        token = str(next(self._tokens))
        data = make_block(token) * block_count
        start_ns, is_refused = time.time_ns(), False
        try:
            assert file.write(data) == len(data)
        except OSError as error:
            if error.errno != errno.EDQUOT:
                raise
            is_refused = True
        change = UsageChange(name, token, block_count, is_refused, start_ns, time.time_ns())
        self.history.usage_changes.append(change)
        return is_refused

    def _truncate_file(self, client: TreeClient, name: str) -> None:
        self._record_content(client, name)
        block_count = len(self.history.final_tokens[name])
        start_ns = time.time_ns()
        client.open_file(name, os.O_WRONLY | os.O_TRUNC).close()
        change = UsageChange(name, "", -block_count, False, start_ns, time.time_ns())
        self.history.usage_changes.append(change)

    def _record_content(self, client: TreeClient, name: str) -> None:
        with client.open_file(name) as file:
            self.history.final_tokens[name] = parse_blocks(file.readall())

    def _write_file(self, client: TreeClient, directory: str) -> None:
        name = str(next(self._tokens))
        with client.open_for_append(f"{directory}/{name}") as file:
            file.write(b"content")
        self.history.closed_names.append(name)

    def _write_files(self, client: TreeClient, generator: random.Random) -> Iterator[None]:
        descriptor = os.open(client.root / "paths/0/files", os.O_RDONLY)
        try:
            while True:
                yield
                self._write_file(TreeClient(Path("/proc/self/fd")), str(descriptor))
        finally:
            os.close(descriptor)

    def _rename_directory(self, generator: random.Random) -> Iterator[None]:
        for version in itertools.count(1):
            yield
            client = generator.choice(self._clients)
            start_ns = time.time_ns()
            client.call("rename", f"paths/{version - 1}", client.root / f"paths/{version}")
            store = CounterAccess(0, version, True, start_ns, time.time_ns())
            self.history.directory_renames.append(store)
            self._write_file(generator.choice(self._clients), f"paths/{version}/files")

    def _follow_feed(self, generator: random.Random) -> Iterator[None]:
        while True:
            yield from itertools.repeat(None, generator.randrange(50))  # Builds a backlog.
            self._read_feed()

    def _read_feed(self) -> None:
        """Read to the current end with a new reader, which has no cached directory names."""
        last_records = self._feed.get_last_records()
        under, types = f"{self._tree_path}/paths", ["create", "write"]
        reader = self._feed.open_reader(CONSUMER_NAME, self._cursors, under=under, types=types)
        with reader:
            while any(cursor < last for cursor, last in zip(reader.cursors, last_records)):
                if batch := reader.read_batch():
                    self.history.records += batch.records
                    reader.acknowledge_batch(batch)
            self._cursors = reader.cursors
