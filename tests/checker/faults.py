"""Selects and interrupts the processes of a local cluster."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from harness import Cluster, Mount, wait_until

OUTAGE_DURATION_S = 15  # Exceeds the lease, and the failover timeout of every role.


def get_active_node(cluster: Cluster, role: str) -> str:
    status = cluster.get_status()
    names = {"map": status["map_leader"], "metadata": status["shards"][0]["server"]}
    return str(names.get(role, f"{role}-0"))


def get_instance_id(cluster: Cluster, mount: Mount) -> int:
    def find_instance_id() -> int | None:
        return max(cluster.list_instance_ids(mount.path), default=None)

    return wait_until(find_instance_id, f"`client list` shows {mount.path}")


def has_problem(cluster: Cluster, code: str) -> bool:
    return any(problem["code"] == code for problem in cluster.get_status()["problems"])


@contextmanager
def interrupt_nodes(cluster: Cluster, fault: str, names: Sequence[str]) -> Iterator[None]:
    """Apply `fault`, which is "pause", "kill" or "erase", for the duration of the body."""
    if fault == "pause":
        cluster.pause_nodes(*names)
        yield
        cluster.resume_nodes(*names)
        return
    cluster.kill_nodes(*names)
    if fault == "erase":
        cluster.erase_nodes(*names)
    yield
    cluster.start_nodes(*names)
