"""Partitions local nodes with nftables. Each node gets a group id that identifies its packets."""

import os
import secrets
import socket
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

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
def drop_packets(
    cluster: Cluster, group_id: int, destination_names: Sequence[str] = ()
) -> Iterator[None]:
    """Drop what `group_id` sends on its connections to `destination_names`, or all that it sends
    to the cluster's host. Without acknowledgements, TCP stalls both ways."""
    addresses = {node.name: node.address.split(":") for node in cluster.list_nodes()}
    (host,) = {host for host, _ in addresses.values()}
    ports = ",".join(addresses[name][1] for name in destination_names)
    packet_filter = f"ip daddr {host} " + (f"tcp dport {{ {ports} }}" if ports else "")
    table_name = f"epochfs_{secrets.token_hex(4)}"
    interfaces = [name for _, name in socket.if_nameindex()]
    routes = subprocess.check_output(["ip", "route"])
    assert not routes, f"expected a private network namespace, found routes on {interfaces}"
    rules = (
        f"add table inet {table_name};"
        f"add chain inet {table_name} output {{ type filter hook output priority 0; }};"
        f"add rule inet {table_name} output {packet_filter} meta skgid {group_id} drop"
    )
    subprocess.run(["nft", rules], check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", f"delete table inet {table_name}"], check=True)
