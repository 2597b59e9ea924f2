"""A killed caller gets its answer at once, while the mount still works on its request."""

import fcntl
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from subprocess import PIPE

import pytest

from harness import Cluster, wait_until
from harness.kernel import is_in_request, requires_kernel_stacks
from harness.system_calls import get_cached_size
from locks.test_mount_locks import FLOCK_STRUCT, LockFunction, each_lock_function, open_lock_file
from mounts.test_mount_delayed_threads import pause_servers
from mounts.test_mount_open_files import read_with_sendfile

pytestmark = requires_kernel_stacks


@contextmanager
def start_caller(
    directory: Path, setup_code: str, call_code: str
) -> Iterator[Callable[[], subprocess.Popen[bytes]]]:
    """Yield a function that starts `call_code` on `descriptor`, and kills its process meanwhile."""
    script = (
        "import fcntl, mmap, os\n"
        "descriptor = os.open('data', os.O_RDWR)\n"
        f"{setup_code}\n"
        "print(flush=True)\n"
        "input()\n"
        f"{call_code}\n"
        "input()\n"
    )
    kernel_function = "fuse_do_setattr" if "truncate" in call_code else "fuse_direct_io"
    command = [sys.executable, "-c", script]
    with subprocess.Popen(command, cwd=directory, stdin=PIPE, stdout=PIPE, bufsize=0) as caller:

        def kill_during_call() -> subprocess.Popen[bytes]:
            assert caller.stdin is not None
            caller.stdin.write(b"\n")
            wait_until(lambda: is_in_request(caller.pid, kernel_function), "the request is sent")
            with pytest.raises(OSError):  # The mount receives its requests in order.
                os.getxattr(directory, "system.unsupported")
            time.sleep(0.3)
            assert is_in_request(caller.pid, kernel_function), "the call ended before the signal"
            caller.kill()
            time.sleep(0.5)
            wait_until(lambda: not is_in_request(caller.pid, kernel_function), "the call has ended")
            return caller

        assert caller.stdout is not None and caller.stdout.readline()
        yield kill_during_call


@each_lock_function
def test_lock_outlasts_the_call_of_its_killed_holder(
    cluster: Cluster, set_lock: LockFunction
) -> None:
    first, second, third = cluster.mount(), cluster.mount(), cluster.mount()
    (first / "data").write_bytes(b"000")
    setup_code = f"lock = open('lock', 'a'); fcntl.{set_lock.__name__}(lock, fcntl.LOCK_EX)"
    with (
        ThreadPoolExecutor() as executor,
        open_lock_file(second.path) as lock_file,
        start_caller(first.path, setup_code, "os.ftruncate(descriptor, 1)") as kill_during_call,
        open(third / "data", "r+b", buffering=0) as third_file,
    ):
        third_file.write(b"111")
        third.pause()  # The truncation waits for its stream.
        try:
            kill_during_call()
            request = executor.submit(set_lock, lock_file, fcntl.LOCK_EX)
            time.sleep(0.5)
            was_lock_free = request.done()
        finally:
            third.resume()
        request.result()
        content = (second / "data").read_bytes()
        assert not was_lock_free or content == b"111", "the truncation followed its unlock"


def test_closed_lock_is_not_confirmed_behind_another_killed_caller(cluster: Cluster) -> None:
    first, second, third = cluster.mount(), cluster.mount(), cluster.mount()
    (first / "data").write_bytes(b"000")
    with (
        ThreadPoolExecutor() as executor,
        open_lock_file(first.path) as holder,
        open_lock_file(second.path) as successor,
        start_caller(first.path, "", "os.ftruncate(descriptor, 1)") as kill_during_call,
        open(third / "data", "r+b", buffering=0) as third_file,
    ):
        fcntl.flock(holder, fcntl.LOCK_EX)
        third_file.write(b"111")
        third.pause()
        try:
            kill_during_call()
            holder.close()
            request = executor.submit(fcntl.flock, successor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            time.sleep(0.5)
        finally:
            third.resume()
        assert request.exception() is None


def test_release_queues_its_unlock_while_the_killed_call_continues(cluster: Cluster) -> None:
    """Otherwise the next open could inherit the lock, since the kernel reuses the owner's id."""
    first, second, third = cluster.mount(), cluster.mount(), cluster.mount()
    (first / "data").write_bytes(b"000")
    lock_range = FLOCK_STRUCT.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 1, 0)
    setup_code = f"fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, {lock_range!r})"
    with (
        ThreadPoolExecutor() as executor,
        open(second / "data", "r+b") as successor,
        start_caller(first.path, setup_code, "os.ftruncate(descriptor, 1)") as kill_during_call,
        open(third / "data", "r+b", buffering=0) as third_file,
    ):
        third_file.write(b"111")
        third.pause()
        try:
            kill_during_call().wait()
            request = executor.submit(lambda: fcntl.fcntl(successor, fcntl.F_OFD_SETLK, lock_range))
            time.sleep(0.5)
        finally:
            third.resume()
        assert request.exception() is None


