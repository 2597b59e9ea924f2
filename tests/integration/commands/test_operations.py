"""What an operator sees and does: problems in `status`, `top`, a rolling restart, a restore."""

import json
import os
import re
import shlex
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from epochfs import Client
from harness import Cluster, fetch_url, wait_until


def wait_for_problem(cluster: Cluster, code: str) -> Any:
    def find_problem() -> Any:
        return next((row for row in cluster.get_status()["problems"] if row["code"] == code), None)

    return wait_until(find_problem, f"status reports {code}")


def get_used_bytes(cluster: Cluster, pool_name: str) -> int:
    pools = cluster.get_status()["pools"]
    return next(int(pool["used_bytes"]) for pool in pools if pool["name"] == pool_name)


def run_resolution(cluster: Cluster, problem: Any) -> None:
    """Run the first command that the resolution of `problem` names."""
    program, *arguments = shlex.split(problem["resolution"].split("`")[1])
    assert program == "epochfs"
    cluster.run(*[str(cluster.directory) if word == "DIR" else word for word in arguments])


def test_named_command_restarts_a_node_of_each_role(cluster: Cluster) -> None:
    leader_name = cluster.get_status()["map_leader"]
    names_by_code = {
        "node_down": "storage-1",
        "metadata_server_down": "metadata-1",
        "map_server_down": "map-1" if leader_name == "map-0" else "map-0",
        "etcd_member_down": "etcd-1",
    }
    cluster.kill_nodes(*names_by_code.values())
    result = cluster.run("status", "--wait", "--timeout", 1, check=False)
    assert result.returncode == 1 and "--timeout 1" in result.stderr
    wait_for_problem(cluster, "groups_degraded")
    for code, name in names_by_code.items():
        problem = wait_for_problem(cluster, code)
        assert name in problem["message"]
        run_resolution(cluster, problem)
    cluster.run("status", "--wait")
    cluster.wait_until_healthy()
    cluster.pause_nodes("etcd-2")
    assert "etcd-2" in wait_for_problem(cluster, "etcd_member_down")["message"]


def test_named_command_evicts_a_client_that_keeps_a_revoked_grant(cluster: Cluster) -> None:
    writer, reader = cluster.mount(), cluster.mount()
    script = 'exec 3>"$0"; echo text >&3; echo written; read -r line'
    command = ["sh", "-c", script, str(writer / "file")]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout is not None and holder.stdout.readline() == b"written\n"
        writer.pause()
        with ThreadPoolExecutor() as pool:
            content = pool.submit((reader / "file").read_text)
            try:
                run_resolution(cluster, wait_for_problem(cluster, "revocation_overdue"))
                assert content.result() == "text\n"
            finally:
                writer.resume()
    assert "Recently evicted clients" in cluster.run("status").stdout


def write_feed_backlog(client: Client, record_count: int) -> None:
    """Write incompressible records of 32 KiB."""
    client.open("/backlog", "w").close()
    for _ in range(record_count):
        client.setxattr("/backlog", "user.value", os.urandom(32 * 1024))


def test_named_command_frees_the_space_of_a_lagging_consumer(cluster: Cluster) -> None:
    cluster.run("pool", "set-quota", "feed", "100MiB")
    cluster.run("feed", "register", "stopped")
    with Client(cluster.config_path) as client:
        write_feed_backlog(client, 400)
    problem = wait_for_problem(cluster, "consumer_lagging")
    assert "stopped" in problem["message"] and "MiB" in problem["message"]
    run_resolution(cluster, problem)
    cluster.wait_until_healthy()
    wait_until(lambda: get_used_bytes(cluster, "feed") == 0, "the archive is empty")


def test_top_shows_load_and_silent_servers(cluster: Cluster) -> None:
    cluster.spawn("bench", "--clients", 4, "--rate", 100, "--seconds", 600)

    def get_busy_report() -> Any:
        report = cluster.run_json("top", "--count", 1, "--interval", 0.5)
        busiest_server, busiest_node = report["metadata_servers"][0], report["nodes"][0]
        return busiest_server["mutations_per_s"] and busiest_node["appends_per_s"] and report

    report: Any = wait_until(get_busy_report, "top shows the load")
    assert (len(report["metadata_servers"]), len(report["nodes"])) == (4, 6)
    cluster.kill_nodes("storage-3")
    lines = cluster.run("top", "--count", 1, "--interval", 0.1).stdout.splitlines()
    assert ["storage-3", *"------"] in [line.split() for line in lines]


