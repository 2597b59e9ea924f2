"""A quota's file count after the loss of one shard's part of `mkdir` calls across shards.

See journal/bugs/quota-count-after-a-rollback.md.
"""

import errno
import shutil

import pytest

from cluster_map.test_cluster_identity import MINIMAL_CLUSTER_OPTIONS
from harness import Cluster
from harness.quota import (
    assert_usage_matches_walk,
    assert_user_usage_matches_walk,
    get_quota,
    get_user_usage,
)
from metadata.test_fsck_repair import lose_added_shard
from quotas.test_quotas import repeat_until_quota

FILE_LIMIT = 40

# The loss of the children's shard leaves the count too high, and that of the parent's too low.
parametrize_parent = pytest.mark.parametrize(
    "parent", ["/tree", "/tree/lost"], ids=["too_high", "too_low"]
)


def roll_back_and_repair(cluster: Cluster, parent: str) -> None:
    """Create directories on both shards in `parent`, under a quota on /tree, and lose shard 1."""
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    with lose_added_shard(cluster) as client:
        paths_by_shard = {}
        for index in range(16):
            client.mkdir(f"/{index}")
            paths_by_shard[cluster.run_json("info", f"/{index}")["shard"]] = f"/{index}"
        client.rename(paths_by_shard[0], "/tree")
        client.rename(paths_by_shard[1], "/tree/lost")
        cluster.run("quota", "set", "/tree", "--files", FILE_LIMIT)
        for index in range(16):
            client.mkdir(f"{parent}/{index}")
    cluster.run("fsck", "--repair")


@parametrize_parent
def test_new_count_after_a_rollback_is_exact(unstarted_cluster: Cluster, parent: str) -> None:
    cluster = unstarted_cluster
    roll_back_and_repair(cluster, parent)
    cluster.run("quota", "set", "/tree", "--files", "none")
    cluster.run("quota", "set", "/tree", "--files", FILE_LIMIT)
    mount = cluster.mount()
    if parent == "/tree/lost":
        shutil.rmtree(mount / "lost+found")
    tree = mount / "tree"
    assert_usage_matches_walk(cluster, tree)
    for index in range(FILE_LIMIT - len(list(tree.iterdir()))):
        (tree / f"new-{index}").mkdir()
    with pytest.raises(OSError) as error:
        (tree / "excess").mkdir()
    assert error.value.errno == errno.EDQUOT


@parametrize_parent
def test_repair_alone_corrects_the_file_count(unstarted_cluster: Cluster, parent: str) -> None:
    cluster = unstarted_cluster
    roll_back_and_repair(cluster, parent)
    mount = cluster.mount()
    if parent == "/tree/lost":
        shutil.rmtree(mount / "lost+found")
    tree = mount / "tree"
    assert get_quota(cluster, tree)["used_files"] == len(list(tree.iterdir()))
    assert_user_usage_matches_walk(cluster, mount.path)
    assert "Changed" not in cluster.run("fsck", "--repair").stderr


def test_user_limit_holds_on_every_shard_after_a_rollback(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    with lose_added_shard(cluster) as client:
        cluster.run("quota", "set", "--user", 0, "--files", FILE_LIMIT)
        for index in range(16):
            client.mkdir(f"/{index}")
    cluster.run("fsck", "--repair")
    mount = cluster.mount()
    repeat_until_quota(lambda index: (mount / f"new-{index}").mkdir())
    assert get_user_usage(cluster) == {0: (0, FILE_LIMIT)}
    assert_user_usage_matches_walk(cluster, mount.path)
