"""Calls that the kernel answers from its cache of an open file, after another client's change."""

import mmap
import os
import random
import resource
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

import pytest

import epochfs
from checker.partition import MOUNT_GROUP_ID, drop_packets, mount_with_group_id
from harness import Cluster, Mount
from harness.kernel import KERNEL_VERSION
from harness.mount import WITHOUT_FILE_HANDLES
from harness.system_calls import get_cached_size, read_with_aio
from harness.waiting import DEFAULT_TIMEOUT_S, wait_until

Directories = tuple[Path, Path]
PAGE_SIZE = mmap.PAGESIZE
ROUND_COUNT = 20
USER_ID = 61001

requires_shared_mappings = pytest.mark.skipif(KERNEL_VERSION < (6, 6), reason="needs Linux 6.6")
requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs capabilities or kernel stacks")
each_refresh_method = pytest.mark.parametrize(
    "command_prefix", [(), WITHOUT_FILE_HANDLES], ids=["handle", "descriptor"]
)


def read_with_sendfile(descriptor: int, size: int, offset: int) -> bytes:
    with open(os.memfd_create("copy"), "r+b", 0) as target:
        os.sendfile(target.fileno(), descriptor, offset, size)
        return os.pread(target.fileno(), size, 0)


@pytest.mark.parametrize("source_mode", ["rb", "r+b"])
@pytest.mark.parametrize("call", ["sendfile", "copy_file_range", "aio"])
def test_copy_at_the_end_includes_each_append(
    mounted_directories: Directories, call: str, source_mode: str
) -> None:
    def copy_range(size: int, offset: int) -> bytes:
        if call == "copy_file_range":
            copied_size = os.copy_file_range(source.fileno(), target.fileno(), size, offset, 0)
            return os.pread(target.fileno(), copied_size, 0)
        return (read_with_aio if call == "aio" else read_with_sendfile)(
            source.fileno(), size, offset
        )

    first, second = mounted_directories
    with open(first / "source", "wb", 0) as writer, open(second / "target", "w+b", 0) as target:
        with open(second / "source", source_mode, 0) as source:
            for index in range(ROUND_COUNT):
                data = bytes([index + 1]) * 1500
                writer.write(data)
                assert copy_range(PAGE_SIZE, index * len(data)) == data


