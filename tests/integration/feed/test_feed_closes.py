"""Each open that changes a file ends with one close_reason, even without a write."""

import itertools
import mmap
import os
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from operator import methodcaller
from typing import IO, Any

import pytest

from epochfs import Client
from harness import Cluster, wait_until
from harness.kernel import KERNEL_VERSION, requires_shared_mappings
from harness.program import REPOSITORY_DIRECTORY
from harness.system_calls import libc
from locks.test_locks_across_mounts import end_mount
from mounts.test_mount_eviction import start_mapper

FILE_COUNT = 20
ABRUPT_EXIT_PROGRAM = """
import epochfs, os, sys
with epochfs.Client(sys.argv[1]).open("/file", "w") as file:
    file.write(sys.argv[2])
os._exit(0)
"""


def list_closes(cluster: Cluster) -> list[tuple[str, str, int]]:
    return [
        (record["path"], record["close_reason"], record["attributes"]["size"])
        for record in cluster.read_feed("closes", "--paths")
        if "close_reason" in record
    ]


def test_creation_and_truncation_each_report_one_close(cluster: Cluster) -> None:
    cluster.run("feed", "register", "closes")
    path = cluster.mount() / "file"
    expected_closes = []

    def expect_close(size: int) -> None:
        expected_closes.append(("/file", "closed", size))
        wait_until(lambda: len(list_closes(cluster)) >= len(expected_closes), "the close arrives")
        assert list_closes(cluster) == expected_closes

    path.open("x").close()
    expect_close(0)
    path.write_text("content")
    expect_close(7)
    path.open("w").close()
    expect_close(0)
    path.open("r+").close()  # No change, and so no record.
    with path.open("r+b", buffering=0) as file:
        file.truncate(5)
        assert list_closes(cluster) == expected_closes
        file.write(b"x")
        file.truncate(3)
    expect_close(3)
    with Client(cluster.config_path) as client:
        client.open_raw("/file", os.O_RDONLY | os.O_TRUNC).close()
        expect_close(0)


def write_after_delay(file: IO[Any]) -> None:
    time.sleep(0.02)  # Lets a late close arrive while the file is empty.
    file.write(b"second")


def check_closes_of_rewritten_files(cluster: Cluster) -> None:
    def list_sizes() -> list[int]:
        return [size for _, _, size in list_closes(cluster)]

    wait_until(lambda: list_sizes().count(len(b"second")) == FILE_COUNT, "the last closes arrive")
    assert 0 not in list_sizes()


@pytest.mark.parametrize("writer", ["mount", "library"])
def test_truncation_follows_the_close_of_a_shared_stream(cluster: Cluster, writer: str) -> None:
    def open_file(name: str) -> IO[Any]:
        return open(first / name, "wb") if writer == "mount" else client.open(f"/{name}", "wb")

    first, second = cluster.mount(), cluster.mount()
    cluster.run("feed", "register", "closes")
    names = [f"file{index}" for index in range(FILE_COUNT)]
    with Client(cluster.config_path) as client:
        for name in names:
            with open_file(name) as file:
                (second / name).read_bytes()  # Makes the stream of the next write shared.
                file.write(b"first")
            with open_file(name) as file:
                write_after_delay(file)
        check_closes_of_rewritten_files(cluster)


@pytest.mark.skipif(KERNEL_VERSION < (6, 6), reason="needs Linux 6.6")
def test_release_of_a_page_grant_reports_no_later_truncation(cluster: Cluster) -> None:
    mount = cluster.mount()
    cluster.run("feed", "register", "closes")
    for index in range(FILE_COUNT):
        with open(mount / f"file{index}", "w+b", 0) as file:
            file.write(b"first")
            with mmap.mmap(file.fileno(), 0) as mapping:
                assert mapping[:] == b"first"
        with open(mount / f"file{index}", "wb", 0) as file:
            write_after_delay(file)
    check_closes_of_rewritten_files(cluster)


def test_library_reports_a_close_before_an_exit_without_a_disconnect(cluster: Cluster) -> None:
    cluster.run("feed", "register", "closes")
    subprocess.run(
        [sys.executable, "-c", ABRUPT_EXIT_PROGRAM, cluster.config_path, "text"],
        cwd=REPOSITORY_DIRECTORY / "python",
        check=True,
    )
    assert list_closes(cluster) == [("/file", "closed", 4)]


def test_library_close_returns_during_an_outage(cluster: Cluster) -> None:
    server_names = cluster.list_node_names("metadata")
    with Client(cluster.config_path) as client, ThreadPoolExecutor(1) as executor:
        files = [client.open(f"/{index}", "w") for index in range(FILE_COUNT)]
        cluster.pause_nodes(*server_names)
        try:
            list(executor.map(methodcaller("close"), files, timeout=60))
        finally:
            cluster.resume_nodes(*server_names)
        assert all(file.closed for file in files)


