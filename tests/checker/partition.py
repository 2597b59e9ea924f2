"""Partitions local nodes with nftables. Each node gets a group id that identifies its packets."""

import os
import secrets
import socket
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager

from harness import Cluster, Mount
from harness.program import make_command

FIRST_GROUP_ID = 50000
MOUNT_GROUP_ID = FIRST_GROUP_ID - 1


def restart_with_group_ids(cluster: Cluster) -> dict[str, int]:
    """Return the group id of each node name."""
    names = cluster.list_node_names()
    group_ids = {name: group_id for group_id, name in enumerate(names, FIRST_GROUP_ID)}
    cluster.kill_nodes(*names)
    for name, group_id in group_ids.items():
        command = make_command("cluster", "start", cluster.directory, name)
        subprocess.run(command, group=group_id, check=True, capture_output=True)
    cluster.wait_until_healthy()
    return group_ids


def mount_with_group_id(cluster: Cluster) -> Mount:
    """Start a mount with MOUNT_GROUP_ID. No other thread may start a process meanwhile."""
    previous_group_id = os.getgid()
    os.setgid(MOUNT_GROUP_ID)
    try:
        return cluster.mount()
    finally:
        os.setgid(previous_group_id)


@contextmanager
def drop_matching_packets(*conditions: str) -> Iterator[None]:
    interfaces = [name for _, name in socket.if_nameindex()]
    routes = subprocess.check_output(["ip", "route"])
    assert not routes, f"expected a private network namespace, found routes on {interfaces}"
    table = f"inet epochfs_{secrets.token_hex(4)}"
    commands = [
        f"add table {table}",
        f"add chain {table} output {{ type filter hook output priority 0; }}",
        *(f"add rule {table} output {condition} drop" for condition in conditions),
    ]
    subprocess.run(["nft", ";".join(commands)], check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", f"delete table {table}"], check=True)


def make_sender_condition(cluster: Cluster, group_id: int, destination_names: Sequence[str]) -> str:
    addresses = {node.name: node.address.split(":") for node in cluster.list_nodes()}
    (host,) = {host for host, _ in addresses.values()}
    ports = ",".join(addresses[name][1] for name in destination_names)
    return f"ip daddr {host} meta skgid {group_id}" + (f" tcp dport {{ {ports} }}" if ports else "")


def drop_packets(
    cluster: Cluster, group_id: int, destination_names: Sequence[str] = ()
) -> AbstractContextManager[None]:
    """Drop what `group_id` sends on its connections to `destination_names`, or all that it sends
    to the cluster's host. It still receives data, until TCP stalls without acknowledgements."""
    return drop_matching_packets(make_sender_condition(cluster, group_id, destination_names))


def drop_random_packets(
    cluster: Cluster, group_id: int, loss_percent: int, destination_names: Sequence[str] = ()
) -> AbstractContextManager[None]:
    """Drop `loss_percent` of the packets that drop_packets would drop."""
    condition = make_sender_condition(cluster, group_id, destination_names)
    return drop_matching_packets(f"{condition} numgen random mod 100 lt {loss_percent}")


def isolate_mount(
    cluster: Cluster, mount: Mount, node_names: Sequence[str]
) -> AbstractContextManager[None]:
    """Drop both directions, so that `mount` also receives no revocation from `node_names`."""
    addresses = {node.address for node in cluster.list_nodes() if node.name in node_names}
    conditions = [make_sender_condition(cluster, MOUNT_GROUP_ID, node_names)]
    for line in subprocess.check_output(["ss", "-Htnp"], text=True).splitlines():
        _, _, _, local_address, peer_address, *_ = line.split()
        if f"pid={mount.process.pid}," in line and peer_address in addresses:
            local_port, peer_port = (text.split(":")[1] for text in (local_address, peer_address))
            conditions.append(f"tcp sport {peer_port} tcp dport {local_port}")
    return drop_matching_packets(*conditions)
