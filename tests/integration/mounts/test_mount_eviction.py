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
from harness.waiting import DEFAULT_TIMEOUT_S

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
# A child loads the page, and its exit keeps it. A second mmap would drop it.
STORE_WITHOUT_LOAD = "os.waitpid(os.fork() or os._exit(mapping[0]), 0); mapping[0] = 1"
WAIT_FOR_SIGNAL = f"import time; time.sleep({DEFAULT_TIMEOUT_S})"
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


def evict_mount(
    cluster: Cluster, mount: Mount, run_during_pause: Callable[[], object] | None = None
) -> None:
    """With `run_during_pause`, `mount` is stopped from before the eviction until that has run."""
    wait_until(lambda: cluster.list_instance_ids(mount.path), "the client is listed")
    instance_ids = cluster.list_instance_ids(mount.path)
    with ExitStack() as stack:
        if run_during_pause:
            mount.pause()
            stack.callback(mount.resume)
        cluster.run("client", "evict", *instance_ids)
        if run_during_pause:
            run_during_pause()
    wait_until(
        lambda: set(cluster.list_instance_ids(mount.path)) - set(instance_ids),
        "the client has rejoined",
    )


def evict_mount_with_store(cluster: Cluster, mount: Mount, remote_path: Path) -> None:
    """Evict `mount`, and skip the test if it has written the store to the first byte back before.

    `mount` is stopped during the eviction and the read, so a later writeback causes no skip.
    """

    def skip_if_store_was_written_back() -> None:
        if remote_path.read_bytes()[0] == 1:
            pytest.skip("the store was written back before the eviction")

    evict_mount(cluster, mount, skip_if_store_was_written_back)


def mount_with_blockable_scans(cluster: Cluster, marker_directory: Path) -> Mount:
    library_path = marker_directory / "blocked_mapping_reads.so"
    source_path = Path(__file__).with_name("blocked_mapping_reads.c")
    subprocess.run(["clang-19", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    variables = {"LD_PRELOAD": library_path, "BLOCKED_PROCESS_DIRECTORY": marker_directory}
    return cluster.mount(environment={name: str(path) for name, path in variables.items()})


def block_next_scan(run_statement: Callable[[str], bool], marker_path: Path) -> None:
    """The mount's next read of that process's mappings waits until `marker_path` is removed."""
    marker_path.touch()
    assert run_statement(f"os.symlink('{marker_path}', f'{marker_path.parent}/{{os.getpid()}}')")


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
    mount, remote_path = cluster.mount(), cluster.mount() / "file"
    (mount / "file").write_bytes(bytes(FILE_SIZE))
    with start_mapper(mount / "file", -signal.SIGBUS) as run_writer:
        assert run_writer("mapping = mmap.mmap(descriptor, 0)")
        assert run_writer(STORE_WITHOUT_LOAD)
        evict_mount_with_store(cluster, mount, remote_path)
        assert not run_writer(WAIT_FOR_SIGNAL)
    assert remote_path.read_bytes()[0] == 0


@requires_shared_mappings
def test_open_during_an_eviction_neither_suppresses_nor_gets_sigbus(cluster: Cluster) -> None:
    mount, remote_mount = cluster.mount(), cluster.mount()
    with ThreadPoolExecutor() as executor, ExitStack() as stack:
        for _ in range(SLOW_SCAN_MAPPING_COUNT):
            stack.enter_context(mmap.mmap(-1, mmap.PAGESIZE))
        for index in range(3):
            path = mount / f"file{index}"
            path.write_bytes(bytes(FILE_SIZE))
            with start_mapper(path, -signal.SIGBUS) as run_old, start_mapper(path, 0) as run_new:
                assert run_old("mapping = mmap.mmap(descriptor, 0)")
                assert run_old(STORE_WITHOUT_LOAD)
                reopening = executor.submit(run_new, f"exec({REOPEN_SCRIPT!r})")
                evict_mount_with_store(cluster, mount, remote_mount / path.name)
                assert reopening.result()
                assert not run_old(WAIT_FOR_SIGNAL)
                assert run_new("assert mapping[0] == 0; mapping[0] = 2; mapping.flush()")


@requires_shared_mappings
def test_blocked_scan_signals_only_the_old_mappers(cluster: Cluster, tmp_path: Path) -> None:
    """The scan of /proc outlasts the failed writeback, and the delay of a new open."""
    mount, remote_path = mount_with_blockable_scans(cluster, tmp_path), cluster.mount() / "file"
    path = mount / "file"
    path.write_bytes(bytes(FILE_SIZE))
    with (
        start_mapper(path, 0) as run_unrelated,
        start_mapper(path, 0) as run_new,
        start_mapper(path, -signal.SIGBUS) as run_old,
    ):
        block_next_scan(run_unrelated, tmp_path / "unrelated")
        block_next_scan(run_new, new_marker := tmp_path / "new")
        block_next_scan(run_old, old_marker := tmp_path / "old")
        assert run_old("mapping = mmap.mmap(descriptor, 0)")
        assert run_old(STORE_WITHOUT_LOAD)
        evict_mount_with_store(cluster, mount, remote_path)
        wait_until(
            lambda: not any(entry.is_symlink() for entry in tmp_path.iterdir()),
            "the scan has reached each process",
        )
        assert run_new("mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0); mapping[1] = 2")
        new_marker.unlink()
        assert run_new("import time; time.sleep(1)")
        old_marker.unlink()
        assert not run_old(WAIT_FOR_SIGNAL)
        assert run_new("mapping.flush()")
    assert remote_path.read_bytes()[:2] == b"\0\2"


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
