"""A local cluster of five racks whose hosts run several roles each, and the loss of such hosts."""

import itertools
import json
import os
import random
import signal
import subprocess
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path

from checker.faults import interrupt_nodes
from checker.partition import drop_matching_packets
from harness import Cluster, Node, create_etcd_tls_context, fetch_url, wait_until

RACKS = "abcde"
# "leaders": the host of the map leader and of etcd's leader, and that of a second map server.
# "followers": the hosts of the two map servers that do not lead.
# "rack": both hosts in the rack of the two leaders.
TARGETS = ("leaders", "followers", "rack")
HOST_FAULTS = ("kill", "silence")


def start_rack_cluster(cluster: Cluster, host_settings: Mapping[str, str] = {}) -> str:
    """Each rack has two hosts with a storage node, such as a1 and a2. The first also has a metadata
    server. `host_settings` has further inventory lines. Return the stderr of `cluster init`."""
    subnet = "127.{}.{}".format(*random.SystemRandom().sample(range(1, 255), 2))
    hosts = [(rack, index) for rack in RACKS for index in (1, 2)]
    inventory_path = cluster.directory / "hosts.toml"
    inventory_path.write_text(
        "base_port = 17400\n"
        + "".join(
            f'[[host]]\nname = "{rack}{index}"\naddress = "{subnet}.{number}"\n'
            f'failure_domain = "{rack}"\nstorage_nodes = 1\nmetadata_servers = {int(index == 1)}\n'
            + host_settings.get(f"{rack}{index}", "")
            for number, (rack, index) in enumerate(hosts, start=1)
        )
    )
    result = cluster.run("cluster", "init", cluster.directory, "--inventory", inventory_path)
    cluster.start_nodes(*cluster.list_node_names())
    cluster.run("cluster", "wait", cluster.directory)
    cluster.run("status", "--wait")
    return result.stderr


def move_etcd_leader(cluster: Cluster, host: str) -> None:
    context = create_etcd_tls_context(cluster.key_directory)
    urls = {
        node.host: f"https://{node.address}/v3/maintenance" for node in cluster.list_nodes("etcd")
    }

    def transfer_leadership() -> bool:
        statuses = {
            url: json.loads(fetch_url(f"{url}/status", b"{}", context)) for url in urls.values()
        }
        target_id = statuses[urls[host]]["header"]["member_id"]
        for url, status in statuses.items():
            if status.get("leader") == status["header"]["member_id"] != target_id:
                request = json.dumps({"targetID": target_id}).encode()
                fetch_url(f"{url}/transfer-leadership", request, context)
        return all(status.get("leader") == target_id for status in statuses.values())

    wait_until(transfer_leadership, f"the etcd member on {host} leads")


def select_nodes(cluster: Cluster, target: str) -> list[Node]:
    """Move etcd's leader to the map leader's host, and return the nodes of `target`'s hosts."""
    leader_host = cluster.get_node(cluster.get_status()["map_leader"]).host
    move_etcd_leader(cluster, leader_host)
    follower_hosts = [node.host for node in cluster.list_nodes("map") if node.host != leader_host]
    hosts = {
        "leaders": [leader_host, follower_hosts[0]],
        "followers": follower_hosts,
        "rack": [f"{leader_host[0]}{index}" for index in (1, 2)],
    }
    return [node for node in cluster.list_nodes() if node.host in hosts[target]]


def wait_for_verified_files(job: subprocess.Popen[str]) -> None:
    """Wait until `epochfs bench` has ended its setup, in which it measures no stall."""
    log_path = Path(f"/proc/{job.pid}/fd/2")
    wait_until(lambda: "verified files" in log_path.read_text(), "the main job has started")


def make_shard_directories(cluster: Cluster, mount_path: Path) -> list[Path]:
    """Return one new directory on each shard. The main job may use only some of the shards."""
    directories: dict[int, Path] = {}
    for index in itertools.count():
        path = mount_path / f"probe-{index}"
        path.mkdir()
        directories[cluster.run_json("info", f"/{path.name}")["shard"]] = path
        if len(directories) == len(RACKS):
            break
    return list(directories.values())


@contextmanager
def interrupt_hosts(cluster: Cluster, fault: str, nodes: list[Node]) -> Iterator[None]:
    """Apply one of HOST_FAULTS. A silent host does not even accept connections."""
    names = [node.name for node in nodes]
    if fault == "kill":
        with interrupt_nodes(cluster, "kill", names):
            yield
        return
    addresses = {node.address.partition(":")[0] for node in nodes}
    with drop_matching_packets(*(f"ip daddr {address}" for address in addresses)):
        # `pause_nodes` starts a process, which waits for the cluster to close inherited files.
        for node in nodes:
            assert node.pid is not None, f"{node.name} is not running"
            os.kill(node.pid, signal.SIGSTOP)
        yield
    cluster.resume_nodes(*names)
