"""The loss of two hosts or of a rack. test_failure_targets.py limits the stalls of these cases."""

import json
import re

import pytest

from checker.domains import (
    interrupt_hosts,
    select_nodes,
    start_rack_cluster,
    wait_for_verified_files,
)
from checker.faults import has_problem
from checker.scenario import MAIN_JOB_OPTIONS, check_promises, enable_audit_trace
from harness import Cluster, wait_until


@pytest.mark.long_scenario
@pytest.mark.parametrize(
    ("fault", "target"),
    [("kill", "leaders"), ("silence", "leaders"), ("silence", "followers"), ("silence", "rack")],
)
def test_hosts_lost(
    unstarted_cluster: Cluster, monkeypatch: pytest.MonkeyPatch, fault: str, target: str
) -> None:
    cluster = unstarted_cluster
    enable_audit_trace(cluster, monkeypatch)
    start_rack_cluster(cluster)
    with check_promises(cluster) as scenario:
        nodes = select_nodes(cluster, target)
        # The scenario's own main job may be between two runs at the fault.
        job = cluster.spawn("bench", *MAIN_JOB_OPTIONS)
        wait_for_verified_files(job)
        with interrupt_hosts(cluster, fault, nodes):
            output, _ = job.communicate()
            assert job.returncode == 0, output
            print(f"{fault} {target}: max_ms={json.loads(output)['max_ms']:.0f}")
            scenario.recorder.wait_for_progress()
            for code in ("etcd_member", "map_server", "metadata_server", "node"):
                wait_until(lambda: has_problem(cluster, f"{code}_down"), f"{code}_down is reported")
            servers = {shard["server"] for shard in cluster.get_status()["shards"]}
            assert servers.isdisjoint(node.name for node in nodes)


def move_nodes(cluster: Cluster, names: tuple[str, ...], host: str) -> None:
    """Edit the tables of `names` in epochfs.toml, with ports that `host` does not use."""
    host_node = next(node for node in cluster.list_nodes() if node.host == host)
    tables = cluster.config_path.read_text().split("[[node]]")
    for index, table in enumerate(tables):
        if any(f'name = "{name}"' in table for name in names):
            table = re.sub(r"[\d.]+:174", f"{host_node.address.partition(':')[0]}:175", table)
            table = re.sub(r"(?m)^host = .*", f'host = "{host}"', table)
            table = re.sub(r"(?m)^failure_domain = .*", f'failure_domain = "{host[0]}"', table)
            tables[index] = table
    cluster.config_path.write_text("[[node]]".join(tables))


def test_map_service_in_one_rack_is_reported_and_repaired(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    warnings = start_rack_cluster(
        cluster,
        {
            "a1": "etcd_members = 2\nmap_servers = 2\n",
            "a2": "etcd_members = 1\nmap_servers = 1\n",
            "b1": "etcd_members = 1\n",
            "c1": "etcd_members = 1\n",
        },
    )
    messages = [
        problem["message"]
        for problem in cluster.get_status()["problems"]
        if problem["code"] == "single_point_of_failure"
    ]
    assert messages == [
        "failure domain a has 3 of the 5 etcd members, so its loss stops the cluster",
        "failure domain a has 3 of the 3 map servers, so its loss stops the cluster",
    ]
    assert all(message in warnings for message in messages)

    mount = cluster.mount()
    replace_command = ("cluster", "replace-keys", cluster.directory, "--etcd-only")
    assert "etcd-0 is running" in cluster.run(*replace_command, check=False).stderr
    names = cluster.list_node_names("etcd") + cluster.list_node_names("map")
    cluster.run("cluster", "stop", cluster.directory, *names)
    (mount / "file").write_text("content")
    cluster.erase_nodes("etcd-0", "map-0")
    move_nodes(cluster, ("etcd-0", "map-0"), "d1")
    cluster.run(*replace_command)
    cluster.start_nodes(*names)
    cluster.run("status", "--wait")
    cluster.restart_nodes(*cluster.list_node_names("metadata"), *cluster.list_node_names("storage"))
    cluster.wait_until_healthy()

    cluster.kill_nodes(*(node.name for node in cluster.list_nodes() if node.host.startswith("a")))
    assert (cluster.mount() / "file").read_text() == "content"
    for index in range(20):  # New top-level directories are spread over all shards.
        (mount / str(index)).mkdir()
        (mount / str(index) / "file").write_text("content")
