"""Link counts stay exact beside concurrent changes of names."""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from epochfs import Client
from harness import Cluster, wait_until
from harness.system_calls import link_descriptor
from metadata.test_directory_split import SPLIT_ENTRY_COUNT, is_split, split_small_directories
from mounts.test_known_issues_kernel_caches import Directories, run_race

# For other modes, fs.protected_hardlinks makes `link` refresh the kernel's link count first.
SETUID_MODE = 0o4600
LINK_COUNT_SCRIPT = """
import sys
from epochfs import Client
client, link_counts = Client(sys.argv[1]), set()
while True:
    if (link_count := client.stat("/").link_count) not in link_counts:
        link_counts.add(link_count)
        print(link_count, flush=True)
"""


def split_root(cluster: Cluster, writer: Client) -> None:
    for index in range(8 * SPLIT_ENTRY_COUNT):
        writer.symlink("target", f"link{index}")

    def is_split_after_a_request() -> bool:
        writer.symlink("target", "temporary")
        writer.unlink("temporary")
        return is_split(cluster, "/")

    wait_until(is_split_after_a_request, "the directory is split")


def test_link_count_of_a_split_directory_is_atomic(cluster: Cluster) -> None:
    split_small_directories(cluster)
    with Client(cluster.config_path) as writer:
        split_root(cluster, writer)
        command = [sys.executable, "-c", LINK_COUNT_SCRIPT, str(cluster.config_path)]
        writer.mkdir("0")
        environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
        with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE) as reader:
            try:
                for index in range(200):
                    time.sleep(0.01)
                    reader.send_signal(signal.SIGSTOP)
                    writer.rmdir(str(index))
                    writer.mkdir(str(index + 1))
                    reader.send_signal(signal.SIGCONT)
            finally:
                reader.kill()
            link_counts = set(reader.communicate()[0].split())
    assert b"3" in link_counts
    assert link_counts <= {b"2", b"3"}


def test_stat_of_a_split_directory_ends_beside_continuous_removals(cluster: Cluster) -> None:
    def create_and_remove() -> None:
        name = os.urandom(8).hex()
        writer.mkdir(name)
        writer.rmdir(name)

    def check_link_count() -> None:
        assert 2 <= reader.stat("/").link_count <= 2 + thread_count

    thread_count = 16
    split_small_directories(cluster)
    with Client(cluster.config_path) as writer, Client(cluster.config_path) as reader:
        split_root(cluster, writer)
        run_race(check_link_count, *[create_and_remove] * thread_count)


def check_link_beside_an_unlink(
    cluster: Cluster, old_name: str, open_flags: int = os.O_RDONLY
) -> None:
    first, second, paused = cluster.mount(), cluster.mount(), cluster.mount()
    for name in ("old", "new"):
        (first / name).mkdir()
    (first / old_name).touch()
    with ExitStack() as stack:
        own_descriptor = os.open(first / old_name, open_flags)
        stack.callback(os.close, own_descriptor)
        other = stack.enter_context(open(second / old_name, "rb"))
        root = os.open(first.path, os.O_PATH)
        stack.callback(os.close, root)
        executor = stack.enter_context(ThreadPoolExecutor(2))
        os.stat(paused / old_name)
        os.utime(other.fileno())
        paused.pause()  # It has a grant on the name only, which blocks the unlink.
        try:
            unlink = executor.submit(os.unlink, first / old_name)
            time.sleep(0.3)
            own_path = f"/proc/self/fd/{own_descriptor}"
            link = executor.submit(os.link, own_path, first / "new/link", src_dir_fd=root)
            time.sleep(0.3)  # It now waits for the kernel's lock on the file.
            os.link(f"/proc/self/fd/{other.fileno()}", second / "new/file", src_dir_fd=root)
        finally:
            paused.resume()
        unlink.result()
        link.result()


def test_link_finds_a_file_that_another_client_linked_during_an_unlink(cluster: Cluster) -> None:
    check_link_beside_an_unlink(cluster, "old/file")


@pytest.mark.parametrize(
    ("old_name", "open_flags"),
    [("file", os.O_RDONLY), ("old/file", os.O_PATH)],
    ids=["root", "closed"],
)
def test_link_beside_an_unlink_needs_no_lookup(
    cluster: Cluster, old_name: str, open_flags: int
) -> None:
    check_link_beside_an_unlink(cluster, old_name, open_flags)


@pytest.mark.parametrize("is_rename", [False, True], ids=["unlink", "rename"])
@pytest.mark.parametrize("directory_name", [".", "directory"], ids=["root", "subdirectory"])
def test_link_follows_a_removal_that_overlapped_a_remote_link(
    cluster: Cluster, directory_name: str, is_rename: bool
) -> None:
    mounts = [cluster.mount() for _ in range(3)]
    first, second, third = (mount / directory_name for mount in mounts)
    (first / "new").mkdir(parents=True)
    for name in ("file", "replacement"):
        (first / name).touch(SETUID_MODE)

    def remove_and_link() -> None:
        if is_rename:
            (first / "replacement").rename(first / "file")
        else:
            (first / "file").unlink()
        link_descriptor(own.fileno(), first / "new/own")

    with open(first / "file", "rb") as own, open(second / "file", "rb") as other:
        os.stat(third / "file")
        os.utime(other.fileno())
        with ThreadPoolExecutor(1) as executor:
            mounts[2].pause()  # It has a grant on the name only, which blocks the removal.
            try:
                calls = executor.submit(remove_and_link)
                time.sleep(0.3)
                link_descriptor(other.fileno(), second / "new/other")
            finally:
                mounts[2].resume()
            calls.result()


def test_link_follows_an_unlink_that_overlapped_a_stat(mounted_directories: Directories) -> None:
    """The reply to the stat already includes the unlink, which the kernel must not count twice."""

    def link_and_unlink() -> None:
        link_descriptor(file.fileno(), directory / "link")
        (directory / "link").unlink()

    directory = mounted_directories[0]
    with open(directory / "file", "wb") as file:
        os.fchmod(file.fileno(), SETUID_MODE)
        run_race(link_and_unlink, *[lambda: os.fstat(file.fileno())] * 4)


@pytest.mark.parametrize("are_files_open", [False, True], ids=["closed", "open"])
def test_unlink_does_not_wait_for_the_root(cluster: Cluster, are_files_open: bool) -> None:
    first, second, paused = cluster.mount(), cluster.mount(), cluster.mount()
    (first / "data").mkdir()
    names = [str(index) for index in range(20)]  # Waits of 1 s each would outlast a lease.
    for name in names:
        (first / "data" / name).touch()
        os.link(second / "data" / name, second / f"data/link{name}")
    assert not (paused / "blocked").exists()
    with ThreadPoolExecutor(1) as executor, ExitStack() as stack:
        directory = os.open(first / "data", os.O_PATH)
        stack.callback(os.close, directory)
        for name in names if are_files_open else []:
            stack.enter_context(open(first / "data" / name, "rb"))
        paused.pause()  # Its grant blocks the mkdir, which has the kernel's lock on the root.
        stack.callback(paused.resume)
        creation = executor.submit(os.mkdir, first / "blocked")
        time.sleep(0.3)
        for name in names:
            os.unlink(name, dir_fd=directory)
        assert not creation.done()
