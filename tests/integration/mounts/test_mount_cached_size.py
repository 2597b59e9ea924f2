"""Calls for which the kernel uses its cached file size, after another mount changed the size."""

import ctypes
import os
import random
import subprocess
import sys
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from harness.kernel import KERNEL_VERSION
from harness.mount import WITHOUT_PTRACE
from harness.system_calls import RWF_NOAPPEND, check_result, libc, read_with_aio

Directories = tuple[Path, Path]
CopyCall = Callable[[int, int], int]
MIB = 1024 * 1024
AT_EMPTY_PATH = 0x1000
AT_STATX_DONT_SYNC = 0x4000


def call_copy_file_range(source: int, target: int) -> int:
    return os.copy_file_range(source, target, 8 * MIB)


def call_sendfile(source: int, target: int) -> int:
    return os.sendfile(target, source, None, 8 * MIB)


def call_splice(source: int, target: int) -> int:
    pipe_output, pipe_input = os.pipe()
    with open(pipe_output, "rb", 0) as pipe_reader, open(pipe_input, "wb", 0):
        size = os.splice(source, pipe_input, MIB)  # type: ignore[attr-defined]
        return os.write(target, pipe_reader.read(size)) if size > 0 else 0


def call_aio_read(source: int, target: int) -> int:
    data = read_with_aio(source, 4096, os.lseek(target, 0, os.SEEK_CUR))
    return os.write(target, data)


def read_cached_size(descriptor: int) -> int:
    """Return the size that lseek uses if the kernel ignores its reply."""
    attributes = ctypes.create_string_buffer(256)
    check_result(libc.statx(descriptor, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, attributes))
    return int.from_bytes(attributes.raw[40:48], sys.byteorder)


def copy_to_end(copy: CopyCall, source: int, target: int) -> None:
    while copy(source, target) > 0:
        pass


with_each_copy_call = pytest.mark.parametrize(
    "copy", [call_copy_file_range, call_sendfile, call_splice, call_aio_read]
)


@with_each_copy_call
@pytest.mark.parametrize("sizes", [(7, 12), (4096, 4097), (5000, MIB), (MIB + 1, 3 * MIB)])
def test_copy_includes_an_append_after_the_open(
    mounted_directories: Directories, copy: CopyCall, sizes: tuple[int, int]
) -> None:
    first, second = mounted_directories
    old_size, new_size = sizes
    content = random.Random(1).randbytes(new_size)
    with open(first / "source", "wb", 0) as writer, open(second / "target", "wb", 0) as target:
        writer.write(content[:old_size])
        with open(second / "source", "rb", 0) as source:
            writer.write(content[old_size:])
            copy_to_end(copy, source.fileno(), target.fileno())
    assert (first / "target").read_bytes() == content


@with_each_copy_call
def test_copy_at_the_end_follows_appends(mounted_directories: Directories, copy: CopyCall) -> None:
    first, second = mounted_directories
    with open(first / "source", "wb", 0) as writer, open(second / "target", "wb", 0) as target:
        with open(second / "source", "rb", 0) as source:
            for data in (b"first ", b"second"):
                writer.write(data)
                assert copy(source.fileno(), target.fileno()) == len(data)
    assert (first / "target").read_bytes() == b"first second"


def test_copy_includes_both_of_two_overlapping_appends(mounted_directories: Directories) -> None:
    with ExitStack() as stack, ThreadPoolExecutor() as executor:
        files = [stack.enter_context(open(path / "log", "a+b", 0)) for path in mounted_directories]
        target = stack.enter_context(open(os.devnull, "wb"))
        for index in range(30):
            list(executor.map(lambda file: os.write(file.fileno(), b"x"), files))
            for file in files:
                assert os.sendfile(target.fileno(), file.fileno(), 2 * index + 1, 1) == 1