def test_creation_and_truncation_report_an_eviction(cluster: Cluster) -> None:
    mount = cluster.mount()
    os.mknod(mount / "truncated")
    cluster.run("feed", "register", "closes")
    descriptors = [
        os.open(mount / "created", os.O_WRONLY | os.O_CREAT),
        os.open(mount / "truncated", os.O_WRONLY | os.O_TRUNC),
    ]
    cluster.run("client", "evict", *cluster.list_instance_ids(mount.path))
    wait_until(lambda: len(list_closes(cluster)) == 2, "both closes arrive")
    closes = sorted(list_closes(cluster))
    for descriptor in descriptors:
        with suppress(OSError):
            os.close(descriptor)
    assert closes == [("/created", "evicted", 0), ("/truncated", "evicted", 0)]


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user requires root")
def test_write_records_name_each_user_of_one_mount(cluster: Cluster) -> None:
    cluster.run("feed", "register", "closes")
    path = cluster.mount() / "file"
    with path.open("ab", buffering=0) as file:
        path.chmod(0o666)
        file.write(b"1")
        subprocess.run(["sh", "-c", 'printf 2 >>"$0"', path], user=1002, check=True)
        file.write(b"3")
    wait_until(lambda: list_closes(cluster) != [], "the close arrives")
    assert list_closes(cluster) == [("/file", "closed", 3)]
    records = cluster.read_feed("closes", "--type", "write")
    writes = {(record["attributes"]["size"], record["uid"]) for record in records}
    assert writes == {(1, 0), (2, 1002), (3, 0)}


@requires_shared_mappings
@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user requires root")
@pytest.mark.parametrize("is_mount_killed", [False, True])
def test_write_records_name_each_user_of_a_mapped_file(
    cluster: Cluster, is_mount_killed: bool
) -> None:
    def append_byte(uid: int) -> None:
        subprocess.run(["sh", "-c", 'printf 2 >>"$0"', mount / "file"], user=uid, check=True)

    def list_users() -> list[int]:
        records = cluster.read_feed("closes", "--type", "write")
        uids = (record["uid"] for record in records if record["attributes"]["size"] > 1)
        return [uid for uid, _ in itertools.groupby(uids)]

    cluster.run("feed", "register", "closes")
    mount = cluster.mount()
    (mount / "file").write_bytes(b"1")
    (mount / "file").chmod(0o666)
    with start_mapper(mount / "file", 0) as run_statement:
        assert run_statement("mapping = mmap.mmap(descriptor, 0); mapping[0] = 1")
        append_byte(1002)
        assert run_statement("mapping[0] = 2; mapping.flush()")
        append_byte(1003)
        if is_mount_killed:
            mount.kill()
    wait_until(lambda: any(size == 3 for _, _, size in list_closes(cluster)), "the close arrives")
    assert list_users() == [1002, 0, 1003]


@pytest.mark.parametrize("method", ["sigterm", "force"])
def test_end_of_a_mount_reports_its_open_files_as_evicted(cluster: Cluster, method: str) -> None:
    cluster.run("feed", "register", "closes")
    mount = cluster.mount()
    flags = os.O_WRONLY | os.O_CREAT
    descriptors = {name: os.open(mount / name, flags) for name in ("empty", "flushed", "written")}
    try:
        os.write(descriptors["flushed"], b"x")
        for name in "flushed", "written":
            os.close(os.dup(descriptors[name]))
        os.write(descriptors["written"], b"x")
        (mount / "closed").write_bytes(b"x")
        end_mount(mount, method)
    finally:
        for descriptor in descriptors.values():
            libc.close(descriptor)  # It fails with ENOTCONN.
    wait_until(lambda: len(list_closes(cluster)) >= 4, "the closes arrive")
    assert sorted(list_closes(cluster)) == [
        ("/closed", "closed", 1),
        ("/empty", "evicted", 0),
        ("/flushed", "evicted", 1),
        ("/written", "evicted", 1),
    ]


def test_unmount_directly_after_a_close_reports_that_close(cluster: Cluster) -> None:
    """The unmount discards the release, which the stopped mount has not read."""
    cluster.run("feed", "register", "closes")
    mount = cluster.mount()
    sender, receiver = socket.socketpair()
    with sender, receiver:  # A descriptor in a socket is released without a flush.
        with open(mount / "file", "wb", buffering=0) as file:
            file.write(b"x")
            socket.send_fds(sender, [b"."], [file.fileno()])
        mount.pause()
    try:
        subprocess.run(["umount", "--no-canonicalize", "--lazy", mount.path], check=True)
    finally:
        mount.resume()
    assert wait_until(lambda: list_closes(cluster), "the close arrives") == [("/file", "closed", 1)]
