"""A direct read into a shared mapping is kept, or ends in SIGBUS, if its pages are dropped."""

import io
import mmap
import os
import random
import signal
import subprocess
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

import pytest

from harness import Cluster, Mount, wait_until
from harness.kernel import requires_shared_mappings
from harness.static_file_system import mount_static_file_system
from harness.system_calls import IOCB_CMD_PREAD, run_aio

pytestmark = requires_shared_mappings

# The read covers only a part of its first and last pages.
MARGIN = bytes(100)
DATA = random.Random(1).randbytes(100 * mmap.PAGESIZE)
CONTENT = MARGIN + DATA + MARGIN
MAX_RANGE_COUNT = 128
BUFFER_SLICE = slice(len(MARGIN), len(MARGIN + DATA))
ReadFunction = Callable[[io.FileIO, memoryview], int | None]


def read_into_vector(file: io.FileIO, buffer: memoryview) -> int:
    return os.readv(file.fileno(), [buffer])


def read_with_aio(file: io.FileIO, buffer: memoryview) -> int:
    return run_aio(IOCB_CMD_PREAD, file.fileno(), buffer, 0, 0)


@dataclass
class MappedFile:
    path: Path
    remote_path: Path  # The same file on another client.
    file: BinaryIO
    mapping: mmap.mmap
    source_mount: Mount
    signals: list[int]

    def read_start(self) -> bytes:
        return os.pread(self.file.fileno(), len(CONTENT), 0)

    @contextmanager
    def run_during_read(self, read: ReadFunction = io.FileIO.readinto) -> Iterator[None]:
        """Run the block while a read of DATA has pinned the mapping's pages, but filled none."""
        with ExitStack() as stack:
            source = stack.enter_context(open(self.source_mount / "source", "rb", 0))
            buffer = stack.enter_context(memoryview(self.mapping)[BUFFER_SLICE])
            executor = stack.enter_context(ThreadPoolExecutor(1))
            wait_channel = Path(f"/proc/{executor.submit(threading.get_native_id).result()}/wchan")
            self.source_mount.pause()
            try:
                read_size = executor.submit(read, source, buffer)
                wait_until(
                    lambda: wait_channel.read_text() == "request_wait_answer",
                    "the read waits for the paused mount",
                )
                yield
            finally:
                self.source_mount.resume()
            assert read_size.result() == len(DATA)


@pytest.fixture(scope="module")
def source_mount() -> Iterator[Mount]:
    with mount_static_file_system(DATA) as mount:
        yield mount


@pytest.fixture(scope="module")
def target_mount(shared_cluster: Cluster) -> Mount:
    """A mount that watches MAX_RANGE_COUNT ranges of each kind."""
    return shared_cluster.mount(command_prefix=["prlimit", f"--nofile={16 * MAX_RANGE_COUNT}"])


@pytest.fixture
def target(
    mounted_directories: tuple[Path, Path], source_mount: Mount, target_mount: Mount
) -> Iterator[MappedFile]:
    """A mapped file of zeros. The test must remove each SIGBUS that it expects from `signals`."""
    remote_path = mounted_directories[0] / "file"
    path = target_mount / remote_path.parent.name / "file"
    signals: list[int] = []
    old_handler = signal.signal(signal.SIGBUS, lambda number, frame: signals.append(number))
    with open(path, "w+b", 0) as file:
        file.truncate(len(CONTENT))
        with mmap.mmap(file.fileno(), 0) as mapping:
            yield MappedFile(path, remote_path, file, mapping, source_mount, signals)
    signal.signal(signal.SIGBUS, old_handler or signal.SIG_DFL)
    assert not signals


def read_on_other_client(target: MappedFile) -> None:
    target.remote_path.read_bytes()


def map_again(target: MappedFile) -> None:
    mmap.mmap(target.file.fileno(), 1).close()


def sync_and_map_again(target: MappedFile) -> None:
    target.mapping.flush()
    map_again(target)