def test_seek_to_the_end_is_exact_after_a_copy(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    with open(first / "source", "wb", 0) as writer, open(second / "target", "wb", 0) as target:
        writer.write(bytes(10))
        with open(second / "source", "rb", 0) as source:
            for size in (20, 5000, 3, 9000):
                writer.truncate(size + 1)
                os.copy_file_range(source.fileno(), target.fileno(), MIB, 0, 0)
                writer.truncate(size)
                assert source.seek(0, os.SEEK_END) == size


def test_seek_to_the_end_includes_appends_while_other_threads_call_stat(
    mounted_directories: Directories,
) -> None:
    first, second = mounted_directories
    is_finished = threading.Event()

    def repeat_stat() -> None:
        while not is_finished.is_set():
            os.stat(second / "file")

    with open(first / "file", "wb", 0) as writer, open(second / "file", "rb", 0) as reader:
        with ThreadPoolExecutor(4) as executor, ExitStack() as cleanup:
            cleanup.callback(is_finished.set)
            futures = [executor.submit(repeat_stat) for _ in range(4)]
            for size in range(1, 500):
                writer.write(b"x")
                assert reader.seek(0, os.SEEK_END) == size
    for future in futures:
        future.result()


def test_seek_to_the_end_includes_truncations_while_other_threads_use_the_file(
    mounted_directories: Directories,
) -> None:
    first, second = mounted_directories

    def repeat_copy(source: int, is_finished: threading.Event) -> None:
        with open(os.devnull, "wb") as target:
            while not is_finished.is_set():
                os.posix_fadvise(source, 0, 0, os.POSIX_FADV_DONTNEED)
                os.sendfile(target.fileno(), source, MIB // 2, 1)

    for index in range(100):
        with ThreadPoolExecutor(1) as executor, open(first / str(index), "wb", 0) as writer:
            writer.truncate(MIB)
            with open(second / str(index), "rb", 0) as reader, ExitStack() as cleanup:
                is_finished = threading.Event()
                cleanup.callback(executor.submit(repeat_copy, reader.fileno(), is_finished).result)
                cleanup.callback(is_finished.set)
                writer.truncate(10)
                assert reader.seek(0, os.SEEK_END) == 10


@pytest.mark.skipif(os.geteuid() != 0, reason="reading a kernel stack requires root")
@pytest.mark.parametrize("command_prefix", [(), WITHOUT_PTRACE], ids=["ptrace", "no_ptrace"])
def test_seek_to_the_end_is_exact_after_a_late_size_notification(
    cluster: Cluster, tmp_path: Path, command_prefix: tuple[str, ...]
) -> None:
    library_path, marker_path = tmp_path / "delayed_notification.so", tmp_path / "marker"
    source_path = Path(__file__).with_name("delayed_notification.c")
    subprocess.run(["clang-19", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    environment = {
        "LD_PRELOAD": str(library_path),
        "DELAY_MARKER_PATH": str(marker_path),
        "DELAYED_SIZE": "1000",
    }
    first, options = cluster.mount(), ["-o", "ro"] if command_prefix else []
    second = cluster.mount(*options, environment=environment, command_prefix=command_prefix)
    (first / "file").touch()
    third = cluster.mount()
    with open(second / "file", "rb", 0) as reader, ThreadPoolExecutor(2) as writers:
        with ThreadPoolExecutor(1) as executor, ExitStack() as cleanup:
            stack_path = Path(f"/proc/{executor.submit(threading.get_native_id).result()}/stack")
            truncations = [writers.submit(os.truncate, first / "file", 1000)]
            wait_until(marker_path.exists, "the second mount is about to raise its cached size")
            cleanup.callback(marker_path.unlink)
            truncations.append(writers.submit(os.truncate, third / "file", 10))
            wait_until(lambda: os.fstat(reader.fileno()).st_size == 10, "the file has shrunk")
            assert not wait(truncations, timeout=1.2).done
            end_offset = executor.submit(reader.seek, 0, os.SEEK_END)
            wait_until(lambda: "fuse_do_getattr" in stack_path.read_text(), "lseek has a request")
    assert end_offset.result() == 10
    assert [truncation.exception() for truncation in truncations] == [None, None]


@pytest.mark.skipif(os.geteuid() != 0, reason="reading a kernel stack requires root")
def test_stat_during_a_truncation_has_the_current_size(cluster: Cluster) -> None:
    first, second, paused = cluster.mount(), cluster.mount(), cluster.mount()
    with open(first / "file", "wb", 0) as file, ThreadPoolExecutor(1) as executor:
        stack_path = Path(f"/proc/{executor.submit(threading.get_native_id).result()}/stack")
        file.truncate(10)
        os.truncate(second / "file", 50)
        assert (paused / "file").stat().st_size == 50
        paused.pause()  # Its grant blocks the truncation.
        truncation = executor.submit(os.ftruncate, file.fileno(), 1000)
        wait_until(
            lambda: "fuse_do_setattr" in stack_path.read_text(),
            "the truncation has sent its request",
        )
        size = os.fstat(file.fileno()).st_size
        paused.resume()
        truncation.result()
    assert size == 50


@pytest.mark.parametrize("open_flags", [0, os.O_TRUNC])
def test_rwf_append_follows_another_mount(
    mounted_directories: Directories, open_flags: int
) -> None:
    first, second = mounted_directories
    with open(first / "file", "ab", 0) as other:
        with open(os.open(second / "file", os.O_WRONLY | open_flags), "wb", 0) as file:
            os.pwritev(file.fileno(), [b"one "], 0, os.RWF_APPEND)
            other.write(b"two ")
            os.pwritev(file.fileno(), [b"three "], 0, os.RWF_APPEND)
            assert (first / "file").read_bytes() == b"one two three "
            other.truncate(2)
            large_data = random.Random(1).randbytes(3 * MIB)
            os.pwritev(file.fileno(), [large_data], 0, os.RWF_APPEND)
    assert (first / "file").read_bytes() == b"on" + large_data


def test_concurrent_rwf_appends_lose_nothing(mounted_directories: Directories) -> None:
    def append_lines(writer_index: int) -> list[bytes]:
        lines = [f"{writer_index} {line_index}\n".encode() for line_index in range(100)]
        with open(mounted_directories[writer_index % 2] / "file", "r+b", 0) as file:
            for line in lines:
                os.pwritev(file.fileno(), [line], 0, os.RWF_APPEND)
                if writer_index == 0:
                    os.fstat(file.fileno())
        return lines

    path = mounted_directories[0] / "file"
    path.touch()
    with ThreadPoolExecutor(4) as executor:
        expected_lines = [line for lines in executor.map(append_lines, range(4)) for line in lines]
    assert sorted(path.read_bytes().splitlines(keepends=True)) == sorted(expected_lines)


@pytest.mark.parametrize("mode, write_flags", [("r+b", 0), ("ab", RWF_NOAPPEND)])
def test_positional_write_at_the_cached_size_does_not_append(
    mounted_directories: Directories, mode: str, write_flags: int
) -> None:
    if write_flags == RWF_NOAPPEND and KERNEL_VERSION < (6, 9):
        pytest.skip("RWF_NOAPPEND needs Linux 6.9")
    first, second = mounted_directories
    with open(first / "file", "wb", 0) as other:
        other.write(b"abc")
        with open(second / "file", mode, 0) as file:
            other.write(b"def")
            os.pwritev(file.fileno(), [b"D"], 3, write_flags)
            os.pwritev(file.fileno(), [b"A"], 0, write_flags)
    assert (first / "file").read_bytes() == b"AbcDef"


def test_copies_beside_remote_truncations_leave_only_real_sizes(
    mounted_directories: Directories
) -> None:
    def repeat_copy(seed: int) -> None:
        generator = random.Random(seed)
        with open(os.devnull, "wb") as target:
            while not is_finished.is_set():
                os.sendfile(target.fileno(), reader.fileno(), generator.randrange(MIB), 1)

    def change_size() -> None:
        for _ in range(100):
            writer.truncate(MIB)
            writer.truncate(100)

    first, second = mounted_directories
    is_finished = threading.Event()
    with open(first / "file", "wb", 0) as writer, open(second / "file", "rb", 0) as reader:
        writer.truncate(100)
        assert os.fstat(reader.fileno()).st_size == 100
        with ThreadPoolExecutor(4) as executor, ExitStack() as cleanup:
            for seed in range(3):
                cleanup.callback(executor.submit(repeat_copy, seed).result)
            cleanup.callback(is_finished.set)
            changes = executor.submit(change_size)
            while not changes.done():
                assert read_cached_size(reader.fileno()) in (100, MIB)
                assert reader.seek(0, os.SEEK_END) in (100, MIB)
            changes.result()
