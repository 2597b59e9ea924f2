"""Space that no file refers to returns by itself, and only stored files fill a pool."""

import errno
import os
import random
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import epochfs
from harness import Cluster, DiskFault, DiskFaultInjector, wait_until
from stored_cluster import start_from_archive

KIB = 1 << 10
MIB = 1 << 20
CREATE_FLAGS = os.O_RDWR | os.O_CREAT
COMPACTION_DELAY_S = 10


def get_used_bytes(cluster: Cluster) -> int:
    (pool,) = (pool for pool in cluster.get_status()["pools"] if pool["name"] == "data")
    return int(pool["used_bytes"])


def wait_for_stable_usage(cluster: Cluster) -> None:
    """Let the cluster collect the bytes that a slow writer sent twice."""

    def is_stable() -> bool:
        used_bytes = get_used_bytes(cluster)
        time.sleep(COMPACTION_DELAY_S)
        return abs(get_used_bytes(cluster) - used_bytes) < MIB

    wait_until(is_stable, "the usage is stable")


def try_write_file(client: epochfs.Client, path: str, content: bytes) -> bool:
    """Return False after ENOSPC."""
    try:
        with client.open_raw(path, CREATE_FLAGS) as file:
            file.pwrite(content, 0)
    except OSError as error:
        assert error.errno == errno.ENOSPC
        return False
    return True


def read_file(client: epochfs.Client, path: str) -> bytes:
    with client.open_raw(path, os.O_RDONLY) as file:
        return file.readall()


def make_directory_on_each_shard(cluster: Cluster, client: epochfs.Client, count: int) -> list[str]:
    paths: dict[str, str] = {}
    while len(paths) < count:
        path = f"/{os.urandom(8).hex()}"
        client.mkdir(path)
        (shard,) = re.findall(r"shard:\s+(\d+)", cluster.run("info", path).stdout)
        paths.setdefault(shard, path)
    return list(paths.values())


def test_compactions_of_all_shards_do_not_fill_the_pool(unstarted_cluster: Cluster) -> None:
    cluster, shard_count, block_size = unstarted_cluster, 4, 32 * KIB
    cluster.start_all("--metadata-servers", shard_count)
    content = os.urandom(24 * MIB)
    with epochfs.Client(cluster.config_path) as client:
        directories = make_directory_on_each_shard(cluster, client, shard_count)
        files = [client.open_raw(f"{path}/file", CREATE_FLAGS) for path in directories]

        def write_shuffled_blocks(index: int) -> None:
            offsets = list(range(0, len(content), block_size))
            random.Random(index).shuffle(offsets)
            for offset in offsets:
                files[index].pwrite(content[offset:offset + block_size], offset)

        with ThreadPoolExecutor(shard_count) as executor:
            list(executor.map(write_shuffled_blocks, range(shard_count)))
        cluster.run("pool", "set-quota", "data", "150MiB")
        for file in files:
            file.close()
        deadline = time.monotonic() + 2 * COMPACTION_DELAY_S
        while time.monotonic() < deadline:
            assert try_write_file(client, "/probe", b"x")
            time.sleep(0.1)
        assert all(read_file(client, f"{path}/file") == content for path in directories)


@pytest.mark.parametrize(("limit", "kept_size"), [("pool", 1), ("pool", 1600 * KIB), ("node", 1)])
def test_truncation_to_a_nonzero_size_clears_a_full_pool(
    unstarted_cluster: Cluster, limit: str, kept_size: int
) -> None:
    cluster, content = unstarted_cluster, os.urandom(2 * MIB)
    if limit == "node":
        cluster.start_all("--storage-nodes", 3, "--storage-quota", "64MiB")
    else:
        cluster.start_all()
    with epochfs.Client(cluster.config_path) as client:
        paths: list[str] = []
        while len(paths) < 32 and try_write_file(client, f"/file{len(paths)}", content):
            paths.append(f"/file{len(paths)}")
        if limit == "pool":
            cluster.run("pool", "set-quota", "data", len(paths) * len(content))
            wait_until(cluster.is_data_pool_full, "the data pool is full")
        time.sleep(3)  # The truncations follow the shards' scans of the full pool.
        for path in paths:
            with client.open_raw(path, os.O_WRONLY) as file:
                file.truncate(kept_size)
        wait_until(lambda: try_write_file(client, "/probe", bytes(8 * MIB)), "a write succeeds")
        assert all(read_file(client, path) == content[:kept_size] for path in paths)


