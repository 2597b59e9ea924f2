"""Quotas on directory trees. The usage must equal that of a walk, and never exceed a limit."""

import errno
import itertools
import mmap
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from typing import Any

import pytest

from checker.scenario import check_promises, enable_audit_trace
from epochfs import Client
from harness import Cluster, wait_until
from harness.acl import DEFAULT_ACL, encode_user_acl
from harness.kernel import requires_shared_mappings
from harness.quota import assert_usage_matches_walk, get_quota
from metadata.test_directory_split import SPLIT_ENTRY_COUNT, is_split, split_small_directories
from mounts.test_mount_permissions import USER_ID, Directories
from upgrades.test_stored_formats import wait_for_log_message

MIB = 1 << 20


@contextmanager
def expect_errno(expected_errno: int) -> Iterator[None]:
    with pytest.raises(OSError) as error:
        yield
    assert error.value.errno == expected_errno


def repeat_until_quota(function: Callable[[int], Any]) -> int:
    """Return the number of calls that succeeded."""
    with expect_errno(errno.EDQUOT):
        for index in range(100_000):
            function(index)
    return index


def test_removed_directory_with_a_nested_quota_is_not_charged(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    directory = mounted_directories[0]
    shared_cluster.run("quota", "set", directory.name, "--files", 2)
    (directory / "nested").mkdir()
    shared_cluster.run("quota", "set", f"{directory.name}/nested", "--files", 10)
    (directory / "nested").rmdir()
    assert repeat_until_quota(lambda index: (directory / f"file-{index}").touch()) == 2


def test_write_applies_completely_or_not_at_all(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    first, second = mounted_directories
    shared_cluster.run("quota", "set", first.name, "--bytes", "4MiB")
    block = os.urandom(300_000)
    with Client(shared_cluster.config_path) as client:
        with client.open_raw(f"{first.name}/file", os.O_CREAT | os.O_WRONLY) as file:
            assert repeat_until_quota(lambda _: file.append(block)) == 13
    assert (second / "file").read_bytes() == 13 * block
    with expect_errno(errno.EDQUOT):
        (first / "other").write_bytes(block)
    assert (second / "other").stat().st_size == 0
    os.truncate(first / "file", 12 * len(block))
    (first / "other").write_bytes(block)
    (second / "file").unlink()
    (first / "file").write_bytes(12 * block)
    assert_usage_matches_walk(shared_cluster, second)


def test_nested_quotas_and_their_removal(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    outer, _ = mounted_directories
    inner = outer / "middle" / "inner"
    inner.mkdir(parents=True)
    shared_cluster.run("quota", "set", f"{outer.name}/middle/inner", "--files", "5")
    assert repeat_until_quota(lambda index: (inner / str(index)).write_text("x")) == 5
    shared_cluster.run("quota", "set", outer.name, "--files", "20")
    shared_cluster.run("quota", "set", f"{outer.name}/middle", "--files", "100")
    assert repeat_until_quota(lambda index: (inner.parent / str(index)).mkdir()) == 13
    with expect_errno(errno.EXDEV):
        os.rename(inner / "0", outer / "moved")
    with expect_errno(errno.EXDEV):
        os.link(inner / "0", outer / "moved")
    inner = inner.parent.rename(outer / "renamed") / "inner"
    assert get_quota(shared_cluster, inner)["path"] == f"/{outer.name}/renamed/inner"
    for path in ("renamed", "renamed/inner"):
        shared_cluster.run("quota", "set", f"{outer.name}/{path}", "--files", "none")
        assert_usage_matches_walk(shared_cluster, outer)
    (inner / "0").rename(outer / "moved")
    shared_cluster.run("quota", "set", outer.name, "--files", "0", "--bytes", "0")
    (inner / "1").unlink()
    with expect_errno(errno.EDQUOT):
        (inner / "1").touch()
    shutil.rmtree(outer)
    assert outer.name not in shared_cluster.run("quota", "list").stdout


def test_new_and_lowered_limits_apply_to_an_open_file(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    first, _ = mounted_directories
    with open(first / "file", "wb", buffering=0) as file:
        for size in (1000, 2000):
            file.write(bytes(1000))
            shared_cluster.run("quota", "set", first.name, "--bytes", str(size))
            with expect_errno(errno.EDQUOT):
                file.write(b"x")
            shared_cluster.run("quota", "set", first.name, "--bytes", "1TiB")


@requires_shared_mappings
def test_mapping_of_a_full_tree_is_readable_but_not_writable(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    first, second = mounted_directories
    (first / "file").write_bytes(b"a" * 4096)
    os.truncate(first / "file", MIB)
    shared_cluster.run("quota", "set", first.name, "--bytes", "4096")
    program = (
        "import mmap, os\n"
        "print(mmap.mmap(os.open('file', os.O_RDONLY), 0, prot=mmap.PROT_READ)[0], flush=True)\n"
        "mmap.mmap(os.open('file', os.O_RDWR), 0)[-1] = 1"
    )
    process = subprocess.run([sys.executable, "-c", program], cwd=second, capture_output=True)
    assert (process.stdout, process.returncode) == (b"97\n", -signal.SIGBUS)
    assert get_quota(shared_cluster, first)["used_bytes"] == 4096


@requires_shared_mappings
def test_read_into_a_mapping_outlasts_its_first_reservation(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    first, second = mounted_directories
    size = 40 * MIB
    (first / "source").write_bytes(b"x" * size)
    (first / "tree").mkdir()
    shared_cluster.run("quota", "set", f"{first.name}/tree", "--bytes", "64MiB")
    with open(first / "tree/file", "w+b") as file, open(second / "source", "rb", 0) as source:
        file.truncate(size)
        with mmap.mmap(file.fileno(), 0) as mapping:
            assert source.readinto(mapping) == size
    lost_bytes = size - (second / "tree/file").read_bytes().count(b"x")
    assert lost_bytes == 0


@requires_shared_mappings
def test_stores_to_a_sparse_file_end_at_the_limit(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    first, second = mounted_directories
    shared_cluster.run("quota", "set", first.name, "--bytes", "16MiB")
    (first / "file").touch()
    os.truncate(first / "file", 64 * MIB)
    program = "import mmap, os; mmap.mmap(os.open('file', os.O_RDWR), 0)[::4096] = b'x' * 16384"
    assert subprocess.run([sys.executable, "-c", program], cwd=second).returncode == -signal.SIGBUS
    assert_usage_matches_walk(shared_cluster, first)
    assert 15 * MIB <= get_quota(shared_cluster, first)["used_bytes"] <= 17 * MIB


@requires_shared_mappings
@pytest.mark.parametrize("file_size", [MIB // 8, 4 * MIB])
def test_stores_to_many_mappings_do_not_exceed_the_limit(
    shared_cluster: Cluster, mounted_directories: Directories, file_size: int
) -> None:
    first, second = mounted_directories
    shared_cluster.run("quota", "set", first.name, "--bytes", "16MiB")
    program = (
        "import mmap, os\n"
        "mappings = []\n"
        "for index in range(400):\n"
        "    descriptor = os.open(str(index), os.O_CREAT | os.O_RDWR)\n"
        f"    os.ftruncate(descriptor, {file_size})\n"
        "    mappings.append(mmap.mmap(descriptor, 0))\n"
        "    mappings[-1].write(b'x' * (128 << 10))"
    )
    process = subprocess.run([sys.executable, "-c", program], cwd=second)
    assert_usage_matches_walk(shared_cluster, first)
    # A file reserves more than its stores only if it has more holes.
    min_used_bytes = 0.95 * 16 * MIB if file_size == MIB // 8 else MIB
    assert min_used_bytes <= get_quota(shared_cluster, first)["used_bytes"] <= 16 * MIB
    assert process.returncode == -signal.SIGBUS


@requires_shared_mappings
@pytest.mark.parametrize("loaded_bytes", [0, 3 * MIB])
def test_rewriting_mapped_pages_does_not_extend_the_limit(
    shared_cluster: Cluster, mounted_directories: Directories, loaded_bytes: int
) -> None:
    first, second = mounted_directories
    shared_cluster.run("quota", "set", first.name, "--bytes", "8MiB")
    (first / "file").touch()
    os.truncate(first / "file", 4 * MIB)
    program = (
        "import mmap, os\n"
        "mapping = mmap.mmap(os.open('file', os.O_RDWR), 0)\n"
        f"mapping.read({loaded_bytes})\n"
        "for _ in range(80):\n"
        "    mapping[:65536] = os.urandom(65536)\n"
        "    mapping.flush()\n"
        "os.system('cat /dev/zero > other')\n"
        "mapping[::4096] = b'x' * 1024"
    )
    process = subprocess.run([sys.executable, "-c", program], cwd=second)
    assert_usage_matches_walk(shared_cluster, first)
    assert get_quota(shared_cluster, first)["used_bytes"] <= 8 * MIB
    has_all_stores = (first / "file").read_bytes()[::4096] == b"x" * 1024
    assert process.returncode == (0 if has_all_stores else -signal.SIGBUS)


@pytest.mark.parametrize(
    "arguments, expected_message",
    [
        (["/"], "--bytes or --files"),
        (["/", "--files", "many"], "many"),
        (["/", "--files", str(1 << 63)], "2^62"),
        ([".", "--bytes", "1MiB"], "whole file system"),
        (["absent", "--bytes", "1MiB"], "absent"),
    ],
)
def test_invalid_arguments(
    shared_cluster: Cluster, arguments: list[str], expected_message: str
) -> None:
    result = shared_cluster.run("quota", "set", *arguments, check=False)
    assert result.returncode != 0 and expected_message in result.stderr


def test_tree_is_counted_during_renames_and_splits(cluster: Cluster) -> None:
    split_small_directories(cluster)
    tree = cluster.mount() / "tree"
    for index in range(8 * SPLIT_ENTRY_COUNT):
        (tree / f"{index}-0").mkdir(parents=True)
        (tree / f"{index}-0" / "file").write_bytes(bytes(index))
    is_stopped = threading.Event()

    def rename_directory(index: int) -> None:
        for version in itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.count()):
            path = (tree / f"{index}-{version}").rename(tree / f"{index}-{version + 1}")
            (path / str(version)).write_text("content")

    with ThreadPoolExecutor(8) as executor:
        results = executor.map(rename_directory, range(8))
        try:
            wait_until(lambda: is_split(cluster, "tree"), "the directory is split")
            for limit in ("1GiB", "none", "1GiB"):
                cluster.run("quota", "set", "tree", "--bytes", limit)
        finally:
            is_stopped.set()
        list(results)
    assert_usage_matches_walk(cluster, tree)


@pytest.mark.parametrize("resource, limit", [("bytes", 32 * MIB), ("files", 1000)])
def test_limit_holds_through_failovers_splits_and_a_new_shard(
    cluster: Cluster, resource: str, limit: int
) -> None:
    split_small_directories(cluster)
    mounts = [cluster.mount() for _ in range(3)]
    tree = mounts[0] / "tree"
    tree.mkdir()
    cluster.run("quota", "set", "tree", f"--{resource}", str(limit))
    abandoned_file = os.open(mounts[2] / "tree" / "abandoned", os.O_CREAT | os.O_WRONLY)
    os.write(abandoned_file, bytes(1000))
    are_faults_over = threading.Event()

    def fill_tree(worker_index: int) -> None:
        generator = random.Random(worker_index)

        def write_file(index: int) -> None:
            are_faults_over.wait(0.2)
            directory = mounts[worker_index % 2] / "tree" / f"{worker_index}-{index}"
            directory.mkdir()
            (directory / "file").write_bytes(bytes(generator.randrange(128 << 10)))

        repeat_until_quota(write_file)

    with ThreadPoolExecutor(8) as executor:
        results = executor.map(fill_tree, range(8))
        wait_until(lambda: is_split(cluster, "tree"), "the directory is split")
        cluster.run("client", "evict", *map(str, cluster.list_instance_ids(mounts[2].path)))
        cluster.run("cluster", "add-metadata", cluster.directory)
        for shard in (0, 1):
            cluster.restart_nodes(cluster.get_status()["shards"][shard]["server"])
        are_faults_over.set()
        list(results)
    os.closerange(abandoned_file, abandoned_file + 1)  # Ignores the evicted client's EIO.
    assert_usage_matches_walk(cluster, tree)
    assert 0.95 * limit <= get_quota(cluster, tree)[f"used_{resource}"] <= limit
    cluster.run("fsck")


def test_promises_hold_under_a_quota_and_a_default_acl(
    unstarted_cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = unstarted_cluster
    enable_audit_trace(cluster, monkeypatch)
    cluster.start_all()
    cluster.run("quota", "set", "/", "--bytes", "4GiB", "--files", "10000000")
    with Client(cluster.config_path) as client:
        if os.geteuid() == 0:  # Only root owns the root directory.
            client.setxattr("/", DEFAULT_ACL, encode_user_acl([USER_ID], 5))
    with check_promises(cluster):
        cluster.restart_nodes(cluster.get_status()["shards"][0]["server"])
        cluster.run("quota", "set", "/", "--bytes", "3GiB")


@pytest.mark.parametrize("has_outer_quota", [False, True])
def test_quota_is_refused_for_a_tree_with_a_hard_link_outside(
    shared_cluster: Cluster, mounted_directories: Directories, has_outer_quota: bool
) -> None:
    outer = mounted_directories[0]
    for name in ("first", "second"):
        (outer / name).mkdir()
    (outer / "first/file").write_text("data")
    for name in ("first/link", "second/link"):
        os.link(outer / "first/file", outer / name)
    if has_outer_quota:
        shared_cluster.run("quota", "set", outer.name, "--bytes", "8MiB")
    arguments = "quota", "set", f"{outer.name}/first", "--bytes", "1MiB"
    result = shared_cluster.run(*arguments, check=False)
    assert result.returncode != 0
    assert f'"/{outer.name}/second/link"' in result.stderr
    os.link(outer / "second/link", outer / "first/later")  # No quota separates them.
    if has_outer_quota:
        assert_usage_matches_walk(shared_cluster, outer)

    (outer / "second/link").unlink()
    shared_cluster.run(*arguments)
    assert_usage_matches_walk(shared_cluster, outer / "first")


@pytest.mark.parametrize("change", ["rmdir", "remove_quota", "set_quota"])
def test_unlinked_file_stays_under_the_enclosing_quota(
    shared_cluster: Cluster, mounted_directories: Directories, change: str
) -> None:
    def set_quota(path: str, byte_limit: str) -> None:
        shared_cluster.run("quota", "set", f"{outer.name}/{path}", "--bytes", byte_limit)

    outer = mounted_directories[0]
    (outer / "inner").mkdir()
    if change != "set_quota":
        set_quota("", "8MiB")
        set_quota("inner", "4MiB")
    with open(outer / "inner/file", "wb", buffering=0) as file:
        (outer / "inner/file").unlink()
        if change == "rmdir":
            (outer / "inner").rmdir()
        elif change == "remove_quota":
            set_quota("inner", "none")
        else:
            set_quota("", "8MiB")
        inode_count = len(os.listdir(outer)) + 1
        wait_until(
            lambda: int(get_quota(shared_cluster, outer)["used_files"]) == inode_count,
            "the file counts",
        )
        assert 8 < repeat_until_quota(lambda _: file.write(bytes(MIB // 2))) <= 16
    assert_usage_matches_walk(shared_cluster, outer)


def test_completed_overwrites_of_open_files_cause_no_refusal(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    directory, data = mounted_directories[0], bytes(MIB // 2)
    shared_cluster.run("quota", "set", directory.name, "--bytes", "8MiB")
    paths = [directory / str(index) for index in range(10)]
    for path in paths:
        path.write_bytes(data)
    with ExitStack() as stack:
        for path in paths:
            assert stack.enter_context(open(path, "r+b", buffering=0)).write(data) == len(data)


def test_concurrent_overwrites_wait_for_several_commit_intervals(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    directory, data = mounted_directories[0], bytes(MIB // 2)
    paths = [directory / str(index) for index in range(12)]
    for path in paths:
        path.write_bytes(data)
    shared_cluster.run("quota", "set", directory.name, "--bytes", "8MiB")
    with ExitStack() as stack, ThreadPoolExecutor(len(paths)) as executor:
        files = [stack.enter_context(open(path, "r+b", buffering=0)) for path in paths]
        writes = [executor.submit(os.write, file.fileno(), data) for file in files]
        assert {write.result() for write in writes} == {len(data)}


def test_refused_quota_keeps_no_file_whose_link_was_deleted_meanwhile(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    outer = mounted_directories[0]
    for name in ("data", "tree/copy"):
        (outer / name).mkdir(parents=True)
    shared_cluster.run("quota", "set", outer.name, "--bytes", "8MiB")
    paths = [outer / f"data/{index}" for index in range(500)]
    for path in paths:
        path.touch()
        os.link(path, outer / "tree/copy" / path.name)
    with ThreadPoolExecutor() as executor:
        removal = executor.submit(shutil.rmtree, outer / "tree/copy")
        shared_cluster.run("quota", "set", f"{outer.name}/tree", "--bytes", "1MiB", check=False)
        removal.result()
    for path in paths:
        os.link(path, f"{path}.link")


def test_removed_nested_quota_with_an_open_file_counts_as_no_file(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    outer = mounted_directories[0]
    (outer / "job").mkdir()
    for path in (outer.name, f"{outer.name}/job"):
        shared_cluster.run("quota", "set", path, "--files", "2")
    with open(outer / "job/log", "wb"):
        shutil.rmtree(outer / "job")
        time.sleep(1.1)  # A request is repeated anyway for 1 s after an unlink.
        (outer / "new").touch()


def test_unlink_of_an_old_file_frees_quota_beside_a_dead_client_in_a_map_outage(
    cluster: Cluster,
) -> None:
    mount, dead_mount, data = cluster.mount(), cluster.mount(), bytes(600_000)
    cluster.run("quota", "set", "/", "--bytes", "1MiB")
    (mount / "old").write_bytes(data)
    assert not (dead_mount / "new").exists()
    cluster.kill_nodes(*cluster.list_node_names("map"))
    dead_mount.kill()
    wait_for_log_message(cluster, "metadata-*.log", "missed its lease")
    (mount / "old").unlink()
    (mount / "new").write_bytes(data)


def test_unlink_of_a_new_file_frees_quota_beside_a_dead_client_in_a_map_outage(
    cluster: Cluster,
) -> None:
    mount, dead_mount = cluster.mount(), cluster.mount()
    cluster.run("quota", "set", "/", "--bytes", "1MiB")
    (mount / "old").touch()
    os.listdir(dead_mount.path)
    cluster.kill_nodes(*cluster.list_node_names("map"))
    dead_mount.kill()
    (mount / "old").unlink()  # This waits for the lease. The orphan must not block later ones.
    for _ in range(3):
        with open(mount / "file", "wb") as file:
            file.write(bytes(600_000))
            (mount / "file").unlink()
