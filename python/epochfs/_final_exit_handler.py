"""Exit handlers that run after all those of `atexit`, which may still use a client."""

import atexit
import weakref
from collections.abc import Callable


class _FinalHandler:
    """CPython releases the `atexit` handlers after it has called them all, and before it
    finalizes any module."""

    def __init__(self, handler: Callable[[], None]) -> None:
        self.handler: Callable[[], None] | None = handler

    def __call__(self) -> None:
        pass

    def __del__(self) -> None:
        if self.handler:
            self.handler()


def register_final_exit_handler(handler: Callable[[], None]) -> Callable[[], None]:
    """Return a function that unregisters `handler`."""
    reference = weakref.ref(atexit.register(_FinalHandler(handler)))

    def unregister_handler() -> None:
        if isinstance(final_handler := reference(), _FinalHandler):
            final_handler.handler = None
            atexit.unregister(final_handler)

    return unregister_handler
