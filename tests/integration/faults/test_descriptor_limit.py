"""Servers with fewer descriptors than connections."""

import resource
import socket
from contextlib import ExitStack

from epochfs import Client
from harness import Cluster
from harness.http_client import fetch_url

DESCRIPTOR_LIMIT = 256


def test_connections_beyond_the_descriptor_limit_end_no_server(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--metadata-servers", 1, "--storage-nodes", 3)
    servers = [*cluster.list_nodes("metadata"), *cluster.list_nodes("storage")]
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    content = bytes(range(256)) * (1 << 19)  # Needs new containers.
    with Client(cluster.config_path) as client, ExitStack() as connections:
        client.mkdir("/directory")
        for server in servers:
            assert server.pid is not None
            resource.prlimit(server.pid, resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT,) * 2)
            host, _, port = server.address.partition(":")
            for _ in range(DESCRIPTOR_LIMIT):
                connections.enter_context(socket.create_connection((host, int(port))))
        with client.open("/directory/file", "wb") as file:
            file.write(content)
        with Client(cluster.config_path) as reader, reader.open("/directory/file", "rb") as file:
            assert file.read() == content
        for server in servers:
            assert "epochfs_rpc" in fetch_url(f"http://{server.metrics_address}/metrics")
    assert [cluster.get_node(server.name) for server in servers] == servers
    cluster.wait_until_healthy()
