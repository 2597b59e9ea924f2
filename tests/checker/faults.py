"""Selects and interrupts the processes of a local cluster."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from harness import EPOCHFS, Cluster, Mount, wait_until
from harness.program import DeferredCommand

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


def prepare_full_restart(cluster: Cluster) -> DeferredCommand:
    """Return a command that kills and starts every node.

    A new child closes the recorder's descriptors, which can wait for the cluster. So the child
    that restarts the cluster must already exist.
    """
    pids = " ".join(str(node.pid) for node in cluster.list_nodes())
    script = f'kill -KILL {pids}; "$0" cluster stop "$@"; "$0" cluster start "$@"'
    names = cluster.list_node_names()
    return DeferredCommand("sh", "-c", script, EPOCHFS, cluster.directory, *names)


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
