"""The change feed."""

import ctypes
import functools
import json
import threading
import weakref
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property
from typing import Any

from ._library import (
    FeedReaderOptions,
    Handle,
    HandleOwner,
    PathArgument,
    check_range,
    connect_handle,
    create_handle,
    encode_string,
)

# Decoding this much JSON at a time keeps the records in the CPU cache.
_CHUNK_SIZE = 32 * 1024
_MAX_SHARD_COUNT = 1024


class FeedBatch:
    """The selected records of `shard` through `last_record`, as `epochfs feed read` prints them."""

    def __init__(self, json_lines: bytes, shard: int, last_record: int) -> None:
        self._text = json_lines
        self.shard = shard
        self.last_record = last_record

    def __bool__(self) -> bool:
        """A batch without selected records must still be acknowledged."""
        return True

    def __len__(self) -> int:
        return self._text.count(b"\n")

    def __iter__(self) -> Iterator[dict[str, Any]]:
        begin = 0
        while begin < len(self._text):
            end = self._text.index(b"\n", min(begin + _CHUNK_SIZE, len(self._text) - 1))
            yield from json.loads(b"[%b]" % self._text[begin:end].replace(b"\n", b","))
            begin = end + 1

    @cached_property
    def records(self) -> list[dict[str, Any]]:
        """All records at once. Iterating over the batch is faster."""
        return list(self)


class Feed(HandleOwner):
    """A thread-safe connection to the change feed."""

    def __init__(self, config_path: PathArgument | None = None) -> None:
        """Connect to the cluster of `config_path`, which defaults to $EPOCHFS_CONFIG."""
        self._handle = connect_handle("feed_connect", "feed_disconnect", config_path)
        # An unreachable connection would renew its consumers' leases until the process ends.
        weakref.finalize(self, self._handle.close).atexit = False

    @property
    def shard_count(self) -> int:
        """The current number of shards, which `epochfs shard add` increases."""
        return self._handle.call_function("feed_list_last_records", None, 0)

    def register_consumer(self, consumer: str) -> None:
        """Register `consumer` at each shard's next record, unless it exists."""
        self._handle.call_function("feed_register", encode_string(consumer))

    def deregister_consumer(self, consumer: str) -> None:
        self._handle.call_function("feed_deregister", encode_string(consumer))

    def acknowledge_records(self, consumer: str, shard: int, through_record: int) -> None:
        """Durably release the records of `shard` up to and including `through_record`.

        Raises OSError with EBUSY if another connection is using `consumer`.
        """
        self._handle.call_function(
            "feed_acknowledge",
            encode_string(consumer),
            check_range("shard", shard, self.shard_count),
            check_range("through_record", through_record),
        )

    def get_last_records(self) -> list[int]:
        """Return the number of each shard's newest record."""
        last_records = (ctypes.c_uint64 * _MAX_SHARD_COUNT)()
        count = self._handle.call_function("feed_list_last_records", last_records, _MAX_SHARD_COUNT)
        return list(last_records[:count])

    def open_reader(
        self,
        consumer: str,
        cursors: Sequence[int] | None = None,
        *,
        paths: bool = False,
        under: PathArgument | None = None,
        types: str | Iterable[str] | None = None,
        worker_index: int = 0,
        worker_count: int = 1,
    ) -> "FeedReader":
        """Read after saved `FeedReader.cursors`, or else from the first unacknowledged records.

        `paths`, `under` and `types` are like the options of `epochfs feed read`.
        The reader has the shards whose number modulo `worker_count` is `worker_index`.
        """
        cursors = [check_range("cursor", cursor) for cursor in cursors or ()]
        if len(cursors) > self.shard_count:
            raise ValueError(f"cursors has {len(cursors)} items; expected {self.shard_count}")
        options = FeedReaderOptions(
            worker_index=check_range("worker_index", worker_index, worker_count),
            worker_count=check_range("worker_count", worker_count, 2**32),
            should_add_paths=bool(paths),
        )
        if under is not None:
            options.under = encode_string(under)
        if types is not None:
            options.types = encode_string(types if isinstance(types, str) else ",".join(types))
        return FeedReader(self, consumer, cursors, options)

    def close(self) -> None:
        """Close the readers and the connection."""
        super().close()

    def _open_reader_handle(self, consumer: str, options: FeedReaderOptions) -> Handle:
        open_reader = functools.partial(
            self._handle.call_function,
            "feed_open_reader_with_options",
            encode_string(consumer),
            ctypes.byref(options),
        )
        return create_handle(open_reader, "feed_close_reader", self._handle)


class FeedReader(HandleOwner):
    """An endless iterator over the batches of every shard. Threads take turns to read."""

    def __init__(
        self, feed: Feed, consumer: str, cursors: list[int], options: FeedReaderOptions
    ) -> None:
        self._feed = feed
        self._consumer = consumer
        self._cursors = cursors + [0] * (feed.shard_count - len(cursors))
        self._options = options
        self._lock = threading.RLock()  # A batch and its cursor are the results of two C calls.
        self._is_close_requested = False
        self._handle = self._open_handle()

    @property
    def cursors(self) -> list[int]:
        """Each shard's last delivered record, or 0. Save it atomically with the effects."""
        return self._cursors.copy()

    def read_batch(self, timeout: float = 0.2) -> FeedBatch | None:
        """Return the next batch, or None after `timeout` seconds."""
        timeout_ms = check_range("timeout in milliseconds", round(timeout * 1000), 2**32)
        batch = None
        try:
            with self._lock:
                previous_cursors = self.cursors
                batch = self._consume_batch(timeout_ms)
        except BaseException:
            if batch is not None:  # A signal handler raised at the release of the lock.
                with self._lock:
                    self._cursors = previous_cursors
                    self._reopen_handle()
            raise
        return batch

    def acknowledge_batch(self, batch: FeedBatch) -> None:
        """Durably release `batch` and the earlier records of its shard."""
        self._feed.acknowledge_records(self._consumer, batch.shard, batch.last_record)

    def close(self) -> None:
        self._is_close_requested = True
        super().close()

    def __iter__(self) -> Iterator[FeedBatch]:
        while True:
            if (batch := self.read_batch()) is not None:
                yield batch

    def _consume_batch(self, timeout_ms: int) -> FeedBatch | None:
        try:
            texts = self._handle.collect_values("feed_read_batch", timeout_ms)
            shard = ctypes.c_uint32()
            last_record = self._handle.call_function("feed_get_batch_cursor", ctypes.byref(shard))
            if not last_record:
                return None
            batch = FeedBatch(b"".join(texts), shard.value, last_record)
            self._cursors += [0] * (batch.shard + 1 - len(self._cursors))
        except BaseException:
            # A signal handler's exception can discard a batch that the library has consumed.
            self._reopen_handle()
            raise
        self._cursors[batch.shard] = batch.last_record
        return batch

    def _reopen_handle(self) -> None:
        if not self.closed:
            self._handle.close()
            self._handle = self._open_handle()
            if self._is_close_requested:  # Another thread has closed the previous handle.
                self._handle.close()

    def _open_handle(self) -> Handle:
        self._options.cursors = (ctypes.c_uint64 * len(self._cursors))(*self._cursors)
        self._options.cursor_count = len(self._cursors)
        return self._feed._open_reader_handle(self._consumer, self._options)