def test_mount_survives_the_release_of_a_killed_writers_file(cluster: Cluster) -> None:
    first, second = cluster.mount(), cluster.mount()
    (second / "data").write_bytes(bytes(8192))
    server_names = cluster.list_node_names("metadata")
    setup_code = "mapping = mmap.mmap(descriptor, 8192, prot=mmap.PROT_READ); mapping[0]"
    with start_caller(first.path, setup_code, "os.pwrite(descriptor, b'A', 0)") as kill_during_call:
        (second / "data").chmod(0o600)  # The write has to fetch the attributes again.
        cluster.pause_nodes(*server_names)
        kill_during_call()
        cluster.resume_nodes(*server_names)
    for _ in range(10):
        assert (first / "data").read_bytes()[1:] == bytes(8191)
        time.sleep(0.1)


@pytest.mark.parametrize("has_pages", [False, True])
def test_truncation_of_a_killed_caller_reaches_its_kernel(
    cluster: Cluster, has_pages: bool
) -> None:
    first, paused = cluster.mount(), cluster.mount()
    (first / "data").write_bytes(b"old")
    with (
        open(first / "data", "r+b", buffering=0) as file,
        open(paused / "data", "rb"),
        start_caller(first.path, "", "os.ftruncate(descriptor, 1)") as kill_during_call,
    ):
        if has_pages:
            assert read_with_sendfile(file.fileno(), 3, 0) == b"old"
        paused.pause()  # The truncation waits for the update of its kernel.
        try:
            caller = kill_during_call()
        finally:
            paused.resume()
        caller.wait()
        wait_until(
            lambda: get_cached_size(file.fileno()) == len(os.pread(file.fileno(), 3, 0)),
            "the kernel has the file's size",
        )
        file.truncate(3)
        assert read_with_sendfile(file.fileno(), 3, 0) == os.pread(file.fileno(), 3, 0)


def test_append_of_a_killed_caller_reaches_its_kernel(cluster: Cluster) -> None:
    first, paused = cluster.mount(), cluster.mount()
    setup_code = "os.dup2(os.open('data', os.O_WRONLY), descriptor); os.write(descriptor, b'x')"
    with (
        open(first / "data", "wb") as file,  # A reader would make the mount poll the size.
        open(paused / "data", "rb"),
        start_caller(first.path, setup_code, "os.write(descriptor, b'new')") as kill_during_call,
    ):
        paused.pause()
        try:
            kill_during_call()
        finally:
            paused.resume()
        wait_until(lambda: (paused / "data").stat().st_size == 4, "the write is visible")
        wait_until(
            lambda: get_cached_size(file.fileno()) == (paused / "data").stat().st_size,
            "the kernel has the file's size",
        )


TRACED_APPEND_PROGRAM = """
import ctypes, os, signal, sys
PTRACE_TRACEME, PTRACE_CONT = 0, 7
ptrace = ctypes.CDLL(None).ptrace
if len(sys.argv) > 2:  # The child then starts in that PID namespace.
    assert ctypes.CDLL(None).setns(os.open(sys.argv[2], os.O_RDONLY), 0) == 0
if (process_id := os.fork()) == 0:
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    assert ptrace(PTRACE_TRACEME, 0, None, None) == 0
    print(os.readlink("/proc/self"), flush=True)
    input()
    sys.exit(os.write(descriptor, b"record;") != 7)
while os.WIFSTOPPED(status := os.waitpid(process_id, 0)[1]):
    ptrace(PTRACE_CONT, process_id, None, None)  # Suppresses the signal, as gdb does.
sys.exit(status != 0)
"""


def append_beside_a_suppressed_signal(cluster: Cluster, path: Path, *arguments: str) -> None:
    command = [sys.executable, "-c", TRACED_APPEND_PROGRAM, str(path), *arguments]
    with subprocess.Popen(command, stdin=PIPE, stdout=PIPE, bufsize=0) as tracer:
        assert tracer.stdin and tracer.stdout
        process_id = int(tracer.stdout.readline())
        with pause_servers(cluster, "storage"):
            tracer.stdin.write(b"\n")
            wait_until(lambda: is_in_request(process_id, "fuse_direct_io"), "the append is sent")
            os.kill(process_id, signal.SIGINT)
            time.sleep(0.5)  # The mount checks for signals every 0.1 s.
    assert tracer.returncode == 0


def test_signal_that_a_debugger_suppresses_repeats_no_append(cluster: Cluster) -> None:
    path = cluster.mount() / "log"
    append_beside_a_suppressed_signal(cluster, path)
    assert path.read_bytes() == b"record;"
