"""`epochfs info` and `epochfs fsck` on real processes."""

import json
import os

from harness.cluster import Cluster


def test_fsck_reports_a_stopped_node_that_info_names(cluster: Cluster) -> None:
    path = cluster.mount().path / "sample.bam"
    path.write_bytes(os.urandom(10_000))

    info = cluster.run_json("info", "sample.bam")
    assert info["inode"] == path.stat().st_ino
    assert info["shard"] == 0
    assert sum(extent["length"] for extent in info["extents"]) == 10_000
    node_names = info["extents"][0]["nodes"]
    assert len(set(node_names) & set(cluster.list_node_names("storage"))) == 3
    assert node_names[0] in cluster.run("info", "/sample.bam").stdout
    assert "does not exist" in cluster.run("info", "missing", check=False).stderr

    report = cluster.run_json("fsck")
    assert report["inode_count"] == 2
    assert report["verified_replica_bytes"] >= 30_000

    cluster.kill_nodes(node_names[0])
    result = cluster.run("fsck", "--json", check=False)
    assert result.returncode == 1
    assert json.loads(result.stdout)["problem_count"] == 1
    assert node_names[0] in result.stderr
