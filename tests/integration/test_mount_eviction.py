"""Descriptors and mappings of an evicted instance fail, and neither write nor affect new opens."""

import errno
import mmap
import os
import signal
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from harness.kernel import requires_shared_mappings
from harness.mount import Mount

FILE_SIZE = mmap.PAGESIZE
# Runs each line of its input.
MAPPER_SCRIPT = """
import mmap, os, resource, sys
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
descriptor = os.open(sys.argv[1], os.O_RDWR)
for line in sys.stdin:
    exec(line)
    print("done", flush=True)
"""
# Maps the file again directly after an eviction.
REOPEN_SCRIPT = """
import contextlib, time
deadline = time.monotonic() + 120
with contextlib.suppress(OSError):
    while time.monotonic() < deadline:
        os.lseek(descriptor, 0, os.SEEK_END)
        time.sleep(0.002)
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
"""
SLOW_SCAN_MAPPING_COUNT = 30_000  # Prolongs the mount's scan of /proc.


@contextmanager
def start_mapper(path: Path, expected_exit_code: int) -> Iterator[Callable[[str], bool]]:
    """Yields a function that runs a statement, and returns whether the process has survived it."""
    with subprocess.Popen(
        [sys.executable, "-c", MAPPER_SCRIPT, str(path)],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    ) as process:

        def run_statement(statement: str) -> bool:
            assert process.stdin is not None and process.stdout is not None
            with suppress(BrokenPipeError):  # A signal has already ended the process.
                os.write(process.stdin.fileno(), f"{statement}\n".encode())
            return bool(process.stdout.readline())

        assert run_statement("pass")
        yield run_statement
    assert process.returncode == expected_exit_code


def evict_mount(cluster: Cluster, mount: Mount) -> None:
    wait_until(lambda: cluster.list_instance_ids(mount.path), "the client is listed")
    instance_ids = cluster.list_instance_ids(mount.path)
    cluster.run("client", "evict", *instance_ids)
    wait_until(
        lambda: set(cluster.list_instance_ids(mount.path)) - set(instance_ids),
        "the client has rejoined",
    )


def skip_if_store_was_written_back(cluster: Cluster, name: str) -> None:
    """A writeback can precede a slow eviction, which then has no lost store to signal."""
    if (cluster.mount() / name).read_bytes()[0] == 1:
        pytest.skip("the store was written back before the eviction")


def get_errno(function: Callable[[], object]) -> int | None:
    try:
        function()
    except OSError as error:
        return error.errno
    return None


@requires_shared_mappings
def test_evicted_mapping_cannot_write_through_a_new_one(cluster: Cluster) -> None:
    first, second = cluster.mount(), cluster.mount()
    (first / "file").write_bytes(bytes(FILE_SIZE))
    for content in b"one", b"two":
        with start_mapper(first / "file", -signal.SIGBUS) as run_old:
            assert run_old("mapping = mmap.mmap(descriptor, 0); mapping[0]")
            evict_mount(cluster, first)
            with start_mapper(first / "file", 0) as run_new:
                assert run_new(f"mapping = mmap.mmap(descriptor, 0); mapping[:3] = {content!r}")
                run_old("mapping[:3] = b'old'; mapping.close()")
            assert (second / "file").read_bytes()[:3] == content
    assert (first / "file").read_bytes()[:3] == b"two"


@requires_shared_mappings
def test_mapping_an_evicted_descriptor_keeps_new_stores(cluster: Cluster) -> None:
    first, second = cluster.mount(), cluster.mount()
    (first / "file").write_bytes(bytes(FILE_SIZE))
    with start_mapper(first / "file", 0) as run_old:
        evict_mount(cluster, first)
        with start_mapper(first / "file", 0) as run_new:
            assert run_new("mapping = mmap.mmap(descriptor, 0)")
            assert run_old("mapping = mmap.mmap(descriptor, 0)")
            assert run_new("mapping[:3] = b'new'; mapping.flush()")
            assert (second / "file").read_bytes()[:3] == b"new"
            (second / "file").write_bytes(b"two".ljust(FILE_SIZE))
            assert run_new("os.fstat(descriptor); assert mapping[:3] == b'two'")


@requires_shared_mappings
def test_eviction_signals_a_process_that_stored_to_pages_of_another(cluster: Cluster) -> None:
    mount = cluster.mount()
    (mount / "file").write_bytes(bytes(FILE_SIZE))
    with start_mapper(mount / "file", -signal.SIGBUS) as run_writer:
        assert run_writer("mapping = mmap.mmap(descriptor, 0)")
        # The child's exit keeps the page. A second mmap would drop it.
        assert run_writer("os.waitpid(os.fork() or os._exit(mapping[0]), 0); mapping[0] = 1")
        evict_mount(cluster, mount)
        if run_writer("import time; time.sleep(20)"):
            skip_if_store_was_written_back(cluster, "file")


@requires_shared_mappings
def test_open_during_an_eviction_neither_suppresses_nor_gets_sigbus(cluster: Cluster) -> None:
    mount = cluster.mount()
    with ThreadPoolExecutor() as executor, ExitStack() as stack:
        for _ in range(SLOW_SCAN_MAPPING_COUNT):
            stack.enter_context(mmap.mmap(-1, mmap.PAGESIZE))
        for index in range(3):
            path = mount / f"file{index}"
            path.write_bytes(bytes(FILE_SIZE))
            with start_mapper(path, -signal.SIGBUS) as run_old, start_mapper(path, 0) as run_new:
                assert run_old("mapping = mmap.mmap(descriptor, 0)")
                assert run_old("os.waitpid(os.fork() or os._exit(mapping[0]), 0); mapping[0] = 1")
                reopening = executor.submit(run_new, f"exec({REOPEN_SCRIPT!r})")
                evict_mount(cluster, mount)
                assert reopening.result()
                if run_old("import time; time.sleep(20)"):
                    skip_if_store_was_written_back(cluster, path.name)
                assert run_new("mapping[0] = 2; mapping.flush()")


