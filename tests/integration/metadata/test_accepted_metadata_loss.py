"""After `node accept-loss`, each shard serves again, from what its metadata server and the
remaining storage nodes have."""

import pytest

from checker.faults import has_problem
from epochfs import Client
from harness import Cluster, wait_until

STORAGE_NODE_COUNT = 4
ROUND_COUNT = 8


def spread_journals(cluster: Cluster) -> list[str]:
    """Create directories, while restarts move the journals between groups. Return their names."""
    mount = cluster.mount()
    names = [str(index) for index in range(ROUND_COUNT)]
    for index, name in enumerate(names):
        for child_index in range(8):
            (mount / name / str(child_index)).mkdir(parents=True)
        cluster.restart_nodes(f"storage-{index % STORAGE_NODE_COUNT}")
        cluster.run("status", "--wait")
    mount.unmount()
    return names


def lose_disks_and_accept(cluster: Cluster, names: list[str]) -> None:
    cluster.erase_nodes(*names)
    cluster.start_nodes(*(node.name for node in cluster.list_nodes() if node.pid is None))
    accept_losses(cluster, names)


def accept_losses(cluster: Cluster, names: list[str]) -> None:
    def accept_and_check() -> bool:
        for name in names:
            cluster.run("node", "accept-loss", name, check=False)
        return cluster.run("status", "--wait", "--timeout", 5, check=False).returncode == 0

    wait_until(accept_and_check, "every shard serves")


@pytest.fixture
def cluster(unstarted_cluster: Cluster) -> Cluster:
    unstarted_cluster.start_all("--metadata-servers", 2, "--storage-nodes", STORAGE_NODE_COUNT)
    return unstarted_cluster


@pytest.mark.parametrize("lost_node_count", [3, STORAGE_NODE_COUNT])
def test_running_metadata_servers_lose_nothing(cluster: Cluster, lost_node_count: int) -> None:
    names = spread_journals(cluster)
    node_names = cluster.list_node_names("storage")[:lost_node_count]
    cluster.kill_nodes(*node_names)
    lose_disks_and_accept(cluster, node_names)

    # The storage nodes must have everything again.
    server_names = cluster.list_node_names("metadata")
    cluster.kill_nodes(*server_names)
    cluster.erase_nodes(*server_names)
    cluster.start_nodes(*server_names)
    cluster.run("status", "--wait", "--timeout", 60)
    mount = cluster.mount()
    assert sorted(path.name for path in mount.path.iterdir()) == names
    assert len(list(mount.path.glob("*/*"))) == 8 * ROUND_COUNT


def test_shards_on_a_server_without_replicas_move_to_their_standby(cluster: Cluster) -> None:
    def wait_for_roles(role: str, name: str) -> None:
        wait_until(
            lambda: all(shard[role] == name for shard in cluster.get_status()["shards"]),
            f"{name} is the {role} of every shard",
        )

    names = spread_journals(cluster)
    empty_server, intact_server = cluster.list_node_names("metadata")
    cluster.kill_nodes(empty_server)
    wait_for_roles("server", intact_server)
    mount = cluster.mount()
    assert len(list(mount.path.glob("*/*"))) == 8 * ROUND_COUNT
    mount.unmount()

    node_names = cluster.list_node_names("storage")
    cluster.kill_nodes(*node_names)
    cluster.erase_nodes(empty_server)
    cluster.start_nodes(empty_server)
    cluster.pause_nodes(intact_server)
    wait_for_roles("server", empty_server)
    cluster.resume_nodes(intact_server)
    wait_for_roles("standby", intact_server)
    lose_disks_and_accept(cluster, node_names)

    mount = cluster.mount()
    assert sorted(path.name for path in mount.path.iterdir()) == names
    assert len(list(mount.path.glob("*/*"))) == 8 * ROUND_COUNT


