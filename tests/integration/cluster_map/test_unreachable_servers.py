"""A server whose heartbeats arrive, but whose address does not answer, counts as down."""

import socket
from collections.abc import Iterator
from contextlib import ExitStack

import pytest

from harness import Cluster, wait_until

DIRECTORY_COUNT = 12


@pytest.fixture(params=["silent", "refusing"])
def dead_address(request: pytest.FixtureRequest) -> Iterator[str]:
    """The address of a socket of this test that never answers, or that refuses connections."""
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        if request.param == "silent":
            listener.listen(1024)
        yield "{}:{}".format(*listener.getsockname())


@pytest.mark.parametrize(
    ("name", "code"), [("metadata-1", "metadata_server_down"), ("storage-1", "node_down")]
)
def test_server_with_a_dead_address_is_down_until_it_is_corrected(
    unstarted_cluster: Cluster, dead_address: str, name: str, code: str
) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--metadata-servers", 2, "--storage-nodes", 4)
    mount = cluster.mount()
    for index in range(DIRECTORY_COUNT):
        (mount / str(index)).mkdir()
    config = cluster.config_path.read_text()
    address = cluster.get_node(name).address
    cluster.kill_nodes(name)
    cluster.config_path.write_text(
        config.replace(
            f'address = "{address}"', f'address = "{dead_address}"\nlisten_address = "{address}"'
        )
    )
    cluster.run("cluster", "start", cluster.directory, name, check=False)

    def is_reported() -> bool:
        problems = cluster.get_status()["problems"]
        return any(row["code"] == code and dead_address in row["message"] for row in problems)

    wait_until(is_reported, f"status reports {code} with address={dead_address}")
    assert cluster.run("status", "--wait", "--timeout", 3, check=False).returncode != 0
    for index in range(DIRECTORY_COUNT):
        (mount / f"{index}/file").write_text("content")
    wait_until(is_reported, f"status still reports {code}")

    cluster.kill_nodes(name)
    cluster.config_path.write_text(config)
    cluster.start_nodes(name)
    cluster.run("status", "--wait", "--timeout", 60)


def test_map_server_that_cannot_reach_etcd_is_reported(cluster: Cluster) -> None:
    config = cluster.config_path.read_text()
    wrong_config = config
    host = "127.0.0.1"
    etcd_nodes = cluster.list_nodes("etcd")
    cluster.kill_nodes("map-1")
    with ExitStack() as listeners:
        for node in etcd_nodes:
            listener = listeners.enter_context(socket.create_server((host, 0)))
            wrong_config = wrong_config.replace(node.address, f"{host}:{listener.getsockname()[1]}")
        cluster.config_path.write_text(wrong_config)
        cluster.start_nodes("map-1")
        cluster.config_path.write_text(config)
        wait_until(
            lambda: "map-1 cannot reach etcd" in cluster.run("status", check=False).stdout,
            "status reports map-1",
        )
        assert cluster.run("status", "--wait", "--timeout", 3, check=False).returncode != 0
    cluster.restart_nodes("map-1")
    cluster.run("status", "--wait", "--timeout", 60)
