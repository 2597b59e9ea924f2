"""Exit handlers for the forked processes of `multiprocessing`, which skip those of `atexit`."""

import multiprocessing
import multiprocessing.util
import os
import sys
import threading
from collections.abc import Callable

_EXIT_PRIORITY = -1000  # After the other finalizers.


class _ExitThread(threading.Thread):
    """Finalizers run before the non-daemon threads end, which may still use a client."""

    def run(self) -> None:
        threading.main_thread().join()
        while threads := [
            thread
            for thread in threading.enumerate()
            if thread is not threading.main_thread()
            and not (thread.daemon or isinstance(thread, _ExitThread))
            and thread.is_alive()
        ]:
            threads[0].join()
        super().run()


class _DeferredRegistration:
    """A forkserver's child imports the main module and unpickles its arguments before it becomes
    a worker, which clears the finalizers."""

    def __init__(self, handler: Callable[[], None]) -> None:
        self._handler: Callable[[], None] | None = handler
        self._unregister: Callable[[], None] = lambda: None
        self._process_id = os.getpid()
        multiprocessing.util.register_after_fork(self, _DeferredRegistration._register)

    def _register(self) -> None:
        if self._handler and self._process_id == os.getpid():
            self._unregister = register_worker_exit_handler(self._handler)

    def cancel(self) -> None:
        self._handler = None
        self._unregister()


def register_worker_exit_handler(handler: Callable[[], None]) -> Callable[[], None]:
    """Run `handler` at exit if this is such a process. Return a function that unregisters it."""
    if sys.version_info >= (3, 13):
        return lambda: None
    if multiprocessing.parent_process() is None:
        return _DeferredRegistration(handler).cancel
    if multiprocessing.get_start_method(allow_none=True) == "spawn":
        return lambda: None
    thread = _ExitThread(target=handler, daemon=False)
    if multiprocessing.util.is_exiting():  # A new finalizer would not run.
        thread.start()
        return lambda: None
    return multiprocessing.util.Finalize(None, thread.start, exitpriority=_EXIT_PRIORITY).cancel
