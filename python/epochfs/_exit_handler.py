"""Runs code at three stages of the interpreter's exit. See journal/bugs/python-exit-order.md."""

import atexit
import multiprocessing
import sys
import threading
import types
import weakref
from collections.abc import Callable


class _CallAtRelease:
    def __init__(self, handler: Callable[[], None]) -> None:
        self.handler: Callable[[], None] | None = handler

    def __del__(self) -> None:
        if self.handler:
            self.handler()


class _ExitHandler(_CallAtRelease):
    """CPython releases the `atexit` handlers after it has called them all."""

    def __call__(self) -> None:
        pass


def register_exit_handlers(
    handler: Callable[[], None], final_handler: Callable[[], None]
) -> Callable[[], None]:
    """Run `handler` among the handlers of `atexit`, and `final_handler` after all of them, unless
    a thread holds the result of `gc.get_objects`. Return a function that unregisters both."""
    atexit.register(handler)
    reference = weakref.ref(atexit.register(_ExitHandler(final_handler)))

    def unregister_handlers() -> None:
        atexit.unregister(handler)
        if isinstance(exit_handler := reference(), _ExitHandler):
            exit_handler.handler = None
            atexit.unregister(exit_handler)

    return unregister_handlers


def will_finalize_modules() -> bool:
    """For an exit handler. A forked worker of Python 3.13 runs those, and then calls `os._exit`."""
    is_worker = multiprocessing.parent_process() is not None
    if is_worker and multiprocessing.get_start_method(allow_none=True) != "spawn":
        return False
    return not threading.main_thread().is_alive()


def run_after_global_destructors(handler: Callable[[], None]) -> None:
    """For an exit handler. CPython first collects the unreachable modules with their objects, and
    then clears the other modules, the newest first. So all of those still work for `handler`."""
    call = _CallAtRelease(handler)
    name = f"_epochfs_exit_{id(call)}"
    sys.modules[name] = module = types.ModuleType(name)
    vars(module)["call"] = call
    setattr(sys, name, module)  # `sys` is cleared last, so the module stays reachable.
