"""The exceptions of docs/posix.md that a mount cannot remove.

A call that returns while its mount is stopped has sent no request. An error must have no effect.
"""

import errno
import fcntl
import os
import subprocess
import sys
import termios
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

import pytest

from harness import Cluster, Mount, wait_until
from mounts.test_mount_delayed_threads import pause_mount
from mounts.test_mount_eviction import get_errno
from mounts.test_mount_eviction_caches import CONTENT, evict_with_updated_kernel

T = TypeVar("T")
Directories = tuple[Path, Path]

USER_ID = 1000
CALL_TIMEOUT_S = 5  # Shorter than a lease.
CALL_SCRIPT = """
import os, sys
{setup}
print("started")
while sys.stdin.readline():
    try:
        {call}
        print(0)
    except OSError as error:
        print(error.errno)
"""


def run_without_a_request(mount: Mount, call: Callable[[], T]) -> T:
    with ThreadPoolExecutor(1) as executor, pause_mount(mount):
        return executor.submit(call).result(CALL_TIMEOUT_S)


@contextmanager
def open_descriptor(path: Path, flags: int = os.O_RDONLY) -> Iterator[int]:
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@contextmanager
def start_call(setup: str, call: str, descriptor: int) -> Iterator[Callable[[], int]]:
    """Yield a function that makes `call` in another process, and returns 0 or its errno."""

    def run_call() -> int:
        assert process.stdin and process.stdout
        process.stdin.write(b"\n")
        return int(process.stdout.readline())

    command = [sys.executable, "-u", "-c", CALL_SCRIPT.format(setup=setup, call=call)]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0, pass_fds=[descriptor]
    ) as process:
        assert process.stdout and process.stdout.readline() == b"started\n"
        yield run_call


def test_getcwd_sends_no_request_after_a_remote_move(
    shared_mounts: tuple[Mount, Mount],
    mounted_directories: Directories,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    first, second = mounted_directories
    (first / "old").mkdir()
    with monkeypatch.context() as context:
        context.chdir(second / "old")
        (first / "old").rename(first / "new")
        assert run_without_a_request(shared_mounts[1], os.getcwd) == str(second / "old")
        os.chdir(second / "new")
        assert os.getcwd() == str(second / "new")


def test_lock_on_a_directory_sends_no_request_and_excludes_its_own_mount(
    shared_mounts: tuple[Mount, Mount], mounted_directories: Directories
) -> None:
    directory, flags = mounted_directories[0], fcntl.LOCK_EX | fcntl.LOCK_NB
    with open_descriptor(directory) as holder, open_descriptor(directory) as other:
        run_without_a_request(shared_mounts[0], lambda: fcntl.flock(holder, flags))
        assert get_errno(lambda: fcntl.flock(other, flags)) == errno.EWOULDBLOCK


def test_size_checks_of_an_evicted_reader_send_no_request(cluster: Cluster) -> None:
    mount = cluster.mount()
    with open(mount / "file", "a+b", 0) as file:
        file.write(CONTENT)
        evict_with_updated_kernel(cluster, mount)
        run_without_a_request(mount, lambda: fcntl.ioctl(file, termios.FIONREAD, bytearray(4)))
        setup = "import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 40, 1 << 40))"
        with start_call(setup, f"os.write({file.fileno()}, b'x')", file.fileno()) as run_call:
            assert run_call() == errno.EFBIG  # Python ignores SIGXFSZ.
    assert (mount / "file").read_bytes() == 2 * CONTENT


def test_fchmod_before_the_rejoin_checks_the_old_owner_without_a_request(cluster: Cluster) -> None:
    first, second = cluster.mount(), cluster.mount()
    (first / "directory").mkdir(0o755)
    with open_descriptor(second / "directory") as descriptor:
        call = f"os.fchmod({descriptor}, 0o700)"
        with start_call(f"os.seteuid({USER_ID})", call, descriptor) as run_call:
            instance_ids = wait_until(lambda: cluster.list_instance_ids(second.path), "it joins")
            with ThreadPoolExecutor(1) as executor, pause_mount(second):
                cluster.run("client", "evict", *instance_ids)
                os.chown(first / "directory", USER_ID, -1)
                assert executor.submit(run_call).result(CALL_TIMEOUT_S) == errno.EPERM
                assert (first / "directory").stat().st_mode & 0o777 == 0o755
            wait_until(lambda: run_call() == 0, "the call succeeds after the rejoin")
    assert (first / "directory").stat().st_mode & 0o777 == 0o700


@pytest.mark.parametrize(
    "change",
    [lambda path: os.chmod(path, 0o700), lambda path: os.setxattr(path, "user.name", b"value")],
    ids=["chmod", "setxattr"],
)
def test_change_that_finds_a_removed_directory_twice_has_no_effect(
    mounted_directories: Directories, change: Callable[[str], None]
) -> None:
    """A path through /proc makes both attempts of the call reach the replaced directory."""
    first, second = mounted_directories
    for name in ("name", "replacement"):
        (first / name).mkdir()
    with open_descriptor(second / "name", os.O_PATH) as descriptor:
        (first / "replacement").rename(first / "name")
        change_time_ns = (first / "name").stat().st_ctime_ns
        assert get_errno(lambda: change(f"/proc/self/fd/{descriptor}")) == errno.ESTALE
    assert (first / "name").stat().st_ctime_ns == change_time_ns
