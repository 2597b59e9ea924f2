"""Servers with fewer descriptors than connections."""

import resource
import socket
import subprocess
import sys
from contextlib import ExitStack

import pytest

from cluster_map.test_cluster_identity import MINIMAL_CLUSTER_OPTIONS
from epochfs import Client
from harness import Cluster, wait_until
from harness.http_client import fetch_url
from harness.program import REPOSITORY_DIRECTORY
from libraries.test_library_connection_limit import WRITERS_PROGRAM
from mounts.test_mount_eviction import start_mapper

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


@pytest.mark.long_scenario
def test_dead_writer_is_evicted_while_its_server_refuses_clients(
    unstarted_cluster: Cluster,
) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    dead_mount, mount = cluster.mount(), cluster.mount()
    (mount / "file").touch()
    pid, log_path = cluster.get_node("metadata-0").pid, cluster.log_directory / "metadata-0.log"
    assert pid is not None
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (256, 256))
    command = [sys.executable, "-c", WRITERS_PROGRAM, str(cluster.config_path)]
    with start_mapper(dead_mount / "file", 0) as run_statement:
        run_statement("os.write(descriptor, b'x')")
        with subprocess.Popen(command, cwd=REPOSITORY_DIRECTORY / "python") as writers:
            try:
                wait_until(lambda: "refusing clients" in log_path.read_text(), "a refusal")
                dead_mount.kill()
                subprocess.run(["cat", mount / "file"], check=True, timeout=25)
            finally:
                writers.kill()
                run_statement("os._exit(0)")
