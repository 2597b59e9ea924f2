"""Tells whether a running thread has used a client or a file."""

import sys
import threading

# The native ids by `threading.get_ident()`, which a new thread reuses at once. None if unknown.
ThreadIds = dict[int, int | None]


def list_other_threads() -> ThreadIds:
    native_ids = {
        thread.ident: thread.native_id
        for thread in threading.enumerate()
        if not isinstance(thread, threading._DummyThread)  # Its object can outlast its thread.
    }
    thread_ids = sys._current_frames().keys() - {threading.get_ident()}
    return {thread_id: native_ids.get(thread_id) for thread_id in thread_ids}


class UserThreads:
    def __init__(self) -> None:
        self._native_ids: dict[int, int] = {}

    def add_current_thread(self) -> None:
        self._native_ids[threading.get_ident()] = threading.get_native_id()

    def includes_any(self, threads: ThreadIds) -> bool:
        return any(
            thread_id in self._native_ids and native_id in (None, self._native_ids[thread_id])
            for thread_id, native_id in threads.items()
        )


def get_user_threads(buffered_file: object) -> UserThreads:
    """Return those of its RawFile. A decompressor has none, and the exit does not close it."""
    return getattr(getattr(buffered_file, "raw", None), "_user_threads", UserThreads())
