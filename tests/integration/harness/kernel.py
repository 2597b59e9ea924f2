"""What the tests expect of the running kernel."""

import os
import re

import pytest

KERNEL_VERSION = tuple(int(number) for number in re.findall(r"\d+", os.uname().release)[:2])
SUPPORTS_SHARED_MAPPINGS = KERNEL_VERSION >= (6, 6)

requires_shared_mappings = pytest.mark.skipif(
    not SUPPORTS_SHARED_MAPPINGS, reason="shared mappings need Linux 6.6"
)
