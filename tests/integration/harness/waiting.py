"""Polling, so that no test depends on the speed of the machine."""

import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")

DEFAULT_TIMEOUT_S = 180.0
MAX_POLL_INTERVAL_S = 0.5


def wait_until(
    get_value: Callable[[], T | None], description: str, timeout_s: float = DEFAULT_TIMEOUT_S
) -> T:
    """Return the first true result of `get_value`, or raise TimeoutError after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    interval_s = 0.01
    while True:
        value = get_value()
        if value:
            return value
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {timeout_s} s waiting until {description}")
        time.sleep(interval_s)
        interval_s = min(interval_s * 1.5, MAX_POLL_INTERVAL_S)
