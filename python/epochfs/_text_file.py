"""Text files that threads can share."""

import functools
import io
import os
import threading
from collections.abc import Callable
from typing import IO, Any

from ._user_threads import get_user_threads


def _add_locking(method: Callable[..., Any]) -> Any:
    @functools.wraps(method)
    def call_with_lock(file: "TextFile", *arguments: object) -> Any:
        if file._process_id != os.getpid():  # The lock's holder may not exist in this process.
            if not file._lock.acquire(blocking=False):
                raise ValueError(f"the file belongs to process {file._process_id}: open it again")
            file._lock.release()
        file._user_threads.add_current_thread()
        with file._lock:
            return method(file, *arguments)

    return call_with_lock


class TextFile(io.TextIOWrapper):
    """A TextIOWrapper corrupts its pending text if a thread enters it while another one waits."""

    def __init__(
        self, buffer: IO[bytes], encoding: str, errors: str | None, newline: str | None
    ) -> None:
        self._lock = threading.RLock()  # These methods call each other.
        self._user_threads = get_user_threads(buffer)
        self._process_id = os.getpid()
        super().__init__(buffer, encoding, errors, newline)

    # Iteration, `readlines` and `writelines` call these methods.
    read = _add_locking(io.TextIOWrapper.read)
    readline = _add_locking(io.TextIOWrapper.readline)
    write = _add_locking(io.TextIOWrapper.write)
    flush = _add_locking(io.TextIOWrapper.flush)
    seek = _add_locking(io.TextIOWrapper.seek)
    tell = _add_locking(io.TextIOWrapper.tell)
    truncate = _add_locking(io.TextIOWrapper.truncate)
    close = _add_locking(io.TextIOWrapper.close)
