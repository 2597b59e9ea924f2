"""Exit handlers for the forked processes of `multiprocessing`, which skip those of `atexit`."""

import multiprocessing
import multiprocessing.util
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


def register_worker_exit_handler(handler: Callable[[], None]) -> Callable[[], None]:
    """Run `handler` at exit if this is such a process. Return a function that unregisters it."""
    if (
        sys.version_info >= (3, 13)
        or multiprocessing.parent_process() is None
        or multiprocessing.get_start_method(allow_none=True) == "spawn"
    ):
        return lambda: None
    thread = _ExitThread(target=handler, daemon=False)
    if multiprocessing.util.is_exiting():  # A new finalizer would not run.
        thread.start()
        return lambda: None
    return multiprocessing.util.Finalize(None, thread.start, exitpriority=_EXIT_PRIORITY).cancel
