"""A client that dies or stops together with a metadata server delays only what it held."""

import os
import signal
import time

import pytest

from checker.faults import get_instance_id
from checker.scenario import check_promises, enable_audit_trace
from harness import Cluster, wait_until


def has_lease_ended(cluster: Cluster, instance_id: int) -> bool:
    """`client list` cannot tell: it omits a client whose map relay was the killed server."""
    paths = [cluster.log_directory / f"{name}.log" for name in cluster.list_node_names("metadata")]
    return any(f"instance_id={instance_id} missed its lease" in path.read_text() for path in paths)


def test_changes_end_before_the_dead_clients_eviction(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--metadata-servers", 2)
    dead, survivor = cluster.mount(), cluster.mount()
    instance_id = get_instance_id(cluster, dead)
    (dead / "theirs").write_text("content")
    (survivor / "ours").write_text("content")
    server_name = cluster.get_status()["shards"][0]["server"]
    dead.kill()
    cluster.kill_nodes(server_name)

    (survivor / "new").write_text("content")
    (survivor / "ours").rename(survivor / "renamed")
    (survivor / "renamed").unlink()
    assert not has_lease_ended(cluster, instance_id)
    assert (survivor / "theirs").read_text() == "content"
    wait_until(lambda: has_lease_ended(cluster, instance_id), "the dead client's lease ends")
    assert (survivor / "theirs").read_text() == "content"


@pytest.mark.long_scenario
def test_clients_stop_during_failovers(
    unstarted_cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = unstarted_cluster
    # A child may block in closing a file, and vfork would hold the interpreter lock meanwhile.
    monkeypatch.setattr("subprocess._USE_VFORK", False)
    enable_audit_trace(cluster, monkeypatch)
    cluster.start_all()
    with check_promises(cluster) as scenario:
        # Each mount resumes after its unrecorded grants have ended, but within its lease.
        for mount in scenario.mounts:
            # A command would block meanwhile, when its exec closes the paused mount's files.
            server = cluster.get_node(cluster.get_status()["shards"][0]["server"])
            assert server.pid is not None
            mount.pause()
            os.kill(server.pid, signal.SIGKILL)
            time.sleep(5)
            mount.resume()
            cluster.start_nodes(server.name)
            scenario.recorder.wait_for_progress()
        scenario.evicted_clients.add(0)
        scenario.mounts[0].process.kill()
        cluster.restart_nodes(*cluster.list_node_names("metadata"))
