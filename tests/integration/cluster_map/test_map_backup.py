"""A `map backup` that succeeds has delivered a usable file, and has destroyed no better one."""

import os
import subprocess
from pathlib import Path

from cluster_map.test_cluster_identity import MINIMAL_CLUSTER_OPTIONS, erase_etcd
from harness import Cluster
from harness.program import make_command


def test_backup_after_a_loss_of_etcd_keeps_the_last_one(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    path = cluster.directory / "map.backup"
    for _ in range(2):
        cluster.run("map", "backup", path)
    content = path.read_bytes()
    erase_etcd(cluster)
    cluster.start_nodes(*cluster.list_node_names("map"))
    for target_path in (path, cluster.directory / "new.backup"):
        assert "nothing to back up" in cluster.run("map", "backup", target_path, check=False).stderr

    # Servers that start without their disks form a new history, which has groups.
    cluster.erase_nodes(*cluster.list_node_names("storage"), *cluster.list_node_names("metadata"))
    cluster.start_all()
    assert "commits that etcd lacks" in cluster.run("map", "backup", path, check=False).stderr
    assert path.read_bytes() == content


def test_backup_reaches_the_target_of_a_link_or_pipe(
    shared_cluster: Cluster, tmp_path: Path
) -> None:
    link_path, fifo_path, output_path = (tmp_path / name for name in ("link", "fifo", "stdout"))
    link_path.symlink_to("target")
    for _ in range(2):  # The link is dangling at first.
        shared_cluster.run("map", "backup", link_path)
    os.mkfifo(fifo_path)
    with open(os.open(fifo_path, os.O_RDONLY | os.O_NONBLOCK), "rb") as reader:
        shared_cluster.run("map", "backup", fifo_path)
        contents = [(tmp_path / "target").read_bytes(), reader.read()]
    output_path.symlink_to("/proc/self/fd/1")
    command = make_command("map", "backup", output_path, "--config", shared_cluster.config_path)
    contents.append(subprocess.run(command, check=True, capture_output=True).stdout)
    assert all(b"storage-0" in content for content in contents)
    assert link_path.is_symlink() and fifo_path.is_fifo() and output_path.is_symlink()
