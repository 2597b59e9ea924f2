"""`fsck --repair` after a loss of metadata on only some shards."""

import errno
import shutil

import pytest

from epochfs import Client
from harness import Cluster
from test_accepted_metadata_loss import lose_disks_and_accept, spread_journals
from test_cluster_identity import MINIMAL_CLUSTER_OPTIONS, erase_etcd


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


def test_restore_with_fewer_shards_is_repaired(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    backup_path = cluster.directory / "map.backup"
    cluster.run("map", "backup", backup_path)
    cluster.run("shard", "add")
    cluster.run("status", "--wait")
    names = [str(index) for index in range(16)]
    with Client(cluster.config_path) as client:
        for name in names:
            client.mkdir(f"/{name}")
            with client.open("/file", "wb") as file:
                file.write(name.encode())
            client.rename("/file", f"/{name}/file")
        lost_names = [name for name in names if cluster.run_json("info", f"/{name}")["shard"] == 1]
        inodes = {name: client.stat(f"/{name}/file").inode for name in lost_names}
    assert len(lost_names) >= 2
    erase_etcd(cluster)
    cluster.start_nodes(*cluster.list_node_names("map"))
    cluster.run("map", "restore", backup_path, "--force")
    cluster.start_all()
    cluster.run("status", "--wait")
    assert "shard add --count 1" in cluster.run("fsck", "--repair", check=False).stderr
    cluster.run("shard", "add")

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