def test_shard_returns_to_a_paused_server_that_has_lost_its_role(
    unstarted_cluster: Cluster,
) -> None:
    cluster = unstarted_cluster

    def get_role_names() -> set[str]:
        shard = cluster.get_status()["shards"][0]
        return {shard["server"], shard["standby"]}

    cluster.start_all("--metadata-servers", 4, "--storage-nodes", STORAGE_NODE_COUNT)
    names = spread_journals(cluster)
    paused_names = get_role_names()
    other_names = set(cluster.list_node_names("metadata")) - paused_names
    node_names = cluster.list_node_names("storage")
    cluster.kill_nodes(*node_names)
    cluster.pause_nodes(*paused_names)
    wait_until(lambda: get_role_names() == other_names, "other servers have the roles of shard 0")
    cluster.resume_nodes(*paused_names)
    wait_until(
        lambda: "metadata_server_down" not in cluster.run("status", "--json").stdout,
        "every metadata server is up",
    )
    lose_disks_and_accept(cluster, node_names)

    mount = cluster.mount()
    assert sorted(path.name for path in mount.path.iterdir()) == names
    assert len(list(mount.path.glob("*/*"))) == 8 * ROUND_COUNT


def test_loss_is_not_accepted_while_a_metadata_server_is_down(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster

    def is_loss_refused() -> bool:
        result = cluster.run("node", "accept-loss", "storage-0", check=False)
        assert result.returncode != 0
        return "node remove metadata-1" in result.stderr

    cluster.start_all("--metadata-servers", 2, "--storage-nodes", 3)
    assert "may be lost" not in cluster.run("fsck").stdout
    node_names = cluster.list_node_names("storage")
    cluster.kill_nodes("metadata-1", *node_names)
    wait_until(lambda: has_problem(cluster, "metadata_server_down"), "the server is down")
    cluster.erase_nodes(*node_names)
    cluster.start_nodes(*node_names)
    wait_until(is_loss_refused, "the command names the server")
    wait_until(
        lambda: cluster.run("node", "remove", "metadata-1", check=False).returncode == 0,
        "the server's shard has failed over, and the server is removed",
    )
    cluster.run("node", "accept-loss", "storage-0")
    cluster.start_nodes("metadata-1")
    cluster.run("status", "--wait")
    assert "may be lost" in cluster.run("fsck", check=False).stdout


def test_shard_waits_for_a_server_that_fails_as_the_loss_is_accepted(
    unstarted_cluster: Cluster,
) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--metadata-servers", 2, "--storage-nodes", 3)
    cluster.kill_nodes("metadata-0")
    with Client(cluster.config_path) as client:
        client.mkdir("/directory")
    node_names = cluster.list_node_names("storage")
    cluster.kill_nodes(*node_names)
    cluster.erase_nodes("metadata-0", *node_names)
    cluster.start_nodes("metadata-0", *node_names)

    def pause_and_accept_loss() -> bool:
        cluster.resume_nodes("metadata-1")
        problems = str(cluster.get_status()["problems"])
        if "accept-loss" not in problems or "_down" in problems:
            return False
        cluster.pause_nodes("metadata-1")
        return cluster.run("node", "accept-loss", "storage-0", check=False).returncode == 0

    wait_until(pause_and_accept_loss, "the loss is accepted before the pause is detected")
    wait_until(lambda: has_problem(cluster, "metadata_server_down"), "the server is down")
    cluster.run("status", "--wait", "--timeout", 8, check=False)  # Exceeds the query's timeout.
    cluster.resume_nodes("metadata-1")
    accept_losses(cluster, node_names)
    with Client(cluster.config_path) as client:
        assert list(client.scandir("/")) == ["directory"]


def test_shard_added_after_a_loss_does_not_wait_for_a_server(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--metadata-servers", 2, "--storage-nodes", 3)
    node_names = cluster.list_node_names("storage")
    cluster.kill_nodes(*node_names)
    lose_disks_and_accept(cluster, node_names)
    cluster.kill_nodes("metadata-1")
    wait_until(lambda: has_problem(cluster, "metadata_server_down"), "the server is down")
    cluster.run("shard", "add", "--count", 1)
    wait_until(lambda: not has_problem(cluster, "shard_recovering"), "every shard serves")


def test_restarted_shards_continue_before_the_gap(cluster: Cluster) -> None:
    spread_journals(cluster)
    cluster.stop_all()
    lose_disks_and_accept(cluster, cluster.list_node_names("storage")[:3])

    mount = cluster.mount()
    for index in range(8):
        (mount / f"new-{index}").mkdir()
        (mount / f"new-{index}/file").write_text("content")
    mount.unmount()
    cluster.stop_all()
    cluster.start_all()
    assert [path.read_text() for path in cluster.mount().path.glob("new-*/file")] == 8 * ["content"]
