"""Concurrency for the per-file steps of a bulk operation, each of which waits for a commit."""

import contextlib
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Self

from ._library import is_call_error

_THREAD_COUNT = 16
_MAX_PENDING_COUNT = 4 * _THREAD_COUNT


class TaskBatch:
    """A context manager that waits for its tasks and raises the first error of one."""

    def __init__(self, ignored_errors: tuple[type[Exception], ...] = ()) -> None:
        self._ignored_errors = ignored_errors
        self._pool = ThreadPoolExecutor(_THREAD_COUNT)
        self._pending: deque[tuple[Future[None], set[str]]] = deque()
        self._task_error: BaseException | None = None

    def add_task(self, function: Callable[[], None], *paths: str) -> None:
        """Start `function` once the earlier tasks that use one of `paths` have ended."""
        while len(self._pending) >= _MAX_PENDING_COUNT or any(
            not used_paths.isdisjoint(paths) for _, used_paths in self._pending
        ):
            self._wait_for_oldest_task()
        try:
            self._pending.append((self._pool.submit(function), set(paths)))
            return
        except RuntimeError as error:  # Pools accept no task once the main thread has ended.
            if not str(error).startswith("cannot schedule new futures"):
                raise
        with contextlib.suppress(*self._ignored_errors):
            function()

    def _wait_for_oldest_task(self) -> None:
        error = self._pending[0][0].exception()
        self._pending.popleft()
        if error is not None and not isinstance(error, self._ignored_errors):
            self._task_error = error
            raise error

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: object, error: BaseException | None, traceback: object) -> None:
        try:
            while error is None and self._pending:
                self._wait_for_oldest_task()
        except BaseException as task_error:
            error = task_error
            raise
        finally:  # After a signal handler's exception, the running tasks may wait indefinitely.
            should_wait = error is self._task_error or is_call_error(error)
            self._pool.shutdown(wait=should_wait, cancel_futures=True)
