"""The record of an audit. All times are from the host's monotonic clock."""

import errno
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from checker.history import append_json_line, read_json_lines

Entries = dict[str, str | None]  # Each path's description, or None if the path does not exist.


@dataclass
class Event:
    """One call, or the calls of one scan.

    kind            name         Result
    change          a tree       `entries`: those that the call must change
    read            a tree       `entries`: some paths
    scan            a tree       `entries`: all paths
    shared_scan                  `entries` of the shared tree, while nothing moves them
    move                         Of an entry of the shared tree
    create, delete  a snapshot
    snapshot_scan   a snapshot   `entries` of all trees, and their `times`; after an error, some
    snapshot_copy   a snapshot   `entries` of the result of `copy-tree`
    snapshot_list                `entries`: the names in `.snapshots`
    quota_write                  `byte_count`; `index` is the usage before the call
    lock_write      a token      `index`: the slot that the lock holder found free
    lock_scan                    `entries`: each slot's token
    fault           its kind     `call` names the nodes
    """

    kind: str
    name: str = ""
    mount: str = ""
    call: str = ""
    start_ns: int = 0
    end_ns: int = 0
    error: str | None = None  # An errno name, or a command's stderr.
    entries: Entries = field(default_factory=dict)
    times: dict[str, str] = field(default_factory=dict)
    # Of a snapshot_scan, by path: the number of its inode's names that the snapshot shows.
    name_counts: dict[str, int] = field(default_factory=dict)
    index: int = 0
    byte_count: int = 0

    def __str__(self) -> str:
        return (
            f"{self.kind} name={self.name} mount={self.mount} call={self.call!r} "
            f"start_ns={self.start_ns} end_ns={self.end_ns} error={self.error}"
        )


@contextmanager
def record_event(path: Path, event: Event) -> Iterator[Event]:
    """Time the body, and append `event` to `path`. An OSError becomes `event.error`."""
    event.start_ns = time.monotonic_ns()
    try:
        yield event
    except OSError as error:
        if error.errno is None:
            raise
        event.error = errno.errorcode[error.errno]
        event.call += f" ({error.filename})"
    event.end_ns = time.monotonic_ns()
    append_json_line(path, {name: value for name, value in vars(event).items() if value})


def read_events(path: Path) -> list[Event]:
    return sorted((Event(**row) for row in read_json_lines(path)), key=lambda event: event.start_ns)
