"""Open limits of erasure coding. Each test asserts the correct behavior."""

import shutil
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from metadata.test_accepted_metadata_loss import accept_losses
from storage.test_erasure_coding import MIB, assert_contents, wait_until_coded, write_file

pytestmark = pytest.mark.long_scenario

FILE_SIZE = 4 * MIB


@pytest.fixture
def cluster(unstarted_cluster: Cluster) -> Cluster:
    unstarted_cluster.start_all("--metadata-servers", 1, "--storage-nodes", 6)
    return unstarted_cluster


def code_file(cluster: Cluster) -> list[str]:
    """Return the nodes that have the fragments of /file."""
    cluster.run("pool", "set-coding", "data", "--delay", 0)
    wait_until_coded(cluster, FILE_SIZE)
    return list(cluster.run_json("info", "/file")["extents"][0]["nodes"])


# Not strict: the restored disks can also roll the shard back.
@pytest.mark.xfail(reason="the shard has released them", raises=TimeoutError, strict=False)
def test_restored_replicas_replace_a_lost_stripe(cluster: Cluster, tmp_path: Path) -> None:
    contents = {"/file": write_file(cluster, "/file", FILE_SIZE)}
    names = cluster.run_json("info", "/file")["extents"][0]["nodes"]
    directories = {name: cluster.get_node(name).data_directory for name in names}
    cluster.kill_nodes(*directories)
    for name, directory in directories.items():
        shutil.copytree(directory, tmp_path / name)
    cluster.start_nodes(*directories)
    holder_names = code_file(cluster)
    # Three of the five fragments are lost.
    erased_names = {*names, *sorted(holder_names, key=lambda name: name not in names)[:3]}
    cluster.kill_nodes(*erased_names)
    cluster.erase_nodes(*erased_names)
    for name, directory in directories.items():
        shutil.copytree(tmp_path / name, directory)
    cluster.start_nodes(*erased_names)
    accept_losses(cluster, list(erased_names))
    wait_until(lambda: not cluster.run("fsck", check=False).returncode, "it is coded again", 20)
    assert_contents(cluster, contents)


@pytest.mark.xfail(reason="no domain is left for the fragment", raises=TimeoutError)
def test_stripe_as_wide_as_the_cluster_is_repaired(cluster: Cluster) -> None:
    write_file(cluster, "/file", FILE_SIZE)
    holder_names = code_file(cluster)
    (spare_name,) = set(cluster.list_node_names("storage")) - set(holder_names)
    cluster.run("node", "drain", spare_name)
    cluster.kill_nodes(holder_names[0])
    wait_until(
        lambda: cluster.run("node", "lost", holder_names[0], check=False).returncode == 0,
        "the node is declared lost",
    )
    wait_until(
        lambda: holder_names[0] not in cluster.run_json("info", "/file")["extents"][0]["nodes"],
        "the file is repaired",
        timeout_s=30,
    )
