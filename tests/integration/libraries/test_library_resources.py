"""The library in a process with unusual buffers, limits or host names."""

import ctypes
import fcntl
import mmap
import os
import queue
import subprocess
import sys
from pathlib import Path

import pytest

from epochfs import Client
from epochfs.file import RawFile
from harness import BUILD_DIRECTORY, Cluster
from harness.program import REPOSITORY_DIRECTORY

DESCRIPTOR_LIMIT_PROGRAM = """
import epochfs, os, resource, sys
epochfs.Client(sys.argv[1]).close()
used_count = len(os.listdir("/proc/self/fd")) - 1
resource.setrlimit(resource.RLIMIT_NOFILE, (used_count + int(sys.argv[2]),) * 2)
for connect in epochfs.Client, epochfs.Feed:
    try:
        connect(sys.argv[1])
    except OSError as error:
        print(error)
"""
HOST_NAME_PROGRAM = """
import epochfs, socket, sys
socket.sethostname(b"host\\xff")
with epochfs.Client(sys.argv[1]) as client:
    print(client.stat("/").inode)
"""


def run_program(cluster: Cluster, source: str, *arguments: str, prefix: str = "env") -> str:
    command = [*prefix.split(), sys.executable, "-c", source, str(cluster.config_path), *arguments]
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY_DIRECTORY / "python")}
    return subprocess.check_output(command, env=environment, text=True, timeout=60)


class Completions:
    def __init__(self) -> None:
        self.results = queue.Queue[int]()
        callback_type = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_int64)
        self.callback = callback_type(lambda _, result: self.results.put(result))


def start_operation(
    name: str, file: RawFile, address: int, length: int, completions: Completions
) -> None:
    """Call epochfs_NAME_async for offset 0."""
    ctypes.CDLL(str(BUILD_DIRECTORY / "lib" / "libepochfs.so"))[f"epochfs_{name}_async"](
        file._client._pointer,
        ctypes.c_int64(file._open_results[0]),
        ctypes.c_void_p(address),
        ctypes.c_size_t(length),
        ctypes.c_uint64(0),
        completions.callback,
        None,
    )


@pytest.mark.parametrize("should_close", [False, True])
def test_unlock_waits_for_asynchronous_writes(shared_cluster: Cluster, should_close: bool) -> None:
    write_count, completions = 200, Completions()
    buffer = ctypes.create_string_buffer(256 * 1024)
    with (
        Client(shared_cluster.config_path) as client,
        client.open_raw("/locked", os.O_RDWR | os.O_CREAT) as file,
    ):
        file.set_lock(fcntl.F_WRLCK)
        for _ in range(write_count):
            start_operation("write", file, ctypes.addressof(buffer), len(buffer), completions)
        if should_close:
            file.close()
        else:
            file.set_lock(fcntl.F_UNLCK)
        assert list(completions.results.queue) == [0] * write_count


def test_waiting_asynchronous_write_delays_no_lock_of_another_file(cluster: Cluster) -> None:
    mount, completions, buffer = cluster.mount(), Completions(), ctypes.create_string_buffer(1)
    with (
        Client(cluster.config_path) as client,
        client.open_raw("/locked", os.O_RDWR | os.O_CREAT) as locked_file,
        client.open_raw("/cached", os.O_RDWR | os.O_CREAT) as cached_file,
    ):
        (mount / "cached").stat()
        mount.pause()
        start_operation("write", cached_file, ctypes.addressof(buffer), 1, completions)
        for lock_type in fcntl.F_RDLCK, fcntl.F_UNLCK:
            locked_file.set_lock(lock_type)
        is_write_pending = completions.results.empty()
        mount.resume()
        assert is_write_pending and completions.results.get() == 0


@pytest.mark.parametrize("is_asynchronous", [False, True])
def test_read_into_a_mapping_that_needs_the_clients_grant(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path], is_asynchronous: bool
) -> None:
    directory, content = mounted_directories[0], b"s" * mmap.PAGESIZE
    (directory / "source").write_bytes(content)
    (directory / "target").write_bytes(bytes(len(content)))
    with (
        Client(shared_cluster.config_path) as client,
        client.open_raw(f"{directory.name}/source", os.O_RDONLY) as source,
        open(directory / "target", "r+b") as target,
        mmap.mmap(target.fileno(), 0) as mapping,
    ):
        instance_id, completions = client.get_instance_id(), Completions()
        client.stat(f"{directory.name}/target")
        if is_asynchronous:
            address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
            start_operation("read", source, address, len(content), completions)
            assert completions.results.get() == len(content)
        else:
            assert source.readinto(mapping) == len(content)
        assert mapping[:] == content
        client.mkdir(f"{directory.name}/after")
        assert client.get_instance_id() == instance_id


def test_asynchronous_read_completes_at_the_limit_on_threads(shared_cluster: Cluster) -> None:
    libc, completions, buffer = ctypes.CDLL(None), Completions(), ctypes.create_string_buffer(1)
    original, oversized = ctypes.create_string_buffer(128), ctypes.create_string_buffer(128)
    for attributes in original, oversized:
        assert libc.pthread_getattr_default_np(attributes) == 0
    assert libc.pthread_attr_setstacksize(oversized, ctypes.c_size_t(1 << 60)) == 0
    with (
        Client(shared_cluster.config_path) as client,
        client.open_raw("/thread-limit", os.O_RDWR | os.O_CREAT) as file,
    ):
        file.pwrite(b"x", 0)
        assert libc.pthread_setattr_default_np(oversized) == 0  # pthread_create then fails.
        try:
            start_operation("read", file, ctypes.addressof(buffer), 1, completions)
            assert completions.results.get(timeout=30) == 1
        finally:
            libc.pthread_setattr_default_np(original)


@pytest.mark.parametrize("free_count", [1, 2])
def test_connect_fails_without_descriptors(shared_cluster: Cluster, free_count: int) -> None:
    output = run_program(shared_cluster, DESCRIPTOR_LIMIT_PROGRAM, str(free_count))
    assert output.count("Too many open files") == 2


def test_host_name_may_be_invalid_utf8(shared_cluster: Cluster) -> None:
    assert run_program(shared_cluster, HOST_NAME_PROGRAM, prefix="unshare --uts") == "1\n"
