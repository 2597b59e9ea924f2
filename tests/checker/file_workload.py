"""Concurrent clients that use the keys of the sequential model."""

import itertools
import random
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, replace

from checker.history import Operation
from checker.linearizability import INITIAL_MODE, NAME_COUNT, QUERY_KINDS, is_indeterminate
from checker.operation_log import OperationLog
from checker.system_calls import CallerFactory, SystemCaller

OPERATIONS_PER_KEY = 60
MAX_OPERATION_INTERVAL_S = 0.01
MAX_POLL_INTERVAL_S = 0.04
# Most cached keys then stay unchanged for longer than a shard treats them as contended.
MAX_CACHED_CHANGE_INTERVAL_S = 1.5
MAX_BLOCK_INDEX = 5
VARIANTS_BY_KIND = {
    "append": ["", "", "flag", "aio"],
    "overwrite": ["", "aio"],
    "stat": ["", "", "seek"],
    "truncate": ["", "", "open"],
}


@dataclass(frozen=True)
class KeyType:
    object_type: str
    kinds: Sequence[str]
    # Opening and then using a file is not atomic, so a key's files change either names or data,
    # unless the model has the descriptor, as it does for an "inode" key.
    changes_names: bool
    directory_group: str = "busy"


DATA_KEY = KeyType(
    "file", "link append append append overwrite truncate punch read read read stat".split(), False
)
LOG_KEY = KeyType("file", ["append"] * 16 + "overwrite truncate punch read stat".split(), False)
NAME_KEY = KeyType("file", "link replace rename rename exchange unlink read read".split(), True)
XATTR_KEY = KeyType("xattr", "link replace unlink read read list".split(), True)
DIRECTORY_KEY = KeyType("directory", "link rename rename exchange unlink read read".split(), True)
EXCLUSIVE_KEY = KeyType("file", "create link rename_exclusive unlink read stat".split(), True)
INODE_KINDS = "hard_link unlink unlink unlink append append overwrite truncate chmod read stat"
INODE_KEY = KeyType("inode", INODE_KINDS.split(), True)
EMPTY_DIRECTORY_KEY = KeyType(
    "empty_directory", "create create rename rename_exclusive unlink read".split(), True
)
NESTED_KEY = KeyType(
    "nested_directory", "create create unlink unlink chmod read read".split(), True
)
SHARED_KEY_TYPES = (
    DATA_KEY,
    NAME_KEY,
    XATTR_KEY,
    DATA_KEY,
    DIRECTORY_KEY,
    INODE_KEY,
    EXCLUSIVE_KEY,
    EMPTY_DIRECTORY_KEY,
    NESTED_KEY,
)
# Each has directories of its own, which are small and rarely change, so that clients cache them.
CACHED_KEY_TYPES = [
    replace(key_type, kinds=[*key_type.kinds, *kinds.split()], directory_group=f"quiet{index}")
    for index, (key_type, kinds) in enumerate(
        [
            (DATA_KEY, "stat"),
            (DATA_KEY, "list"),
            (NAME_KEY, "list stat"),
            (EXCLUSIVE_KEY, "list"),
            (XATTR_KEY, ""),
            (DIRECTORY_KEY, "list"),
            (INODE_KEY, "hard_link hard_link list open stat"),
            (NESTED_KEY, "list"),
        ]
    )
]


def removes_first_link(operation: Operation) -> bool:
    return (operation.object_type, operation.kind, operation.name_index) == ("inode", "unlink", 0)


