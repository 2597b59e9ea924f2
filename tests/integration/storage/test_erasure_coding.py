"""Erasure coding on real processes: the commands, crashes at each step, and the promises."""

import os
import subprocess
import time
from typing import Any

import pytest

from checker.faults import interrupt_nodes
from checker.scenario import check_promises, enable_audit_trace
from epochfs import Client
from harness import Cluster, wait_until
from storage.test_space_reclamation import make_directory_on_each_shard

MIB = 1 << 20
ROLE_BY_STEP = {
    "attempt_started": "metadata",
    "source_confirmed": "storage",
    "fragment_synced": "storage",
    "fragment_acknowledged": "storage",
    "fragments_stored": "storage",
    "segment_encoded": "metadata",
    "attempt_committed": "metadata",
    "checkpoint_committed": "metadata",
    "replicas_released": "metadata",
}


def get_data_pool(cluster: Cluster) -> Any:
    return next(pool for pool in cluster.get_status()["pools"] if pool["name"] == "data")


def get_bytes(cluster: Cluster, key: str) -> int:
    return int(get_data_pool(cluster)[key])


def write_file(cluster: Cluster, path: str, size: int) -> bytes:
    content = os.urandom(size)
    with Client(cluster.config_path) as client, client.open(path, "wb") as file:
        file.write(content)
    return content


def assert_contents(cluster: Cluster, expected_contents: dict[str, bytes]) -> None:
    with Client(cluster.config_path) as client:
        for path, expected_content in expected_contents.items():
            with client.open(path, "rb") as file:
                is_equal = file.read() == expected_content
            assert is_equal, f"{path} has other content"


def wait_until_coded(cluster: Cluster, size: int) -> None:
    """Wait until the nodes hold only the fragments of `size` bytes in a 3+2 code."""

    def is_coded() -> bool:
        pool = get_data_pool(cluster)
        coded_bytes, raw_bytes = int(pool["coded_bytes"]), int(pool["raw_bytes"])
        return 0 <= coded_bytes - size < 100 and 3 * raw_bytes == 5 * coded_bytes

    wait_until(is_coded, f"stripes have replaced the replicas of {size} bytes", timeout_s=120)


def test_commands_show_coded_data_that_survives_two_erased_disks(cluster: Cluster) -> None:
    contents = {"/large": write_file(cluster, "/large", 20 * MIB + 1)}
    assert get_data_pool(cluster)["coding"] is None
    for arguments, cause in [
        (("data", "--min-size", "1"), "min_size_bytes=1 must be from"),
        (("data", "--delay", "-1"), "--delay"),
        (("feed",), "POOL"),
    ]:
        result = cluster.run("pool", "set-coding", *arguments, check=False)
        assert result.returncode != 0 and cause in result.stderr
    assert "as 3+2" in cluster.run("pool", "set-coding", "data", "--delay", 0).stdout
    wait_until_coded(cluster, len(contents["/large"]))
    assert "Erasure coding: 3+2" in cluster.run("status").stdout
    extent = cluster.run_json("info", "large")["extents"][0]
    assert extent["code"] == "3+2" and len(set(extent["nodes"])) == 5
    cluster.run("fsck")

    with interrupt_nodes(cluster, "erase", extent["nodes"][:2]):
        assert_contents(cluster, contents)
    cluster.wait_until_healthy()
    with interrupt_nodes(cluster, "kill", extent["nodes"][2:4]):
        assert_contents(cluster, contents)
    cluster.wait_until_healthy()
    cluster.run("pool", "set-coding", "data", "--off")
    assert (cluster.mount().path / "large").read_bytes() == contents["/large"]
    with Client(cluster.config_path) as client:
        client.unlink("/large")
    wait_until(lambda: get_bytes(cluster, "raw_bytes") == 0, "the fragments are deleted")


