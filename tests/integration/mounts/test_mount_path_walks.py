"""The mechanisms that make a path walk cheap. Each needs root."""

import os
import re
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import Cluster, fetch_url
from harness.waiting import wait_until

CAP_SYS_NICE = 23

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="reading a kernel stack requires root")


def make_metric_reader(address: str) -> Callable[[str], float]:
    def read_metric(name: str) -> float:
        metrics = fetch_url(f"http://{address}/metrics")
        return sum(map(float, re.findall(rf"^epochfs_mount_{name} (.*)", metrics, re.M)))

    return read_metric


@pytest.fixture
def metrics_address(cluster: Cluster) -> str:
    return cluster.get_node("map-0").address.partition(":")[0] + ":19999"


def test_stat_below_a_changing_directory_needs_no_handler(
    cluster: Cluster, metrics_address: str
) -> None:
    """The components of this path do not tell whether a getattr is for the result."""
    reader, writer = cluster.mount("--metrics-address", metrics_address), cluster.mount()
    read_metric = make_metric_reader(metrics_address)
    (writer / "directory").mkdir()
    (writer / "directory/file").touch()

    def run_round() -> bool:
        (writer / "directory" / os.urandom(8).hex()).mkdir()
        start_count = read_metric('request_seconds_count{operation="getattr"}')
        for _ in range(100):
            os.stat(f"{reader.path}/directory/./file")
        end_count = read_metric('request_seconds_count{operation="getattr"}')
        expected_link_count = (writer / "directory").stat().st_nlink
        assert os.stat(f"{reader.path}/directory/.").st_nlink == expected_link_count
        assert end_count > 0
        return end_count - start_count < 50

    wait_until(run_round, "the table answers the permission checks of 100 stat calls")


def test_colocated_event_loop_keeps_its_policy_and_affinity(
    cluster: Cluster, metrics_address: str
) -> None:
    if os.sched_getscheduler(0) != os.SCHED_OTHER:
        pytest.skip("the mount would inherit another scheduling policy")
    capabilities = re.findall(r"CapEff:\t(.*)", Path("/proc/self/status").read_text())[0]
    if not int(capabilities, 16) >> CAP_SYS_NICE & 1:
        pytest.skip("colocation requires CAP_SYS_NICE")
    mount = cluster.mount("--metrics-address", metrics_address)
    read_metric = make_metric_reader(metrics_address)
    (mount / "directory").mkdir()
    cores = os.sched_getaffinity(0)
    if len(cores) == 1:
        pytest.skip("the event loop cannot move")

    def run_round() -> bool:
        try:
            for core in cores:
                os.sched_setaffinity(0, {core})
                for _ in range(10):
                    (mount / "directory").stat()
        finally:
            os.sched_setaffinity(0, cores)
        # Without an idle core, the move can take too long.
        return read_metric("coloc(?:ated_replies|ation_suspensions)_total") > 0

    def has_default_scheduling() -> bool:
        return all(
            os.sched_getscheduler(int(task.name)) == os.SCHED_OTHER
            and os.sched_getaffinity(int(task.name)) == cores
            for task in Path(f"/proc/{mount.process.pid}/task").iterdir()
        )

    wait_until(run_round, "the event loop has moved to the core of its caller")
    wait_until(has_default_scheduling, "each thread has its initial policy and affinity")
