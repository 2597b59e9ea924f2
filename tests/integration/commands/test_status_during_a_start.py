"""`status` while a restarted server listens, but has not joined the cluster."""

import socket
from contextlib import ExitStack

import pytest

from checker.faults import has_problem
from cluster_map.test_cluster_identity import MINIMAL_CLUSTER_OPTIONS
from harness import Cluster, wait_until


@pytest.mark.parametrize(
    ("name", "problem"), [("storage-0", "node_down"), ("metadata-0", "metadata_server_down")]
)
def test_server_that_cannot_join_is_down(
    unstarted_cluster: Cluster, name: str, problem: str
) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    cluster.run("status", "--wait")
    map_nodes = cluster.list_nodes("map")
    map_names = [node.name for node in map_nodes]
    host, port = cluster.get_node(name).address.rsplit(":", 1)

    def is_listening() -> bool:
        with socket.socket() as connection:
            return connection.connect_ex((host, int(port))) == 0

    with ExitStack() as stack:
        config = cluster.config_path.read_text()
        for node in map_nodes:
            unused_socket = stack.enter_context(socket.socket())
            unused_socket.bind(("127.0.0.1", 0))  # It does not listen, so it refuses connections.
            address = f"127.0.0.1:{unused_socket.getsockname()[1]}"
            config = config.replace(f'"{node.address}"', f'"{address}"')
        config_path = cluster.directory / "outdated.toml"
        config_path.write_text(config)
        cluster.pause_nodes(*map_names)  # No leader sees the address refuse connections.
        cluster.kill_nodes(name)
        process = cluster.spawn("serve", "--name", name, "--config", config_path)
        wait_until(is_listening, f"{name} listens")
        cluster.resume_nodes(*map_names)
        # Each request probes the address. A probe may time out, which proves nothing.
        assert any(has_problem(cluster, problem) for _ in range(10))
        process.kill()
