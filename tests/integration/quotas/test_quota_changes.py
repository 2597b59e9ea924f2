"""Limits stay exact while a quota is added inside or above another, and when an unlinked file is
closed."""

import errno
import itertools
import os
import re
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness import Cluster, wait_until
from harness.http_client import fetch_url
from harness.quota import assert_usage_matches_walk
from quotas.test_quota_count import suspend_assignment
from quotas.test_quotas import expect_errno

MIB = 1 << 20


def test_new_outer_quota_limits_the_open_files_of_an_inner_one(cluster: Cluster) -> None:
    outer = cluster.mount() / "outer"
    (outer / "inner").mkdir(parents=True)
    cluster.run("quota", "set", "/outer/inner", "--bytes", "1TiB")
    with open(outer / "inner/open", "wb", buffering=0) as file:
        for _ in range(60):
            file.write(bytes(MIB))
        time.sleep(4)  # The periodic commit renews the reservation.
        cluster.run("quota", "set", "/outer", "--bytes", "70MiB")
        (outer / "small").write_bytes(b"x")
        with expect_errno(errno.EDQUOT):
            for _ in range(10):
                file.write(bytes(MIB))


@pytest.mark.parametrize("limit_option", ["--bytes", "--files"])
def test_outer_quota_holds_while_an_inner_tree_is_counted(
    cluster: Cluster, limit_option: str
) -> None:
    root, file_count = cluster.mount().path, 16
    (root / "tree").mkdir()
    shard_id = cluster.run_json("info", "/tree")["shard"]
    for directory_count in itertools.count(1):
        outside = root / f"outside{directory_count}"
        outside.mkdir()
        if cluster.run_json("info", outside.name)["shard"] == shard_id:
            break
    for index in range(file_count):
        (root / f"tree/{index}").write_bytes(bytes(1000))
    # The suspended writer adds a file of one byte.
    limits = {"--bytes": 1000 * file_count + 1, "--files": file_count + directory_count + 2}
    cluster.run("quota", "set", "/", limit_option, limits[limit_option])
    with ThreadPoolExecutor(1) as executor, suspend_assignment(cluster, root / "tree", "1TiB"):
        result = executor.submit((outside / "new").write_bytes, bytes(1000))
        wait([result], timeout=1)  # A refusal may wait for the suspended writer.
    with expect_errno(errno.EDQUOT):
        result.result()


@pytest.mark.parametrize("has_dead_client", [False, True])
def test_close_of_an_unlinked_file_frees_its_quota(cluster: Cluster, has_dead_client: bool) -> None:
    tree = cluster.mount() / "tree"
    tree.mkdir()
    cluster.run("quota", "set", "/tree", "--bytes", "10MiB")
    with open(tree / "output", "wb", buffering=0) as output:
        for _ in range(1 if has_dead_client else 8):
            if has_dead_client:
                dead_mount = cluster.mount()
                os.listdir(dead_mount / "tree")
            with tempfile.TemporaryFile(dir=tree, buffering=0) as temporary_file:
                temporary_file.write(bytes(8 * MIB))
                time.sleep(1.5)  # Longer than a refusal waits for a deletion.
                if has_dead_client:
                    dead_mount.kill()
                    cluster.restart_nodes(*cluster.list_node_names("metadata"))
            assert os.pwrite(output.fileno(), bytes(4 * MIB), 0) == 4 * MIB
            output.truncate(0)
    assert_usage_matches_walk(cluster, tree)


def test_refusal_waits_for_no_eviction_in_a_map_outage(cluster: Cluster) -> None:
    def are_shards_balanced() -> bool:
        servers = [shard["server"] for shard in cluster.get_status()["shards"]]
        return sorted(servers) == cluster.list_node_names("metadata")

    tree, dead_mount = cluster.mount() / "tree", cluster.mount()
    tree.mkdir()
    cluster.run("quota", "set", "/tree", "--bytes", "1KiB")
    with tempfile.TemporaryFile(dir=tree), open(tree / "output", "wb", buffering=0) as output:
        os.listdir(dead_mount / "tree")
        dead_mount.kill()
        cluster.restart_nodes(*cluster.list_node_names("metadata"))
        output.write(b"x")
        # A later move of a shard could not finish without the map service.
        wait_until(are_shards_balanced, "each server has one shard")
        cluster.run("quota", "list")  # Waits for every shard's failover.
        with ThreadPoolExecutor(1) as executor:
            cluster.pause_nodes(*cluster.list_node_names("map"))
            try:
                result = executor.submit(output.write, bytes(4096))
                with expect_errno(errno.EDQUOT):
                    result.result(timeout=25)  # A wait for the eviction would last 30 s.
            finally:
                cluster.resume_nodes(*cluster.list_node_names("map"))


def test_series_of_refusals_waits_once_for_an_unlinked_file(cluster: Cluster) -> None:
    root, refusal_count = cluster.mount().path, 20
    cluster.run("quota", "set", "/", "--bytes", "1KiB")
    with tempfile.TemporaryFile(dir=root), open(root / "output", "wb", buffering=0) as output:
        for _ in range(refusal_count):
            with expect_errno(errno.EDQUOT):
                output.write(bytes(4096))
    nodes = cluster.list_nodes("metadata")
    metrics = "".join(fetch_url(f"http://{node.metrics_address}/metrics") for node in nodes)
    round_count = sum(map(int, re.findall(r"(?m)^epochfs_quota_rounds_total (\d+)", metrics)))
    assert refusal_count < round_count < 15 * refusal_count  # A full wait takes 21 rounds.


def test_refusal_before_the_close_of_an_unlinked_file_has_no_effect(cluster: Cluster) -> None:
    """To its shard, a file whose close is delayed is still open."""
    root = cluster.mount().path
    cluster.run("quota", "set", "/", "--bytes", "10MiB")
    with open(root / "output", "wb", buffering=0) as output:
        with tempfile.TemporaryFile(dir=root, buffering=0) as temporary_file:
            temporary_file.write(bytes(8 * MIB))
            with expect_errno(errno.EDQUOT):
                output.write(bytes(4 * MIB))
            assert os.fstat(output.fileno()).st_size == 0
        assert output.write(bytes(4 * MIB)) == 4 * MIB
