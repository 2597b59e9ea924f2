"""A long scenario in which storage nodes fail while their replica groups move."""

import time

import pytest

from checker.faults import has_problem
from checker.scenario import check_promises, enable_audit_trace
from harness import Cluster, wait_until

pytestmark = pytest.mark.long_scenario

FAILED_NAMES = ("storage-1", "storage-2")


def test_two_failures_during_a_drain_need_no_operator(
    unstarted_cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = unstarted_cluster

    def are_failed_nodes_down() -> bool:
        nodes = cluster.get_status()["nodes"]
        return not any(node["up"] for node in nodes if node["name"] in FAILED_NAMES)

    # A child may block in closing a file, and vfork would hold the interpreter lock meanwhile.
    monkeypatch.setattr("subprocess._USE_VFORK", False)
    enable_audit_trace(cluster, monkeypatch)
    cluster.start_all("--storage-nodes", 7)
    with check_promises(cluster) as scenario:
        # The drain starts within the 6 s that the detection of the paused nodes takes.
        cluster.pause_nodes(*FAILED_NAMES)
        drain = cluster.spawn("node", "drain", "storage-0")
        time.sleep(1)
        cluster.kill_nodes(*FAILED_NAMES)
        wait_until(are_failed_nodes_down, "the map shows both failures")
        wait_until(
            lambda: not has_problem(cluster, "groups_unavailable"),
            "every group has a trusted member",
            timeout_s=15,
        )
        # The successor recovers the journals from those members.
        cluster.restart_nodes(*cluster.list_node_names("metadata"))
        scenario.recorder.wait_for_progress()
        cluster.erase_nodes(*FAILED_NAMES)
        cluster.start_nodes(*FAILED_NAMES)
        drain.communicate(timeout=120)
        assert drain.returncode == 0
