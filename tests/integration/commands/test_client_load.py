"""`top` and `client list` show who causes the load, and `status` shows software versions."""

import os
import signal
import subprocess
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest

from checker.faults import get_active_node
from epochfs import Client
from harness import Cluster, wait_until

WRITER_UID = 4321
RATE_KEYS = ("metadata_operations_per_s", "read_bytes_per_s", "written_bytes_per_s")


def find_row(rows: list[Any], **values: object) -> Any:
    return next((row for row in rows if all(row[key] == values[key] for key in values)), {})


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user requires root")
def test_load_is_attributed_to_its_mount_and_user_through_failover(cluster: Cluster) -> None:
    def get_busy_report() -> Any:
        report = cluster.run_json("top", "--count", 1, "--interval", 0.5)
        user = find_row(report["users"], uid=WRITER_UID)
        idle_client = find_row(report["clients"], mount_point=str(idle_mount.path))
        is_busy = user and user["written_bytes_per_s"] and user["metadata_operations_per_s"]
        return is_busy and idle_client.get(RATE_KEYS[0]) is not None and report

    idle_mount, mount = cluster.mount(), cluster.mount()
    script = 'while head -c 65536 /dev/zero > "$0"; do sleep 0.01; done'
    with subprocess.Popen(["sh", "-c", script, mount / "file"], user=WRITER_UID) as writer:
        try:
            for _ in range(2):
                report: Any = wait_until(get_busy_report, "top shows the writer")
                busiest, idle = report["clients"]
                assert busiest["mount_point"] == str(mount.path)
                assert find_row(busiest["users"], uid=WRITER_UID)["read_bytes_per_s"] == 0
                assert [idle[key] for key in RATE_KEYS] == [0, 0, 0]
                cluster.kill_nodes(get_active_node(cluster, "metadata"))
            for command in (["client", "list"], ["top", "--count", "1", "--interval", "0.5"]):
                wait_until(
                    lambda: str(WRITER_UID) in cluster.run(*command).stdout.split(),
                    f"the table of {command} shows the writer",
                )
        finally:
            writer.kill()


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user requires root")
def test_every_request_is_charged_to_its_user(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path]
) -> None:
    """Each user's changes keep revoking what the other one has cached."""

    def list_active_uids() -> list[set[int | None]]:
        rows = shared_cluster.run_json("top", "--count", 1, "--interval", 1)["clients"]
        return [
            {user["uid"] for user in row["users"] if user["metadata_operations_per_s"]}
            for directory in mounted_directories
            for row in rows
            if row["mount_point"] == str(directory.parent)
        ]

    scripts = {
        WRITER_UID: "mkdir a; cp /bin/true a/b; a/b; ln -s b a/c; truncate -s 1 a/b; rm -r a",
        WRITER_UID + 1: "find . -size +1; ls -lR; df .",
    }
    mounted_directories[0].chmod(0o777)
    with ExitStack() as stack:
        for (uid, script), directory in zip(scripts.items(), mounted_directories):
            command = ["sh", "-c", f"while true; do {script}; done >/dev/null 2>&1"]
            process = subprocess.Popen(command, cwd=directory, user=uid, start_new_session=True)
            stack.enter_context(process)
            stack.callback(os.killpg, process.pid, signal.SIGKILL)
        wait_until(
            lambda: list_active_uids() == [{uid} for uid in scripts],
            "top shows one user for each mount",
        )


def test_library_rates_have_the_ratio_of_its_calls(shared_cluster: Cluster) -> None:
    def get_own_row() -> Any:
        file.pwrite(bytes(3000), 0)
        file.pread(1000, 0)
        row = find_row(shared_cluster.run_json("client", "list"), pid=os.getpid())
        read_rate, write_rate = row["read_bytes_per_s"], row["written_bytes_per_s"]
        # The interval of the rates can start between the two calls.
        return read_rate and write_rate == pytest.approx(3 * read_rate) and row

    with Client(shared_cluster.config_path) as client:
        file = client.open_raw("/file", os.O_RDWR | os.O_CREAT)
        row: Any = wait_until(get_own_row, "`client list` shows this process's rates")
    assert find_row(row["users"], uid=os.geteuid())["read_bytes_per_s"] == row["read_bytes_per_s"]


def test_paused_client_has_no_rates(shared_cluster: Cluster) -> None:
    mount = shared_cluster.mount()
    mount.pause()
    row = find_row(shared_cluster.run_json("client", "list"), mount_point=str(mount.path))
    mount.resume()
    assert [row[key] for key in RATE_KEYS] == [None, None, None]


def test_versions_of_servers_and_clients(shared_cluster: Cluster) -> None:
    def list_names() -> list[str]:
        return sorted(shared_cluster.get_status()["versions"][version])

    version = shared_cluster.run("--version").stdout.split()[1]
    names = sorted(node.name for node in shared_cluster.list_nodes() if node.role != "etcd")
    wait_until(lambda: list_names() == names, "`status` shows the version of every server")
    assert f"Version: {version} (" in shared_cluster.run("status").stdout
    with Client(shared_cluster.config_path):
        assert {row["version"] for row in shared_cluster.run_json("client", "list")} == {version}
