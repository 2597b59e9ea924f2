"""The alert rules and the dashboard, with a real Prometheus server."""

import json
import re
import subprocess
import urllib.parse
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from harness import Cluster, fetch_url, wait_until

MONITORING_DIRECTORY = Path(__file__).parents[3] / "packaging" / "monitoring"


@pytest.fixture
def prometheus_url(cluster: Cluster, tmp_path: Path) -> Iterator[str]:
    """The API of a Prometheus server that scrapes `cluster` and evaluates the alert rules."""
    targets = [node.metrics_address for node in cluster.list_nodes() if node.role != "etcd"]
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(MONITORING_DIRECTORY / "alerts.yml")],
        "scrape_configs": [{"job_name": "epochfs", "static_configs": [{"targets": targets}]}],
    }
    (tmp_path / "prometheus.yml").write_text(json.dumps(config))
    log_path = cluster.log_directory / "prometheus.log"
    command = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data"]
    command.append("--web.listen-address=127.0.0.1:0")
    with open(log_path, "w") as log, subprocess.Popen(command, cwd=tmp_path, stderr=log) as server:
        try:
            wait_until(lambda: "Server is ready" in log_path.read_text(), "Prometheus is ready")
            address = re.findall(r'"Listening on" address=(\S+)', log_path.read_text())[0]
            yield f"http://{address}/api/v1"
        finally:
            server.kill()


def run_query(prometheus_url: str, expression: str) -> list[Any]:
    response = fetch_url(f"{prometheus_url}/query?query={urllib.parse.quote(expression)}")
    return list(json.loads(response)["data"]["result"])


def test_panels_have_data_and_faults_raise_alerts(cluster: Cluster, prometheus_url: str) -> None:
    def list_alerts() -> set[str]:
        return {row["metric"]["alertname"] for row in run_query(prometheus_url, "ALERTS")}

    dashboard = json.loads((MONITORING_DIRECTORY / "dashboard.json").read_text())
    for panel in dashboard["panels"]:
        for target in panel["targets"]:
            wait_until(lambda: run_query(prometheus_url, target["expr"]), f"{target} has data")
    rules = (MONITORING_DIRECTORY / "alerts.yml").read_text()
    for metric_name in set(re.findall(r"epochfs_\w+", rules)):
        assert run_query(prometheus_url, metric_name), f"no process exports {metric_name}"
    wait_until(lambda: not list_alerts() - {"EpochfsSlowDisk"}, "a healthy cluster has no alert")

    (cluster.mount() / "file").write_bytes(bytes(2 << 20))
    cluster.run("pool", "set-quota", "data", "1MiB")
    cluster.kill_nodes("storage-0")
    expected = {"PoolFull", "PoolNearlyFull", "ProcessDown", "GroupsDegraded"}
    wait_until(lambda: list_alerts() >= {f"Epochfs{name}" for name in expected}, f"{expected}")
    cluster.kill_nodes(*cluster.list_node_names("map"))
    wait_until(lambda: "EpochfsNoMapLeader" in list_alerts(), "the missing leader is reported")
