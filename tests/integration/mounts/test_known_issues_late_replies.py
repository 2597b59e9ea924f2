"""Open bugs of replies that the kernel applies late. Each test asserts the correct behavior.

See journal/bugs/zeroing-after-the-reply.md and journal/bugs/starved-and-unknown-callers.md.
"""

import os
import subprocess

import pytest

from harness import Cluster
from harness.mount import WITHOUT_PTRACE
from harness.system_calls import get_cached_size
from mounts.test_mount_delayed_threads import change_during_copy


# Not strict: the refresh can precede the read of the cached size.
@pytest.mark.xfail(
    reason="the refresh follows the copy's return", raises=AssertionError, strict=False
)
def test_copy_returns_with_the_size_of_an_overlapping_truncation(cluster: Cluster) -> None:
    assert change_during_copy(cluster, size=5, uid=0) == 5


@pytest.mark.xfail(
    reason="no path or descriptor leads the mount to the file", raises=AssertionError
)
def test_truncation_reaches_a_detached_mount_without_ptrace_access(cluster: Cluster) -> None:
    mount, path = cluster.mount("-o", "ro", command_prefix=WITHOUT_PTRACE), cluster.mount() / "file"
    path.write_bytes(b"old")
    with open(mount / "file", "rb") as file:
        subprocess.run(["fusermount3", "-uz", mount.path], check=True)
        os.truncate(path, 1)
        assert get_cached_size(file.fileno()) == 1
