"""The sanitizers of the build under test."""

import pytest

from harness.program import BUILD_DIRECTORY


def read_sanitizers() -> str:
    """Return the value of -fsanitize=, which is empty for a release build."""
    cache = (BUILD_DIRECTORY / "CMakeCache.txt").read_text()
    return cache.partition("EPOCHFS_SANITIZERS:STRING=")[2].partition("\n")[0]


def require_threads_after_fork() -> None:
    if read_sanitizers() == "thread":
        pytest.skip("ThreadSanitizer starts no thread after a multi-threaded fork")