def test_mount_serves_metrics(cluster: Cluster) -> None:
    address = cluster.get_node("map-0").address.partition(":")[0] + ":19999"
    (cluster.mount("--metrics-address", address) / "file").write_bytes(bytes(1234))
    assert "epochfs_client_written_bytes_total 1234\n" in fetch_url(f"http://{address}/metrics")


def test_rolling_restart_of_every_node_fails_no_call(cluster: Cluster) -> None:
    """The main job runs through mounts and library clients, and verifies bytes and records."""
    mount_points = ",".join(str(cluster.mount().path) for _ in range(2))
    options = ["--rate", "40", "--seconds", "3600", "--json"]
    benches = [
        cluster.spawn("bench", "--mounts", mount_points, *options),
        cluster.spawn("bench", "--clients", 4, *options),
    ]
    for path in cluster.log_directory.glob("bench-*.log"):
        wait_until(
            lambda: re.search("verified files: [1-9]", path.read_text()),
            f"the load of {path.name} has started",
        )
    for name in cluster.list_node_names():
        cluster.run("cluster", "stop", cluster.directory, name)
        cluster.start_nodes(name)
        cluster.run("status", "--wait")
    for bench in benches:
        assert bench.poll() is None
        bench.send_signal(signal.SIGTERM)
        report = json.loads(bench.communicate()[0])
        assert report["files_per_s"] > 0
        assert report["verify_failure_count"] == 0
        assert report["error_count"] == 1  # The interruption itself.
    assert cluster.get_status()["recent_evictions"] == []
    cluster.run("fsck")


def count_checkpoints(cluster: Cluster) -> int:
    nodes = cluster.list_nodes("metadata")
    text = "".join(fetch_url(f"http://{node.metrics_address}/metrics") for node in nodes)
    return sum(map(int, re.findall(r"\nepochfs_shard_checkpoints_total (\d+)", text)))


def test_old_backup_loses_nothing_after_etcd_is_erased_in_service(
    unstarted_cluster: Cluster,
) -> None:
    """The backup predates a checkpoint, the feed archive and the replacement of a storage node."""
    cluster = unstarted_cluster
    cluster.start_all("--storage-quota", "256MiB")
    backup_path = cluster.directory / "map.backup"
    cluster.run("map", "backup", backup_path)
    cluster.run("feed", "register", "indexer")
    contents: dict[str, bytes] = {}

    def write_files(client: Client, prefix: str) -> None:
        for index in range(20):
            client.mkdir(f"/{prefix}-{index}")
            path = f"/{prefix}-{index}/file"
            contents[path] = os.urandom(50_000)
            with client.open(path, "wb") as file:
                file.write(contents[path])

    with Client(cluster.config_path) as client:
        write_files(client, "first")
        write_feed_backlog(client, 400)
        wait_until(lambda: count_checkpoints(cluster), "a shard has a checkpoint")
        cluster.run("cluster", "add-storage", cluster.directory)
        cluster.run("node", "drain", "storage-0")
        write_files(client, "second")
    assert get_used_bytes(cluster, "feed") > 0
    records = cluster.read_feed("indexer")
    etcd_names = cluster.list_node_names("etcd")
    cluster.kill_nodes(*etcd_names)
    cluster.erase_nodes(*etcd_names)
    cluster.start_nodes(*etcd_names)

    assert "epochfs map restore" in wait_for_problem(cluster, "etcd_state_lost")["resolution"]
    cluster.run("map", "restore", backup_path)
    cluster.stop_all()
    cluster.erase_nodes(*cluster.list_node_names("metadata"))
    cluster.start_all()
    assert cluster.read_feed("indexer") == records
    with Client(cluster.config_path) as client:
        write_files(client, "third")
        for path, content in contents.items():
            with client.open(path, "rb") as file:
                assert file.read() == content, path
    cluster.run("status", "--wait")
    cluster.run("fsck")
