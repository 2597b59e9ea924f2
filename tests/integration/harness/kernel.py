"""What the tests expect of the running kernel."""

import os
import re
import subprocess
from pathlib import Path

import pytest

KERNEL_VERSION = tuple(int(number) for number in re.findall(r"\d+", os.uname().release)[:2])
SUPPORTS_SHARED_MAPPINGS = KERNEL_VERSION >= (6, 9)

requires_shared_mappings = pytest.mark.skipif(
    not SUPPORTS_SHARED_MAPPINGS, reason="shared mappings need Linux 6.9"
)
requires_kernel_stacks = pytest.mark.skipif(
    subprocess.run(["cat", "/proc/self/stack"], capture_output=True).returncode != 0,
    reason="reading kernel stacks needs CAP_SYS_ADMIN",
)


def is_in_request(thread_id: int, kernel_function: str) -> bool:
    """Return whether the thread awaits the reply to a request other than getxattr."""
    stack = Path(f"/proc/{thread_id}/stack").read_text()
    return "request_wait_answer" in stack and kernel_function in stack and "xattr" not in stack
