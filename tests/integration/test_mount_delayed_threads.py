"""The kernel applies a reply, and starts its timeouts, only when the calling thread runs."""

import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from threading import Event

import pytest

from harness import Mount

pytestmark = pytest.mark.skipif(
    len(os.sched_getaffinity(0)) < 2
    or subprocess.run(["chrt", "--fifo", "1", "true"], capture_output=True).returncode != 0,
    reason="needs two cores and SCHED_FIFO",
)

LEASE_DURATION_S = 0.3
REQUEST_DURATION_S = 0.05  # A slower request makes a test weaker, but does not fail it.
# The alarm ends the loop if the test is killed.
BUSY_LOOP = "import signal\nsignal.alarm(5)\nprint(flush=True)\nwhile True: pass"


@contextmanager
def occupy_core(core: int) -> Iterator[None]:
    command = ["taskset", "-c", str(core), "chrt", "--fifo", "1", sys.executable, "-c", BUSY_LOOP]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout and process.stdout.readline()
            yield
        finally:
            process.kill()


def open_path(name: str, dir_fd: int) -> int:
    return os.open(name, os.O_PATH, dir_fd=dir_fd)


def open_for_reading(name: str, dir_fd: int) -> int:
    return os.open(name, os.O_RDONLY, dir_fd=dir_fd)


def stat_and_open_path(name: str, dir_fd: int) -> int:
    os.stat(name, dir_fd=dir_fd)
    return open_path(name, dir_fd)


def look_up_and_open_parent(name: str, dir_fd: int) -> int:
    os.access(name, os.F_OK, dir_fd=dir_fd)
    return open_path(".", dir_fd)


def run_with_delayed_lookup(
    mount: Mount,
    path: Path,
    change: Callable[[], object],
    check: Callable[[int], None],
    open_file: Callable[..., int] = open_path,
) -> None:
    """Run `change` between the first reply of a walk to `path` and the wakeup of its thread.

    That thread then calls `check` with the descriptor of `path` from `open_file`.
    """
    core = max(os.sched_getaffinity(0))
    is_changed = Event()

    def open_and_check() -> None:
        os.sched_setaffinity(0, {core})
        descriptor = open_file(path.name, dir_fd=parent)
        try:
            is_changed.wait()
            check(descriptor)
        finally:
            os.close(descriptor)

    with ExitStack() as descriptors, ThreadPoolExecutor(1) as executor, ExitStack() as stack:
        parent = os.open(path.parent, os.O_PATH)
        descriptors.callback(os.close, parent)
        stack.callback(is_changed.set)
        time.sleep(LEASE_DURATION_S)
        os.fstat(parent)  # With an attribute timeout, the first request would be the lookup.
        mount.pause()
        try:
            result = executor.submit(open_and_check)
            time.sleep(REQUEST_DURATION_S)
            stack.enter_context(occupy_core(core))
        finally:
            mount.resume()
        time.sleep(REQUEST_DURATION_S)
        change()
        is_changed.set()
    result.result()


@pytest.mark.parametrize("should_check_during_delay", [False, True])
@pytest.mark.parametrize("renaming_mount_index", [0, 1])
def test_delayed_lookup_does_not_restore_a_renamed_directory(
    shared_mounts: tuple[Mount, Mount],
    mounted_directories: tuple[Path, Path],
    renaming_mount_index: int,
    should_check_during_delay: bool,
) -> None:
    def rename_directory() -> None:
        parent = mounted_directories[renaming_mount_index]
        os.rename(parent / "old", parent / "intermediate")
        os.rename(first / "intermediate", first / "new")
        if should_check_during_delay:
            check_names()

    def check_names() -> None:
        for name in ("old", "intermediate"):
            with pytest.raises(FileNotFoundError):
                os.mknod(second / name / "file")

    first, second = mounted_directories
    (second / "old").mkdir()
    run_with_delayed_lookup(
        shared_mounts[1],
        second / "old",
        rename_directory,
        lambda _: check_names(),
        look_up_and_open_parent,
    )
    assert os.listdir(first / "new") == []


@pytest.mark.parametrize("open_file", [open_path, open_for_reading, stat_and_open_path])
@pytest.mark.parametrize("create", [os.mkdir, os.mknod])
def test_delayed_lookup_does_not_restore_a_mode(
    shared_mounts: tuple[Mount, Mount],
    mounted_directories: tuple[Path, Path],
    create: Callable[[Path], None],
    open_file: Callable[..., int],
) -> None:
    def check_mode(descriptor: int) -> None:
        assert os.fstat(descriptor).st_mode & 0o777 == 0o510

    first, second = mounted_directories
    create(first / "name")
    run_with_delayed_lookup(
        shared_mounts[1],
        second / "name",
        lambda: (first / "name").chmod(0o510),
        check_mode,
        open_file,
    )