def sync_and_read_on_other_client(target: MappedFile) -> None:
    """The pages are clean by then, so the mount gets no request when they are dropped."""
    target.mapping.flush()
    read_on_other_client(target)


def sync_and_stat(target: MappedFile) -> None:
    target.mapping.flush()
    target.path.stat()


def write_to_margin(target: MappedFile) -> None:
    os.pwrite(target.file.fileno(), MARGIN, 0)


def extend_file(target: MappedFile) -> None:
    target.file.truncate(2 * len(CONTENT))


def load_from_mapping(target: MappedFile) -> bytes:
    return target.mapping[:]


def sync_and_read_remotely(target: MappedFile) -> bytes:
    target.mapping.flush()
    return target.remote_path.read_bytes()[:len(CONTENT)]


def close_and_read_remotely(target: MappedFile) -> bytes:
    target.mapping.close()
    target.file.close()
    return target.remote_path.read_bytes()[:len(CONTENT)]


@pytest.mark.parametrize(
    "read_content",
    [load_from_mapping, MappedFile.read_start, sync_and_read_remotely, close_and_read_remotely],
)
@pytest.mark.parametrize(
    "drop_pages",
    [
        read_on_other_client,
        map_again,
        sync_and_map_again,
        sync_and_read_on_other_client,
        sync_and_stat,
        write_to_margin,
        extend_file,
    ],
)
def test_read_into_dropped_pages_is_kept(
    target: MappedFile,
    drop_pages: Callable[[MappedFile], None],
    read_content: Callable[[MappedFile], bytes],
) -> None:
    with target.run_during_read():
        drop_pages(target)
    assert read_content(target) == CONTENT


def test_read_reaches_other_clients_without_any_further_call(target: MappedFile) -> None:
    with target.run_during_read():
        sync_and_read_on_other_client(target)
    wait_until(lambda: target.remote_path.read_bytes() == CONTENT, "the data is visible")


def test_read_into_an_unlinked_file_is_kept(target: MappedFile) -> None:
    with open(target.remote_path, "rb", 0) as remote_file:
        target.path.unlink()
        with target.run_during_read():
            remote_file.read(1)
    assert target.mapping[:] == CONTENT


def test_write_of_another_client_to_a_pinned_page_is_kept(target: MappedFile) -> None:
    remote_data = b"r" * 2 * len(MARGIN)
    with target.run_during_read(), open(target.remote_path, "r+b", 0) as remote_file:
        remote_file.write(remote_data)
    assert sync_and_read_remotely(target) == remote_data + CONTENT[len(remote_data):]


def test_read_does_not_undo_a_later_write_or_truncation(target: MappedFile) -> None:
    with target.run_during_read():
        read_on_other_client(target)
    os.pwrite(target.file.fileno(), bytes(1000), 0)
    target.file.truncate(10_000)
    target.file.truncate(len(CONTENT))
    expected = (bytes(1000) + CONTENT[1000:10_000]).ljust(len(CONTENT), b"\0")
    assert close_and_read_remotely(target) == expected


def test_truncation_discards_the_stores_since_the_last_writeback(target: MappedFile) -> None:
    target.mapping[:] = bytes(len(CONTENT))
    target.mapping.flush()
    target.mapping[:] = CONTENT
    target.file.truncate(1000)
    target.file.truncate(len(CONTENT))
    assert close_and_read_remotely(target) == CONTENT[:1000].ljust(len(CONTENT), b"\0")


def test_read_is_kept_after_more_writeback_than_the_mount_watches(target: MappedFile) -> None:
    store_count, stride = 2 * MAX_RANGE_COUNT, 2 * mmap.PAGESIZE
    with open(target.path.with_name("other"), "w+b") as other_file:
        other_file.truncate(store_count * stride)
        with mmap.mmap(other_file.fileno(), 0) as other_mapping, target.run_during_read():
            read_on_other_client(target)
            other_mapping[stride - 1::stride] = b"x" * store_count
            other_mapping.flush()
    assert target.mapping[:] == CONTENT


