"""`fsck --repair` after a loss of metadata on only some shards."""

import errno
import shutil
from collections.abc import Iterator
from contextlib import contextmanager

import pytest

from epochfs import Client
from cluster_map.test_cluster_identity import MINIMAL_CLUSTER_OPTIONS, erase_etcd
from harness import Cluster, wait_until
from metadata.test_accepted_metadata_loss import lose_disks_and_accept, spread_journals


def test_rollback_of_one_shard_is_repaired(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--metadata-servers", 3, "--storage-nodes", 4)
    spread_journals(cluster)
    cluster.stop_all()
    lose_disks_and_accept(cluster, cluster.list_node_names("storage")[:3])
    cluster.run("fsck", "--repair")
    for path in cluster.mount().path.iterdir():
        shutil.rmtree(path)
    assert cluster.run_json("fsck")["entry_count"] == 0


@contextmanager
def lose_added_shard(cluster: Cluster) -> Iterator[Client]:
    """Add shard 1 for the block, and then replace it with an empty one by a forced restore."""
    backup_path = cluster.directory / "map.backup"
    cluster.run("map", "backup", backup_path)
    cluster.run("shard", "add")
    cluster.run("status", "--wait")
    with Client(cluster.config_path) as client:
        yield client
    erase_etcd(cluster)
    cluster.start_nodes(*cluster.list_node_names("map"))
    cluster.run("map", "restore", backup_path, "--force")
    cluster.start_all()
    cluster.run("status", "--wait")
    assert "shard add --count 1" in cluster.run("fsck", "--repair", check=False).stderr
    cluster.run("shard", "add")


def test_restore_with_fewer_shards_is_repaired(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    names = [str(index) for index in range(16)]
    with lose_added_shard(cluster) as client:
        for name in names:
            client.mkdir(f"/{name}")
            with client.open("/file", "wb") as file:
                file.write(name.encode())
            client.rename("/file", f"/{name}/file")
        lost_names = [name for name in names if cluster.run_json("info", f"/{name}")["shard"] == 1]
        inodes = {name: client.stat(f"/{name}/file").inode for name in lost_names}
    assert len(lost_names) >= 2

    mount = cluster.mount()
    with pytest.raises(OSError) as error:
        (mount / lost_names[0]).stat()
    assert error.value.errno == errno.EIO
    with Client(cluster.config_path) as client:
        client.rmdir(f"/{lost_names[0]}")
    cluster.run("fsck", "--repair")
    expected_names = {*names, "lost+found"} - set(lost_names)
    assert {path.name for path in mount.path.iterdir()} == expected_names
    for name, inode in inodes.items():
        (mount / name).mkdir()
        (mount / f"lost+found/{inode}-file").rename(mount / name / "file")
    assert [(mount / name / "file").read_text() for name in names] == names
    cluster.run("fsck")


def test_split_directories_are_repaired_after_the_loss_of_a_shard(
    unstarted_cluster: Cluster,
) -> None:
    """One directory loses a partition, and the other its inode."""
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    cluster.stop_all()
    config = cluster.config_path.read_text()
    cluster.config_path.write_text(f"directory_split_entries = 100\n{config}")
    cluster.start_all()
    paths_by_shard: dict[int, str] = {}
    surviving_inodes = set()
    with lose_added_shard(cluster) as client:
        for index in range(16):
            client.mkdir(f"/{index}")
            paths_by_shard[cluster.run_json("info", f"/{index}")["shard"]] = f"/{index}"
        for path in paths_by_shard.values():
            for index in range(150):
                client.mkdir(f"{path}/old-{index}")

            def is_split() -> bool:
                client.symlink("target", f"{path}/temporary")  # Only a directory in use splits.
                client.unlink(f"{path}/temporary")
                return bool(cluster.run_json("info", path)["split_count"])

            wait_until(is_split, f"{path} is split")
            for index in range(20):
                client.symlink("target", f"{path}/{index}")
            inodes = {attributes.inode for attributes in client.scandir(path).values()}
            surviving_inodes |= {inode for inode in inodes if inode >> 43 == 0}

    problems = cluster.run("fsck", check=False).stdout
    assert "is missing" in problems and "is unreachable" in problems
    root = cluster.mount().path
    directory = root / paths_by_shard[0][1:]
    with pytest.raises(OSError) as error:
        list(directory.iterdir())
    assert error.value.errno == errno.EIO
    cluster.run("fsck", "--repair")
    assert surviving_inodes <= {path.lstat().st_ino for path in root.rglob("*")}
    for index in range(20):
        (directory / f"new-{index}").mkdir()
    cluster.run("fsck")
    shutil.rmtree(directory)
    cluster.run("fsck")
