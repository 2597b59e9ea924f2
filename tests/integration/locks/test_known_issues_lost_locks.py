"""Open bugs of the scope of locks and fences. Each test asserts the correct behavior."""

import errno
import fcntl
from pathlib import Path

import pytest

from harness import Cluster
from locks.test_locks_across_mounts import end_mount
from mounts.test_mount_eviction import evict_mount, get_errno, start_mapper
from mounts.test_mount_kernel_limits import open_descriptor

LOCK_STATEMENT = "import fcntl; fcntl.flock(descriptor, fcntl.LOCK_EX)"


@pytest.mark.xfail(reason="the mount point is a writable local directory", raises=AssertionError)
def test_holder_of_a_lost_lock_cannot_write_below_the_mount_point(shared_cluster: Cluster) -> None:
    mount = shared_cluster.mount()
    (mount / "lock").touch()
    with start_mapper(mount / "lock", 0) as run_statement:
        assert run_statement(LOCK_STATEMENT)
        end_mount(mount, "sigterm")
        path = str(mount / "result")
        assert run_statement("from contextlib import suppress")
        assert run_statement(f"with suppress(OSError): open({path!r}, 'w').close()")
    assert not (mount / "result").exists()


@pytest.mark.xfail(reason="the kernel sends no request for it", raises=AssertionError)
def test_lock_on_a_directory_excludes_another_mount(mounted_directories: tuple[Path, Path]) -> None:
    first, second = mounted_directories
    flags = fcntl.LOCK_EX | fcntl.LOCK_NB
    with open_descriptor(first) as holder, open_descriptor(second) as other:
        fcntl.flock(holder, flags)
        assert get_errno(lambda: fcntl.flock(other, flags)) == errno.EWOULDBLOCK


@pytest.mark.xfail(reason="the fence covers the whole client", raises=AssertionError)
def test_lost_lock_fails_no_call_of_an_unrelated_process(cluster: Cluster) -> None:
    def take_lock_remotely() -> None:
        with open(remote_mount / "lock") as file:
            fcntl.flock(file, fcntl.LOCK_EX)

    mount, remote_mount = cluster.mount(), cluster.mount()
    (mount / "lock").touch()
    with start_mapper(mount / "lock", 0) as run_statement:
        assert run_statement(LOCK_STATEMENT)
        evict_mount(cluster, mount, take_lock_remotely)
        assert get_errno((mount / "unrelated").touch) is None