def test_rapid_overwrites_keep_no_space(cluster: Cluster) -> None:
    blocks = [os.urandom(64 * KIB) for _ in range(100)]
    with epochfs.Client(cluster.config_path) as client:
        with client.open_raw("/file", CREATE_FLAGS) as file:
            for block in blocks:
                file.pwrite(block, 0)
            wait_until(lambda: get_used_bytes(cluster) > MIB, "the writes are reported")
        wait_until(lambda: get_used_bytes(cluster) < MIB, "the overwritten bytes are freed")
        assert read_file(client, "/file") == blocks[-1]


def test_refused_write_keeps_no_space(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--storage-nodes", 3, "--storage-quota", "64MiB")
    with epochfs.Client(cluster.config_path) as client:
        with client.open_raw("/file", CREATE_FLAGS) as file:
            file.append(b"kept")
            with pytest.raises(OSError) as refusal:
                file.append(bytes(64 * MIB))
            assert refusal.value.errno == errno.ENOSPC
        time.sleep(2)  # The usage reports follow the write.
        wait_until(lambda: get_used_bytes(cluster) < MIB, "the refused bytes are freed")
        assert read_file(client, "/file") == b"kept"


def write_files(client: epochfs.Client, prefix: str, file_count: int) -> None:
    content = os.urandom(MIB)
    for index in range(file_count):
        assert try_write_file(client, f"/{prefix}{index}", content), f"ENOSPC at index={index}"


@pytest.mark.parametrize("operation", ["drain", "erase"])
def test_repair_does_not_change_the_usage(
    cluster: Cluster, disk_faults: DiskFaultInjector, operation: str
) -> None:
    with epochfs.Client(cluster.config_path) as client:
        write_files(client, "file", 96)
    wait_until(lambda: get_used_bytes(cluster) >= 96 * MIB, "the writes are reported")
    wait_for_stable_usage(cluster)
    names = cluster.list_node_names("storage")
    cluster.restart_nodes(*names, environment=disk_faults.environment)
    cluster.wait_until_healthy()
    for name in names:
        disk_faults.set_fault(name, DiskFault(bytes_per_s=16 * MIB))
    if operation == "erase":
        cluster.kill_nodes(names[0])
        cluster.erase_nodes(names[0])
        cluster.start_nodes(names[0], environment=disk_faults.environment)
    with ThreadPoolExecutor(1) as executor:
        command = ["node", "drain", names[0]] if operation == "drain" else ["status", "--wait"]
        future = executor.submit(cluster.run, *command)
        sizes = []
        deadline = time.monotonic() + 8
        while time.monotonic() < deadline:
            sizes.append(get_used_bytes(cluster))
        future.result()
    # Resent records may be collected meanwhile. A node holds about 48 MiB.
    assert 96 * MIB <= min(sizes) and max(sizes) - min(sizes) < 4 * MIB


def test_full_node_fails_no_write_during_a_repair(
    unstarted_cluster: Cluster, disk_faults: DiskFaultInjector
) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--storage-nodes", 3, "--metadata-servers", 2)
    with epochfs.Client(cluster.config_path) as client:
        write_files(client, "old", 150)
        cluster.run("cluster", "add-storage", cluster.directory, "--storage-quota", "32MiB")
        cluster.kill_nodes("storage-0")
        cluster.erase_nodes("storage-0")
        disk_faults.set_fault("storage-0", DiskFault(bytes_per_s=16 * MIB))
        cluster.start_nodes("storage-0", environment=disk_faults.environment)
        write_files(client, "new", 48)


def test_first_statfs_is_answered_without_the_map_service(cluster: Cluster) -> None:
    mount = cluster.mount()
    (mount / "file").write_text("x")
    cluster.kill_nodes(*cluster.list_node_names("map"))
    try:
        subprocess.run(["timeout", "-s", "KILL", "30", "df", mount.path], check=True)
    finally:
        cluster.start_nodes(*cluster.list_node_names("map"))


def test_full_pool_frees_garbage_that_an_earlier_release_did_not_count(
    unstarted_cluster: Cluster, tmp_path: Path
) -> None:
    """stored_truncation_garbage.py describes the files."""
    cluster = unstarted_cluster
    start_from_archive(cluster, "7726553-garbage", tmp_path)
    wait_until(lambda: get_used_bytes(cluster) > 4 * MIB, "the garbage is reported")
    cluster.run("pool", "set-quota", "data", "1MiB")
    wait_until(lambda: get_used_bytes(cluster) < MIB, "the garbage is freed")
    assert all(path.read_text() == path.name for path in cluster.mount().path.iterdir())