class FileWorkload:
    """Each method that takes `client` runs in a thread for each client. A key that is no longer
    used stays unchanged until the final reads."""

    def __init__(
        self,
        factories: Sequence[CallerFactory],
        prefix: str,
        log: OperationLog,
        is_upgraded: bool,
        previous_release_clients: Collection[int] = (),
    ) -> None:
        """O_TMPFILE and RENAME_EXCHANGE need `is_upgraded`, which means feature level 2.

        `previous_release_clients` make no AIO appends, because a mount of 0.2.0 can apply one at a
        wrong offset. See "The end of an overwrite" in journal/posix-exceptions.md.
        """
        self._is_upgraded = is_upgraded
        self._previous_release_clients = previous_release_clients
        # Calls on shared keys, by client. A killed mount has no entry.
        self.completed_counts = dict.fromkeys(range(len(factories)), 0)
        self._caller_factories = factories
        self._prefix = prefix
        self._log = log
        self._shared_sequence = itertools.count()

    def create_keys(self) -> None:
        caller = self._caller_factories[0](self._prefix)
        for key_type in (DATA_KEY, *CACHED_KEY_TYPES):
            for name_index in range(NAME_COUNT):
                caller.get_directory(key_type.directory_group, name_index).mkdir()
        for key_type in CACHED_KEY_TYPES:
            if key_type.object_type in ("file", "inode"):
                operation = self._make_operation(0, key_type.directory_group, key_type, "replace")
                self._record_operation(operation, caller)
        caller.close_files()

    def use_shared_keys(self, client: int) -> None:
        """All clients use the same key, for OPERATIONS_PER_KEY calls in total."""
        for count, generator, caller in self._repeat_calls(client, MAX_OPERATION_INTERVAL_S):
            key_index, index = divmod(next(self._shared_sequence), OPERATIONS_PER_KEY)
            key_type = SHARED_KEY_TYPES[key_index % len(SHARED_KEY_TYPES)]
            operation = self._draw_operation(client, f"shared{key_index}", key_type, generator)
            if key_type is INODE_KEY and index == 0:
                operation.kind, operation.name_index = "replace", 0
            elif removes_first_link(operation) and index < OPERATIONS_PER_KEY // 3:
                operation.kind = "stat"  # Every client should open the file before it is unlinked.
            self._record_operation(operation, caller)
            if key_type is INODE_KEY:
                if generator.random() < 0.03:
                    caller.close_files()
            elif operation.error or key_type.changes_names or generator.random() < 0.3:
                caller.close_files()
            self.completed_counts[client] = count + 1
        del self.completed_counts[client]

    def use_own_log(self, client: int) -> None:
        """Write to an open, uncontended file, so that only its stream holds the latest writes."""
        for count, generator, caller in self._repeat_calls(client, MAX_OPERATION_INTERVAL_S):
            key_index, index = divmod(count, OPERATIONS_PER_KEY)
            operation = self._draw_operation(client, f"log{client}-{key_index}", LOG_KEY, generator)
            if index == 0:
                operation.kind = "replace"
            self._record_operation(operation, caller)
            if operation.error or index == 0:
                caller.close_files()

    def poll_cached_keys(self, client: int) -> None:
        """Only query, so that this thread continues for as long as the client's cache answers."""
        for _, generator, caller in self._repeat_calls(client, MAX_POLL_INTERVAL_S):
            key_type = generator.choice(CACHED_KEY_TYPES)
            operation = self._draw_cached_operation(client, key_type, generator, is_query=True)
            self._record_operation(operation, caller)
            if key_type.changes_names and key_type.object_type == "file":
                caller.close_files(operation.key)

    def change_cached_keys(self, client: int) -> None:
        """Query a key on every client immediately before and after changing it on `client`."""
        for _, generator, caller in self._repeat_calls(client, MAX_CACHED_CHANGE_INTERVAL_S):
            key_type = generator.choice(CACHED_KEY_TYPES)
            change = self._draw_cached_operation(client, key_type, generator, is_query=False)
            if removes_first_link(change):
                continue  # The file keeps one name.
            self._query_on_every_client(change, key_type, generator)
            self._record_operation(change, caller)
            if generator.random() < 0.5 or key_type.changes_names:
                caller.close_files()
            self._query_on_every_client(change, key_type, generator)
            caller.close_files()

    def _query_on_every_client(
        self, change: Operation, key_type: KeyType, generator: random.Random
    ) -> None:
        for client, make_caller in enumerate(self._caller_factories):
            if client not in self._log.killed_clients:
                caller = make_caller(self._prefix)
                query = self._draw_cached_operation(client, key_type, generator, is_query=True)
                query.name_index = generator.choice([change.name_index, query.name_index])
                self._record_operation(query, caller)
                caller.close_files()

    def _repeat_calls(
        self, client: int, max_interval_s: float
    ) -> Iterator[tuple[int, random.Random, SystemCaller]]:
        generator = random.Random(client)
        caller = self._caller_factories[client](self._prefix)
        for count in self._log.repeat_until_stopped(client, generator, max_interval_s):
            yield count, generator, caller
        caller.close_files()

    def _make_operation(
        self, client: int, key_suffix: str, key_type: KeyType, kind: str
    ) -> Operation:
        operation = self._log.make_operation(client, f"{self._prefix}-{key_suffix}", kind)
        operation.object_type = key_type.object_type
        operation.directory_group = key_type.directory_group
        return operation

    def _draw_operation(
        self, client: int, key_suffix: str, key_type: KeyType, generator: random.Random
    ) -> Operation:
        kind = generator.choice(key_type.kinds)
        if kind == "exchange" and not self._is_upgraded:
            kind = "rename"
        operation = self._make_operation(client, key_suffix, key_type, kind)
        operation.block_index = generator.randint(0, MAX_BLOCK_INDEX)
        operation.variant = generator.choice(VARIANTS_BY_KIND.get(kind, [""]))
        if client in self._previous_release_clients and (kind, operation.variant) == (
            "append", "aio"
        ):
            operation.variant = "flag"
        if (key_type.object_type, kind) == ("file", "link") and self._is_upgraded:
            operation.variant = generator.choice(["", "unnamed"])
        if operation.variant == "open":
            operation.block_index = 0
        if key_type.changes_names:
            operation.name_index, operation.source_index = generator.sample(range(NAME_COUNT), 2)
        if kind == "chmod":
            operation.mode = INITIAL_MODE | generator.randrange(0o100)
        return operation

    def _draw_cached_operation(
        self, client: int, key_type: KeyType, generator: random.Random, is_query: bool
    ) -> Operation:
        kinds = [kind for kind in key_type.kinds if (kind in QUERY_KINDS) == is_query]
        key_suffix = key_type.directory_group
        return self._draw_operation(client, key_suffix, replace(key_type, kinds=kinds), generator)

    def _record_operation(self, operation: Operation, caller: SystemCaller) -> None:
        """First open the file of an "inode" key if necessary. Skip `operation` if that fails."""
        if not caller.supports_operation(operation):
            return
        for name_index in range(NAME_COUNT):
            if caller.needs_descriptor(operation):
                token = self._log.make_operation(operation.client, operation.key, "open").token
                opening = replace(operation, token=token, kind="open", name_index=name_index)
                self._log.record_operation(opening, caller.execute_operation)
        if not caller.needs_descriptor(operation):
            self._log.record_operation(operation, caller.execute_operation)
            if is_indeterminate(operation):
                caller.close_files()