@pytest.mark.parametrize("is_unlinked", [False, True])
def test_calls_on_an_evicted_descriptor_give_eio(cluster: Cluster, is_unlinked: bool) -> None:
    mount = cluster.mount()
    with ExitStack() as stack:
        descriptor, path = tempfile.mkstemp(dir=mount.path)
        stack.callback(os.close, descriptor)
        if is_unlinked:
            os.unlink(path)
        os.write(descriptor, b"x" * FILE_SIZE)
        evict_mount(cluster, mount)
        output = stack.enter_context(open(mount / "output", "w+b", 0))
        output.write(b"y")
        calls: dict[str, Callable[[], object]] = {
            "pread": lambda: os.pread(descriptor, 1, 0),
            "pwrite": lambda: os.pwrite(descriptor, b"y", 0),
            "sendfile": lambda: os.sendfile(output.fileno(), descriptor, 0, 1),
            "copy_from": lambda: os.copy_file_range(descriptor, output.fileno(), 1, 0),
            "copy_to": lambda: os.copy_file_range(output.fileno(), descriptor, 1, 0, 0),
            "seek_end": lambda: os.lseek(descriptor, 0, os.SEEK_END),
            "seek_data": lambda: os.lseek(descriptor, 0, os.SEEK_DATA),
            "fsync": lambda: os.fsync(descriptor),
            "ftruncate": lambda: os.ftruncate(descriptor, 0),
            "fchmod": lambda: os.fchmod(descriptor, 0o644),
            "futimens": lambda: os.utime(descriptor, (1, 1)),
            "fsetxattr": lambda: os.setxattr(descriptor, "user.name", b"value"),
            "fgetxattr": lambda: os.getxattr(descriptor, "user.name"),
            "flistxattr": lambda: os.listxattr(descriptor),
        }
        if is_unlinked:
            wait_until(lambda: get_errno(lambda: os.fstat(descriptor)), "the file is deleted")
            calls["fstat"] = lambda: os.fstat(descriptor)
        else:
            os.chmod(path, 0o640)
            assert Path(path).read_bytes() == b"x" * FILE_SIZE
            assert os.path.samestat(os.stat(path), os.fstat(descriptor))
        error_numbers = {name: get_errno(call) for name, call in calls.items()}
        assert error_numbers == dict.fromkeys(calls, errno.EIO)


def test_path_descriptor_reopens_its_file_after_an_eviction(cluster: Cluster) -> None:
    mount = cluster.mount()
    (mount / "file").write_bytes(b"content")
    with open(os.open(mount / "file", os.O_PATH), "rb", 0) as reference:
        path = Path(f"/proc/self/fd/{reference.fileno()}")
        with open(path, "rb"):
            evict_mount(cluster, mount)
            assert path.read_bytes() == b"content"
        with open(path, "r+b"):
            evict_mount(cluster, mount)
            assert (mount / "file").read_bytes() == b"content"
        wait_until(lambda: get_errno(path.read_bytes) is None, "the mount has received the close")
        assert path.read_bytes() == b"content"


@pytest.mark.parametrize("mode", ["rb", "r+b"])
def test_refused_reopen_of_an_evicted_descriptor_gives_eio(cluster: Cluster, mode: str) -> None:
    mount = cluster.mount()
    (mount / "file").write_bytes(b"content")
    with open(mount / "file", mode) as old_file:
        evict_mount(cluster, mount)
        path = Path(f"/proc/self/fd/{old_file.fileno()}")
        with ThreadPoolExecutor() as executor:  # This thread's last lookup keeps the old node.
            new_file = executor.submit(lambda: open(mount / "file", "rb")).result()
        with new_file:
            assert [get_errno(path.read_bytes) for _ in range(3)] == [errno.EIO] * 3
            assert (mount / "file").read_bytes() == b"content"


def test_evicted_descriptor_reports_no_false_end_of_file(cluster: Cluster) -> None:
    def copy_byte(offset: int) -> int | None:
        return get_errno(lambda: os.sendfile(copy.fileno(), reader.fileno(), offset, 1))

    first, second = cluster.mount(), cluster.mount()
    with open(first / "file", "ab", 0) as writer, open(os.memfd_create("copy"), "wb") as copy:
        writer.write(b"x")
        with open(second / "file", "rb", 0) as reader:
            path = f"/proc/self/fd/{reader.fileno()}"
            assert copy_byte(0) is None
            evict_mount(cluster, second)
            for mode in (0o755, 0o644):
                wait_until(lambda: copy_byte(1000), "the mount has updated its kernel")
                os.fchmod(writer.fileno(), mode)
                for _ in range(5):
                    writer.write(b"x")
                    assert copy_byte(writer.tell() - 1) == errno.EIO
                    assert os.fstat(reader.fileno()).st_size == writer.tell()
                    assert os.access(path, os.X_OK) == (mode == 0o755) or os.geteuid() != 0
                with open(os.open(path, os.O_WRONLY | os.O_APPEND), "wb", 0) as reopened:
                    reopened.write(b"y")
                    assert reopened.tell() == writer.tell() + 1