def test_snapshots_and_clones_keep_stripes(cluster: Cluster) -> None:
    mount, content = cluster.mount("-o", "clones"), os.urandom(4 * MIB)
    with Client(cluster.config_path) as client:
        first, second = (mount / p[1:] for p in make_directory_on_each_shard(cluster, client, 2))
    for name in ("removed-before", "removed-after"):
        (first / name).write_bytes(content)
    cluster.run("snapshot", "create", "daily")
    (first / "removed-before").unlink()
    cluster.run("pool", "set-coding", "data", "--delay", 0)
    wait_until_coded(cluster, 2 * len(content))
    (first / "removed-after").unlink()
    subprocess.run(["cp", first / ".snapshots/daily/removed-after", second / "clone"], check=True)
    extent = cluster.run_json("info", f"{second.name}/clone")["extents"][0]
    assert extent["code"] == "3+2"
    with interrupt_nodes(cluster, "erase", extent["nodes"][:2]):
        snapshot = cluster.mount() / first.name / ".snapshots/daily"
        assert [path.read_bytes() == content for path in snapshot.iterdir()] == [True, True]
    cluster.wait_until_healthy()
    cluster.run("fsck")

    cluster.run("snapshot", "delete", "daily")
    wait_until_coded(cluster, len(content))
    assert_contents(cluster, {f"/{second.name}/clone": content})
    os.truncate(second / "clone", 1000)
    wait_until(lambda: get_bytes(cluster, "raw_bytes") == 3000, "the clone is compacted")
    assert_contents(cluster, {f"/{second.name}/clone": content[:1000]})
    (second / "clone").unlink()
    wait_until(lambda: get_bytes(cluster, "raw_bytes") == 0, "the fragments are deleted")


@pytest.mark.long_scenario
def test_crash_after_each_step_and_two_erased_disks(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--metadata-servers", 2, "--storage-nodes", 6)
    storage_names = cluster.list_node_names("storage")
    contents: dict[str, bytes] = {}
    for index, (step, role) in enumerate(ROLE_BY_STEP.items()):
        names = cluster.list_node_names(role)
        cluster.run("pool", "set-coding", "data", "--delay", 1000)
        contents[f"/{step}"] = write_file(cluster, f"/{step}", 4 * MIB + index)
        cluster.restart_nodes(*names, environment={"EPOCHFS_CRASH_POINT": f"coding.{step}"})
        cluster.run("pool", "set-coding", "data", "--delay", 0)
        wait_until(
            lambda: any(node.pid is None for node in cluster.list_nodes(role)),
            f"a {role} node has crashed at coding.{step}",
        )
        cluster.run("cluster", "stop", cluster.directory, *names)
        cluster.start_nodes(*names)
        cluster.wait_until_healthy()
        with interrupt_nodes(cluster, "erase", [storage_names[(index + n) % 6] for n in (0, 2)]):
            assert_contents(cluster, contents)
        cluster.wait_until_healthy()
    wait_until_coded(cluster, sum(map(len, contents.values())))
    assert_contents(cluster, contents)
    cluster.run("fsck")


@pytest.mark.long_scenario
def test_promises_hold_while_segments_are_coded(
    unstarted_cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = unstarted_cluster
    # A child may block in closing a file, and vfork would hold the interpreter lock meanwhile.
    monkeypatch.setattr("subprocess._USE_VFORK", False)
    enable_audit_trace(cluster, monkeypatch)
    cluster.start_all("--storage-nodes", 7)
    cluster.run("cluster", "add-storage", cluster.directory, "--storage-quota", "16MiB")
    cluster.run("pool", "set-coding", "data", "--delay", 0, "--min-size", "4KiB")
    contents: dict[str, bytes] = {}

    def fill_small_node() -> bool:
        path = f"/cold-{len(contents)}"
        contents[path] = write_file(cluster, path, 4 * MIB)
        return any(node["full"] for node in cluster.get_status()["nodes"])

    with check_promises(cluster) as scenario:
        churn = cluster.spawn("bench", "--rate", 10, "--seconds", 20, "--epochs-per-minute", 200)
        wait_until(fill_small_node, "the small node is full")
        wait_until(lambda: get_bytes(cluster, "coded_bytes") > 0, "a segment is coded")
        with interrupt_nodes(cluster, "erase", ["storage-0", "storage-1"]):
            scenario.recorder.wait_for_progress(operation_count=200)
            assert_contents(cluster, contents)
        cluster.restart_nodes(*cluster.list_node_names("metadata"))
        time.sleep(3)  # The successors abort the pending attempts and code further segments.
        assert_contents(cluster, contents)
        cluster.run("node", "drain", "storage-7")
        churn.communicate()
        assert churn.returncode == 0
