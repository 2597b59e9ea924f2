"""ACLs, a full quota and feed paths, through subdirectory mounts and libraries with named keys."""

import os
import random
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

import pytest

from checker.faults import get_active_node, interrupt_nodes
from checker.history import BLOCK_SIZE
from checker.mapping_checks import CounterAccess
from checker.sharing_checks import (
    PermissionTest,
    SharingHistory,
    UsageChange,
    check_sharing_history,
)
from checker.sharing_workload import USER_ID, SharingWorkload, TreeClient
from epochfs import Client, Feed
from harness import Cluster, wait_until
from harness.quota import assert_usage_matches_walk
from metadata.test_directory_split import is_split, split_small_directories
from mounts.test_acls import run_shell
from mounts.test_mount_differential import act_as_user

QUOTA_BYTES = 4 << 20
SEED_COUNT = int(os.environ.get("EPOCHFS_SEED_COUNT", 3))
LONG_SEEDS = [pytest.param(1 + seed, marks=pytest.mark.long_scenario) for seed in range(SEED_COUNT)]


def list_active_user_ids(cluster: Cluster) -> set[int]:
    report = cluster.run_json("top", "--count", 1, "--interval", 0.5)
    return {user["uid"] for user in report["users"] if user["metadata_operations_per_s"]}


def inject_faults(cluster: Cluster, workload: SharingWorkload, seed: int) -> None:
    """Seed 0 kills and then pauses shard 0, which distributes the quota. Others are random."""
    generator = random.Random(seed)
    faults = generator.choices(["kill", "pause", "erase"], k=6) if seed else ["kill", "pause"]
    for fault in faults:
        names = [get_active_node(cluster, "metadata")]
        if seed:
            roles = ("metadata", generator.choice(["map", "storage"]))
            names = [generator.choice(cluster.list_node_names(role)) for role in roles]
        with interrupt_nodes(cluster, fault, names):
            workload.wait_for_progress()
        workload.wait_for_progress()
        cluster.wait_until_healthy()


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user requires root")
@pytest.mark.parametrize("seed", [0, *LONG_SEEDS])
def test_sharing_features_through_faults_and_splits(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    # A child may block in closing a file, and vfork would hold the interpreter lock meanwhile.
    monkeypatch.setattr("subprocess._USE_VFORK", False)
    split_small_directories(cluster)
    tree = cluster.mount() / "tree"
    tree.mkdir()
    library_config, *mount_configs = (cluster.create_key(f"host-{index}") for index in range(3))
    run_shell("chmod -R a+rX .", library_config.parent)
    mounts = [
        TreeClient(cluster.mount("--subdirectory", "tree", "--config", path).path)
        for path in mount_configs
    ]
    with ExitStack() as stack:
        library = TreeClient(Path("/tree"), stack.enter_context(Client(library_config)))
        with act_as_user(USER_ID):
            user_library = TreeClient(Path("/tree"), stack.enter_context(Client(library_config)))
        feed = stack.enter_context(Feed(cluster.create_key("indexer", "consumer")))
        workload = SharingWorkload([library, *mounts], [user_library, *mounts], feed, "/tree")
        workload.create_files()
        cluster.run("quota", "set", "tree/quota", "--bytes", QUOTA_BYTES)
        history = workload.history
        with workload:
            wait_until(
                lambda: any(change.is_refused for change in history.usage_changes),
                "the tree has reached its quota",
            )
            inject_faults(cluster, workload, seed)
            wait_until(lambda: list_active_user_ids(cluster) >= {0, USER_ID}, "top has both users")
            workload.finish_recording()
        assert list(check_sharing_history(history, QUOTA_BYTES)) == []
        assert {test.is_allowed for test in history.permission_tests} == {False, True}
        for path in ("acls", "quota", f"paths/{len(history.directory_renames)}/files"):
            assert is_split(cluster, f"tree/{path}")
        assert_usage_matches_walk(cluster, tree / "quota")
        print({name: len(events) for name, events in vars(history).items()})

        for index, client in enumerate([library, *mounts]):
            client.call("mkdir", f"acls/before-revocation-{index}")
            cluster.run("key", "revoke", f"host-{index}")
            with pytest.raises(OSError):
                client.call("mkdir", "acls/after-revocation")
    assert not (tree / "acls/after-revocation").exists()
    cluster.run("fsck")


def make_valid_history() -> SharingHistory:
    """Its quota is 10 blocks."""
    return SharingHistory(
        acl_accesses=[CounterAccess(0, 1, True, 10, 20)],
        permission_tests=[PermissionTest(0, True, 0, 15), PermissionTest(0, False, 15, 30)],
        usage_changes=[UsageChange("f", "a", 8, False, 0, 1), UsageChange("f", "b", 3, True, 2, 3)],
        final_tokens={"f": 8 * ["a"]},
        directory_renames=[CounterAccess(0, 1, True, 10, 20)],
        closed_names=["x"],
        records=[
            {"type": "create", "path": "/0/files/x", "time": 5},
            {"type": "write", "path": "/1/files/x", "time": 25, "close_reason": "closed"},
        ],
    )


def test_each_check_detects_its_violation() -> None:
    history = make_valid_history()
    assert list(check_sharing_history(history, 10 * BLOCK_SIZE)) == []
    create, close = history.records
    stale_load = CounterAccess(0, 0, False, 21, 22)
    for invalid_history, block_limit, expected_message in [
        (replace(history, acl_accesses=[*history.acl_accesses, stale_load]), 10, "earlier access"),
        (replace(history, permission_tests=[PermissionTest(0, True, 21, 22)]), 10, "version=1"),
        (replace(history, final_tokens={"f": 8 * ["a"] + ["b"]}), 10, "tokens="),
        (replace(history, final_tokens={"f": 7 * ["a"]}), 10, "tokens="),
        (history, 7, "at least"),
        (history, 12, "at most"),
        (replace(history, records=[create | {"path": "/1/files/x"}, close]), 10, "no store"),
        (replace(history, records=[create, close | {"path": "/0/files/x"}]), 10, "earlier access"),
        (replace(history, records=[create, close, close]), 10, "2 'closed'"),
        (replace(history, records=[close]), 10, "0 'create'"),
    ]:
        (violation,) = check_sharing_history(invalid_history, block_limit * BLOCK_SIZE)
        assert expected_message in violation