def test_cached_pages_show_each_kind_of_change(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    with open(first / "file", "wb", 0) as writer, open(second / "file", "rb", 0) as reader:
        for index in range(ROUND_COUNT):
            for data in (b"old", bytes([index]) * 5):
                os.pwrite(writer.fileno(), data, 0)
                assert read_with_sendfile(reader.fileno(), PAGE_SIZE, 0) == data
            for size, expected in ((1, data[:1]), (2, data[:1] + b"\0")):
                writer.truncate(size)
                assert read_with_sendfile(reader.fileno(), PAGE_SIZE, 0) == expected
            open(first / "file", "wb").close()
            assert read_with_sendfile(reader.fileno(), PAGE_SIZE, 0) == b""


@requires_shared_mappings
@pytest.mark.parametrize("change", ["write", "store"])
def test_read_only_mapping_shows_each_change(mounted_directories: Directories, change: str) -> None:
    first, second = mounted_directories
    (first / "file").write_bytes(bytes(PAGE_SIZE))
    with open(first / "file", "r+b", 0) as writer, open(second / "file", "rb", 0) as reader:
        with mmap.mmap(writer.fileno(), 0) as writable:
            with mmap.mmap(reader.fileno(), 0, prot=mmap.PROT_READ) as readable:
                for value in range(1, ROUND_COUNT):
                    assert readable[0] == value - 1
                    if change == "write":
                        os.pwrite(writer.fileno(), bytes([value]), 0)
                    else:
                        writable[0] = value
                    assert readable[0] == value


@requires_shared_mappings
def test_append_under_a_page_grant_reaches_a_later_reader(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    (first / "file").write_bytes(bytes(PAGE_SIZE))
    with open(first / "file", "r+b", 0) as writer, mmap.mmap(writer.fileno(), 0) as mapping:
        mapping[0] = 1
        with open(second / "file", "rb", 0) as reader:
            os.pwrite(writer.fileno(), b"new", PAGE_SIZE)
            assert read_with_sendfile(reader.fileno(), PAGE_SIZE, PAGE_SIZE) == b"new"


@requires_shared_mappings
@pytest.mark.parametrize("open_flags", [os.O_RDONLY, os.O_RDWR])
def test_load_from_an_appended_page_succeeds(
    mounted_directories: Directories, open_flags: int
) -> None:
    script = f"""
import ctypes, mmap, os, sys
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
writer = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
reader = os.open(sys.argv[2], {open_flags})
size = ctypes.c_size_t({ROUND_COUNT * PAGE_SIZE})
address = libc.mmap(None, size, mmap.PROT_READ, mmap.MAP_SHARED, reader, ctypes.c_long(0))
for index in range({ROUND_COUNT}):
    os.write(writer, b"x" * {PAGE_SIZE})
    assert ctypes.string_at(address + index * {PAGE_SIZE}, 1) == b"x"
"""
    paths = [directory / "file" for directory in mounted_directories]
    subprocess.run([sys.executable, "-c", script, *paths], check=True, timeout=DEFAULT_TIMEOUT_S)


@pytest.mark.parametrize("stride", [0, 8], ids=["overwrite", "append"])
def test_copy_is_not_older_than_a_previous_read(
    mounted_directories: Directories, stride: int
) -> None:
    def write_values() -> None:
        for value in range(10 * ROUND_COUNT):
            os.pwrite(writer.fileno(), value.to_bytes(8, "big"), value * stride)

    first, second = mounted_directories
    with open(first / "file", "wb", 0) as writer, open(second / "file", "rb", 0) as reader:
        with ThreadPoolExecutor(1) as executor:
            writes = executor.submit(write_values)
            while not writes.done():
                content = os.pread(reader.fileno(), PAGE_SIZE, 0)
                offset = max(len(content) - 8, 0)
                assert read_with_sendfile(reader.fileno(), 8, offset) >= content[offset:]
            writes.result()


def test_position_follows_the_appends_and_truncations_of_another_client(
    mounted_directories: Directories
) -> None:
    first, second = mounted_directories
    with open(first / "file", "ab", 0) as other, open(second / "file", "ab", 0) as file:
        for index in range(ROUND_COUNT):
            other.write(b"other")
            file.write(b"own")
            assert file.tell() == index + len(b"otherown")
            other.truncate(index)
            file.write(b"x")
            assert file.tell() == index + 1


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user requires root")
@pytest.mark.parametrize("is_polled", [False, True])
def test_new_owner_can_change_the_mode_by_descriptor(
    mounted_directories: Directories, is_polled: bool
) -> None:
    def poll_attributes() -> None:
        if is_polled:
            os.fstat(file.fileno())
        time.sleep(0.001)

    script = f"""
import os, sys
descriptor = os.open(sys.argv[2], os.O_RDONLY | os.O_CREAT)
for user_id in range({USER_ID}, {USER_ID} + 200):
    os.chown(sys.argv[1], user_id, -1)
    os.seteuid(user_id)
    os.fchmod(descriptor, 0o640)
    os.seteuid(0)
"""
    paths = [directory / "file" for directory in mounted_directories]
    with open(paths[1], "x") as file, repeat_calls(poll_attributes):
        subprocess.run([sys.executable, "-c", script, *paths], check=True, timeout=300)


@requires_root
def test_new_owner_can_change_the_mode_of_an_open_directory_or_fifo(cluster: Cluster) -> None:
    script = f"""
import os, sys
descriptor = os.open(sys.argv[2], os.O_RDONLY | os.O_NONBLOCK)
for user_id in range({USER_ID}, {USER_ID} + 2):
    os.chown(sys.argv[1], user_id, -1)
    os.seteuid(user_id)
    os.fchmod(descriptor, 0o755)
    os.seteuid(0)
"""
    first, second = cluster.mount(), cluster.mount()
    os.mkdir(first / "directory")
    os.mkfifo(first / "fifo")
    for name in "directory", "fifo", ".":
        command = [sys.executable, "-c", script, str(first / name), str(second / name)]
        subprocess.run(command, check=True, timeout=DEFAULT_TIMEOUT_S)


@requires_root
def test_owner_of_an_open_directory_or_fifo_is_updated_after_an_eviction(cluster: Cluster) -> None:
    def try_fchmod(descriptor: int) -> bool:
        script = f"import os; os.seteuid({USER_ID}); os.fchmod({descriptor}, 0o755)"
        return subprocess.call([sys.executable, "-c", script], pass_fds=[descriptor]) == 0

    first, second = cluster.mount(), cluster.mount()
    os.mkdir(first / "directory")
    os.mkfifo(first / "fifo")
    names = "directory", "fifo"
    with ExitStack() as stack:
        descriptors = [os.open(second / name, os.O_RDONLY | os.O_NONBLOCK) for name in names]
        for descriptor in descriptors:
            stack.callback(os.close, descriptor)
        wait_until(lambda: cluster.list_instance_ids(second.path), "the client is listed")
        instance_ids = cluster.list_instance_ids(second.path)
        second.pause()
        try:
            cluster.run("client", "evict", *instance_ids)
            for name in names:
                os.chown(first / name, USER_ID, -1)
        finally:
            second.resume()
        wait_until(lambda: all(map(try_fchmod, descriptors)), "the kernel has the new owners")


def test_write_of_a_library_client_waits_for_a_paused_reader(cluster: Cluster) -> None:
    mount = cluster.mount()
    with epochfs.Client(cluster.config_path) as client, ThreadPoolExecutor(1) as executor:
        with client.open_raw("/file", os.O_WRONLY | os.O_CREAT) as writer:
            with open(mount / "file", "rb", 0) as reader:
                writer.write(b"old")  # The mount has no cache grant afterwards.
                mount.pause()
                try:
                    write = executor.submit(writer.write, b"new")
                    assert not wait([write], timeout=0.3).done
                finally:
                    mount.resume()
                write.result(DEFAULT_TIMEOUT_S)
                assert read_with_sendfile(reader.fileno(), PAGE_SIZE, 3) == b"new"


@contextmanager
def lock_root(mount: Mount, paused: Mount) -> Iterator[None]:
    with ThreadPoolExecutor(1) as executor:
        stack_path = Path(f"/proc/{executor.submit(threading.get_native_id).result()}/stack")
        assert not (paused / "directory").exists()
        paused.pause()  # Its grant blocks the mkdir, which has the kernel's lock on the root.
        try:
            mkdir = executor.submit(os.mkdir, mount / "directory")
            wait_until(lambda: "fuse_mkdir" in stack_path.read_text(), "mkdir has a request")
            yield
        finally:
            paused.resume()
        mkdir.result()


@requires_root
def test_truncation_reaches_a_mount_whose_root_is_locked(cluster: Cluster) -> None:
    first, second, paused = cluster.mount(), cluster.mount(), cluster.mount()
    (first / "file").write_bytes(b"abcdef")
    with open(first / "file", "ab", 0) as other, open(second / "file", "ab", 0) as file:
        with lock_root(second, paused):
            other.truncate(2)
            file.write(b"x")
            assert file.tell() == 3


@requires_root
def test_truncation_reaches_a_locked_root_after_another_opener(cluster: Cluster) -> None:
    first, second = cluster.mount(), cluster.mount()
    (first / "file").write_bytes(b"abcdef")
    with open(first / "file", "ab", 0) as other, open(second / "file", "rb", 0) as file:
        subprocess.run(["cat", second / "file"], stdout=subprocess.DEVNULL, check=True)
        with lock_root(second, cluster.mount()):
            other.truncate(2)
            assert get_cached_size(file.fileno()) == 2


@requires_root
def test_truncation_reaches_a_locked_root_after_the_openers_exit(cluster: Cluster) -> None:
    path, mount = cluster.mount() / "file", cluster.mount()
    path.write_bytes(b"abcdef")
    with ThreadPoolExecutor(1) as executor:
        descriptor = executor.submit(os.open, mount / "file", os.O_RDONLY).result()
    with open(descriptor, "rb"), open(path, "ab", 0) as other, lock_root(mount, cluster.mount()):
        other.truncate(2)
        assert get_cached_size(descriptor) == 2


@requires_root
@each_refresh_method
@pytest.mark.parametrize("trigger", ["many_descriptors", "pause"])
def test_parallel_truncations_lower_the_cached_sizes(
    cluster: Cluster, trigger: str, command_prefix: tuple[str, ...]
) -> None:
    def truncate_file(index: int) -> int:
        os.truncate(first / f"file{index}", 1)
        return get_cached_size(files[index].fileno())

    options = ["-o", "ro"] if command_prefix else []
    first, second = cluster.mount(), cluster.mount(*options, command_prefix=command_prefix)
    with ExitStack() as stack:
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        stack.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
        resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
        files = []
        for index in range(128):
            (first / f"file{index}").write_bytes(b"abcdef")
            files.append(stack.enter_context(open(second / f"file{index}", "rb", 0)))
        # For a pause, a few descriptors make it likely to begin during an update.
        for _ in range(min(10_000 if trigger == "many_descriptors" else 500, limits[1] // 2)):
            stack.callback(os.close, os.open(os.devnull, os.O_RDONLY))
        executor = stack.enter_context(ThreadPoolExecutor(len(files)))
        sizes = [executor.submit(truncate_file, index) for index in range(len(files))]
        if trigger == "pause":
            second.process.send_signal(signal.SIGSTOP)  # A worker in a statx does not stop.
            try:
                time.sleep(1.2)
            finally:
                second.resume()
        assert [size.result() for size in sizes] == [1] * len(files)


@requires_shared_mappings
def test_truncation_under_a_page_grant_lowers_the_cached_size(
    mounted_directories: Directories
) -> None:
    first, second = mounted_directories
    (first / "file").write_bytes(bytes(2 * PAGE_SIZE))
    with open(first / "file", "r+b", 0) as writer, mmap.mmap(writer.fileno(), 1) as mapping:
        with open(second / "file", "rb", 0) as reader, ThreadPoolExecutor(1) as executor:
            for size in range(2 * PAGE_SIZE, PAGE_SIZE, -40):
                mapping[0] = 1
                # It revokes the grant, whose writeback waits for the truncation.
                read = executor.submit(os.pread, reader.fileno(), 1, 0)
                writer.truncate(size)
                assert get_cached_size(reader.fileno()) == size
                read.result()


@pytest.mark.long_scenario
def test_write_drops_the_pages_beside_a_read_that_waits_for_storage(cluster: Cluster) -> None:
    offset = 48 << 20  # Beyond the readahead.
    first, second = cluster.mount(), mount_with_group_id(cluster)
    (first / "file").write_bytes(b"old!" * (offset // 4 + 1024))
    with open(first / "file", "r+b", 0) as writer, open(second / "file", "rb", 0) as reader:
        assert read_with_sendfile(reader.fileno(), 4, offset) == b"old!"
        with ThreadPoolExecutor(2) as executor:
            with drop_packets(cluster, MOUNT_GROUP_ID, cluster.list_node_names("storage")):
                blocked_read = executor.submit(read_with_sendfile, reader.fileno(), 4, 0)
                assert not wait([blocked_read], timeout=0.3).done
                for write_offset in (0, offset):
                    os.pwrite(writer.fileno(), b"new!", write_offset)
                read = executor.submit(read_with_sendfile, reader.fileno(), 4, offset)
                wait([read], timeout=0.3)
            assert read.result() == read_with_sendfile(reader.fileno(), 4, 0) == b"new!"


@contextmanager
def repeat_calls(*calls: Callable[[], object]) -> Iterator[None]:
    def repeat_call(call: Callable[[], object]) -> None:
        while not is_finished.is_set():
            call()

    is_finished = threading.Event()
    with ThreadPoolExecutor(len(calls)) as executor, ExitStack() as cleanup:
        for call in calls:
            cleanup.callback(executor.submit(repeat_call, call).result)
        cleanup.callback(is_finished.set)
        yield


def test_two_mounts_truncate_one_open_file_concurrently(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    with open(first / "file", "wb", 0) as other, open(second / "file", "wb", 0) as file:
        with repeat_calls(lambda: other.truncate(random.randrange(1000))):
            for _ in range(5 * ROUND_COUNT):
                file.truncate(random.randrange(1000))


@requires_shared_mappings
def test_two_mounts_truncate_and_store_to_one_file(mounted_directories: Directories) -> None:
    script = """
import mmap, os, random, sys, time
descriptor = os.open(sys.argv[1], os.O_RDWR)
mapping = mmap.mmap(descriptor, 16384)
deadline = time.monotonic() + 6
while time.monotonic() < deadline:
    if sys.argv[2] == "store":
        mapping[random.randrange(16384)] = 1
    else:
        os.ftruncate(descriptor, random.randrange(16384, 80000))
    time.sleep(random.random() / 500)
"""
    (mounted_directories[0] / "file").write_bytes(bytes(80000))
    processes = [
        subprocess.Popen([sys.executable, "-c", script, directory / "file", call])
        for directory in mounted_directories
        for call in ("ftruncate", "store")
    ]
    assert [process.wait(DEFAULT_TIMEOUT_S) for process in processes] == [0] * len(processes)


def check_changes_beside_page_reads(mounted_directories: Directories, change_count: int) -> None:
    def read_pages() -> None:
        read_with_sendfile(reader.fileno(), 20_000, random.randrange(30_000))

    first, second = mounted_directories
    with open(first / "file", "ab", 0) as writer, open(second / "file", "rb", 0) as reader:
        with repeat_calls(read_pages, read_pages):
            for size in random.Random(0).sample(range(40_000), change_count):
                writer.truncate(size)
                writer.write(b"x" * 3000)
                assert read_with_sendfile(reader.fileno(), PAGE_SIZE, size) == b"x" * 3000


def test_changes_beside_page_reads_are_visible(mounted_directories: Directories) -> None:
    check_changes_beside_page_reads(mounted_directories, change_count=60)


def test_append_after_a_truncation_is_not_zeroed(mounted_directories: Directories) -> None:
    check_changes_beside_page_reads(mounted_directories, change_count=600)


def test_append_after_a_truncation_is_not_zeroed_on_a_writers_mount(
    mounted_directories: Directories,
) -> None:
    with open(mounted_directories[1] / "file", "wb"):
        check_changes_beside_page_reads(mounted_directories, change_count=600)


def test_spliced_append_is_not_zeroed_in_its_pipe(mounted_directories: Directories) -> None:
    def check_tail() -> None:
        with ExitStack() as stack:
            read_end, write_end = os.pipe()
            for descriptor in read_end, write_end:
                stack.callback(os.close, descriptor)
            start_index = round_index
            size = os.sendfile(write_end, reader.fileno(), 0, 2 * PAGE_SIZE)
            time.sleep(0.001)
            data = os.read(read_end, size)
            # A truncation may zero the pages in a pipe, as on a local disk.
            assert 0 not in data or start_index is None or start_index != round_index

    first, second = mounted_directories
    (first / "file").write_bytes(b"x" * 1000)
    round_index: int | None = None
    with open(first / "file", "ab", 0) as writer, open(second / "file", "r+b", 0) as reader:
        with repeat_calls(*3 * [check_tail], lambda: os.pwrite(reader.fileno(), b"x", 0)):
            for index in range(200):
                round_index = None
                writer.truncate(1000 - index)
                round_index = index
                for _ in range(3):
                    writer.write(b"x" * 700)


@pytest.mark.parametrize("call", [os.stat, os.utime])
def test_new_size_in_a_reply_exposes_no_zeros_of_the_last_page(
    mounted_directories: Directories, call: Callable[[Path], object]
) -> None:
    def check_tail() -> None:
        offset = max(get_cached_size(reader.fileno()) - 3000, 0)
        assert 0 not in read_with_sendfile(reader.fileno(), 2 * PAGE_SIZE, offset)

    first, second = mounted_directories
    with open(first / "file", "ab", 0) as writer, open(second / "file", "rb", 0) as reader:
        with repeat_calls(check_tail, lambda: call(second / "file")):
            deadline = time.monotonic() + 3
            while time.monotonic() < deadline:
                writer.write(b"x" * 700)


@requires_shared_mappings
def test_stores_progress_beside_the_page_reads_of_other_mounts(cluster: Cluster) -> None:
    script = """
import mmap, os, sys, time
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
deadline = time.monotonic() + 3
while (start_time := time.monotonic()) < deadline:
    mapping[0] = 1
    assert time.monotonic() - start_time < 4
"""
    path = cluster.mount() / "file"
    path.write_bytes(bytes(PAGE_SIZE))
    with ExitStack() as stack:
        files = [stack.enter_context(open(cluster.mount() / "file", "rb")) for _ in range(3)]
        with repeat_calls(*(partial(read_with_sendfile, file.fileno(), 1, 0) for file in files)):
            subprocess.run([sys.executable, "-c", script, path], check=True, timeout=30)
