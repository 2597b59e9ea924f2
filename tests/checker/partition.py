"""Partitions local nodes with nftables. Each node gets a group id that identifies its packets."""

import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

from harness import Cluster
from harness.program import make_command

FIRST_GROUP_ID = 50000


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


@contextmanager
def drop_packets(group_id: int, table_name: str, host: str) -> Iterator[None]:
    """Drop what `group_id` sends to `host`. Without acknowledgements, TCP stalls both ways."""
    interfaces = [name for _, name in socket.if_nameindex()]
    routes = subprocess.check_output(["ip", "route"])
    assert not routes, f"expected a private network namespace, found routes on {interfaces}"
    rules = (
        f"add table inet {table_name};"
        f"add chain inet {table_name} output {{ type filter hook output priority 0; }};"
        f"add rule inet {table_name} output ip daddr {host} meta skgid {group_id} drop"
    )
    subprocess.run(["nft", rules], check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", f"delete table inet {table_name}"], check=True)
