"""Which copies of a record the cluster keeps and reads, after damage or an operator's change."""

import os
import re
from pathlib import Path

from epochfs import Client
from commands.test_operations import wait_for_problem
from harness import Cluster, fetch_url, wait_until


def write_records(cluster: Cluster, records: list[bytes]) -> None:
    with Client(cluster.config_path) as client:
        with client.open_raw("/file", os.O_CREAT | os.O_WRONLY) as file:
            for record in records:
                file.append(record)


def read_file(cluster: Cluster) -> bytes:
    with Client(cluster.config_path) as client, client.open("/file", "rb") as file:
        return bytes(file.read())


def count_replacements(cluster: Cluster) -> int:
    leader = cluster.get_node(cluster.get_status()["map_leader"])
    text = fetch_url(f"http://{leader.metrics_address}/metrics")
    return sum(map(int, re.findall(r"\nepochfs_map_member_replacements_total (\d+)", text)))


def list_up_nodes(cluster: Cluster) -> list[str]:
    return [row["name"] for row in cluster.get_status()["nodes"] if row["up"]]


def damage_record(data_directory: Path, record: bytes) -> int:
    """Return the number of copies that were damaged."""
    copy_count = 0
    for path in (data_directory / "containers").iterdir():
        with open(path, "r+b") as container:
            for match in re.finditer(re.escape(record[:64]), container.read()):
                os.pwrite(container.fileno(), bytes(64), match.start())
                copy_count += 1
    return copy_count


def test_read_combines_replicas_with_different_damaged_records(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--storage-nodes", 3)
    records = [os.urandom(40_000) for _ in range(6)]
    write_records(cluster, records)
    cluster.stop_all()
    for node, record in zip(cluster.list_nodes("storage"), records):
        assert damage_record(node.data_directory, record) > 0
    cluster.start_all()
    assert read_file(cluster) == b"".join(records)


def test_accept_loss_waits_for_a_replaced_member_with_the_only_copy(
    unstarted_cluster: Cluster,
) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--storage-nodes", 3)
    content = os.urandom(100_000)
    write_records(cluster, [content])
    group_count = sum(int(pool["group_count"]) for pool in cluster.get_status()["pools"])
    # storage-2 returns empty and cannot catch up, so the groups stay degraded after a replacement.
    cluster.kill_nodes("storage-1", "storage-2")
    wait_until(lambda: list_up_nodes(cluster) == ["storage-0"], "two nodes are down")
    cluster.erase_nodes("storage-2")
    cluster.pause_nodes("storage-0")
    cluster.start_nodes("storage-2")
    wait_until(lambda: "storage-2" in list_up_nodes(cluster), "storage-2 is up")
    cluster.kill_nodes("storage-2")
    cluster.resume_nodes("storage-0")
    wait_until(lambda: list_up_nodes(cluster) == ["storage-0"], "only storage-0 is up")
    cluster.spawn("cluster", "add-storage", cluster.directory)
    wait_until(lambda: "storage-3" in list_up_nodes(cluster), "storage-3 has joined")
    cluster.spawn("node", "drain", "storage-1")
    wait_until(lambda: count_replacements(cluster) >= group_count, "storage-1 is replaced")
    cluster.kill_nodes("storage-0", "storage-3")
    cluster.erase_nodes("storage-0", "storage-2", "storage-3")
    cluster.start_nodes("storage-0", "storage-2", "storage-3")

    def is_former_member_awaited() -> bool:
        advice = str(wait_for_problem(cluster, "groups_unavailable")["resolution"])
        up_count = len(list_up_nodes(cluster))
        return up_count == 3 and advice.startswith("start storage-1;")

    wait_until(is_former_member_awaited, "status asks for the replaced member", timeout_s=60)
    result = cluster.run("node", "accept-loss", "storage-0", check=False)
    assert result.returncode == 1 and "storage-1 is down" in result.stderr
    cluster.start_nodes("storage-1")
    assert read_file(cluster) == content


def test_replicas_leave_a_failure_domain_that_an_edit_merged(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--storage-nodes", 3)
    content = os.urandom(100_000)
    write_records(cluster, [content])
    rack = ["storage-0", "storage-1"]
    config = cluster.config_path.read_text()
    for name in rack:
        config = config.replace(f'name = "{name}"', f'name = "{name}"\nfailure_domain = "rack"')
    cluster.config_path.write_text(config)
    cluster.restart_nodes(*rack)

    def is_reported() -> bool:
        problems = cluster.get_status()["problems"]
        return any("one failure domain: rack" in problem["message"] for problem in problems)

    wait_until(is_reported, "status names the failure domain", timeout_s=60)
    cluster.run("cluster", "add-storage", cluster.directory)
    cluster.run("status", "--wait")
    cluster.kill_nodes(*rack, "storage-2")
    cluster.erase_nodes(*rack, "storage-2")
    cluster.start_nodes(*rack, "storage-2")
    assert read_file(cluster) == content


def test_restart_of_an_ssd_node_creates_no_metadata_group_on_hard_disks(
    unstarted_cluster: Cluster,
) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--storage-nodes", 5)
    cluster.stop_all()
    config = cluster.config_path.read_text()
    cluster.config_path.write_text(config.replace('"storage"', '"storage"\ndevice_class = "ssd"'))
    cluster.start_all()
    cluster.run("status", "--wait")

    def count_metadata_groups() -> int:
        pools = cluster.get_status()["pools"]
        return next(int(pool["group_count"]) for pool in pools if pool["name"] == "metadata")

    group_count = count_metadata_groups()
    host = cluster.get_node("storage-0").address.partition(":")[0]
    with open(cluster.config_path, "a") as config_file:
        config_file.write(
            '\n[[node]]\nname = "hdd"\nrole = "storage"\ndevice_class = "hdd"\nquota = "4GiB"\n'
            f'data_directory = "nodes/hdd"\naddress = "{host}:21000"\n'
        )
    cluster.start_all()
    cluster.kill_nodes("storage-0")
    wait_until(lambda: "storage-0" not in list_up_nodes(cluster), "storage-0 is down")
    cluster.start_nodes("storage-0")
    cluster.run("status", "--wait")
    assert count_metadata_groups() == group_count