def store_to_separate_pages(path: Path, page_count: int, value: bytes) -> None:
    """Cause `page_count` writebacks."""
    stride = 2 * mmap.PAGESIZE
    with open(path, "w+b") as file:
        file.truncate(page_count * stride)
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[stride - 1::stride] = value * page_count
            mapping.flush()


@pytest.mark.parametrize("read", [io.FileIO.readinto, read_into_vector, read_with_aio])
@pytest.mark.parametrize("has_earlier_stores", [False, True])
def test_read_is_kept_beyond_each_limit_of_the_watch(
    target: MappedFile, has_earlier_stores: bool, read: ReadFunction
) -> None:
    if has_earlier_stores:
        target.mapping[BUFFER_SLICE] = b"-" * len(DATA)
    with target.run_during_read(read):
        read_on_other_client(target)
        for value in b"x", b"\0":
            store_to_separate_pages(target.path.with_name("other"), 3 * MAX_RANGE_COUNT, value)
    assert close_and_read_remotely(target) == CONTENT


def test_read_is_kept_after_many_reloads_of_its_page(target: MappedFile) -> None:
    with target.run_during_read():
        for _ in range(70):
            read_on_other_client(target)
            assert target.mapping[0] == 0
    wait_until(lambda: target.signals, "the mount has sent SIGBUS")
    assert sync_and_read_remotely(target) == CONTENT
    target.signals.clear()


@pytest.mark.skipif(os.geteuid() != 0, reason="a bind mount requires root")
def test_read_is_kept_without_the_mount_point(
    shared_cluster: Cluster,
    mounted_directories: tuple[Path, Path],
    source_mount: Mount,
    tmp_path: Path,
) -> None:
    mount, remote_path = shared_cluster.mount(), mounted_directories[0] / "file"
    subprocess.run(["mount", "--bind", mount / remote_path.parent.name, tmp_path], check=True)
    with ExitStack() as stack:
        stack.callback(lambda: subprocess.run(["umount", "--lazy", tmp_path], check=True))
        subprocess.run(["umount", mount.path], check=True)
        file = stack.enter_context(open(tmp_path / "file", "w+b", 0))
        file.truncate(len(CONTENT))
        mapping = stack.enter_context(mmap.mmap(file.fileno(), 0))
        target = MappedFile(tmp_path / "file", remote_path, file, mapping, source_mount, [])
        with target.run_during_read():
            read_on_other_client(target)
        assert sync_and_read_remotely(target) == CONTENT


def test_page_that_is_loaded_again_during_the_read_gives_sigbus(target: MappedFile) -> None:
    with target.run_during_read():
        read_on_other_client(target)
        target.mapping[:1] = b"s"
    wait_until(lambda: target.signals, "the mount has sent SIGBUS")
    assert sync_and_read_remotely(target) == b"s" + CONTENT[1:]
    target.signals.clear()


def test_aio_read_beside_remote_reads_is_kept(mounted_directories: tuple[Path, Path]) -> None:
    remote_path, path = (directory / "file" for directory in mounted_directories)
    content = random.Random(1).randbytes(16 << 20)
    remote_path.with_name("source").write_bytes(content)
    with open(path.with_name("source"), "rb") as source, open(path, "w+b") as file:
        file.truncate(len(content))
        with mmap.mmap(file.fileno(), 0) as mapping, ThreadPoolExecutor(1) as executor:
            read_size = executor.submit(run_aio, IOCB_CMD_PREAD, source.fileno(), mapping, 0, 0)
            with open(remote_path, "rb", 0) as remote_file:
                while not read_size.done():
                    remote_file.read(1)
    assert read_size.result() == len(content)
    assert remote_path.read_bytes() == content
