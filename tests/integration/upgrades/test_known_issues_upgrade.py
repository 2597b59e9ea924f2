"""Open bugs of release 0.2.0 and of feature level 1. Each test asserts the correct behavior."""

import functools
import os
import subprocess

import pytest

from cluster_map.test_cluster_identity import MINIMAL_CLUSTER_OPTIONS, restart_all
from epochfs import Client
from harness import Cluster
from harness.delayed_replies import requires_reply_delays
from harness.kernel import requires_shared_mappings
from harness.program import PREVIOUS_EPOCHFS
from locks.test_lost_locks import KILL_BEFORE_UNLOCK_SCRIPT
from locks.test_mount_stores_under_locks import INSERT, count_rows, open_wal_database
from mounts import test_mount_delayed_threads
from mounts.test_mount_permissions import CAP_NET_RAW_VALUE, CAPABILITY_NAME, USER_ID
from quotas import test_quota_after_rollback
from security.test_altered_traffic import ENCRYPTION_SETTING
from security.test_keys import get_key_states
from security.test_keys_after_forced_restore import restore_without_mirrors
from storage.test_space_reclamation import MIB

pytestmark = pytest.mark.long_scenario


@pytest.fixture
def old_cluster(unstarted_cluster: Cluster) -> Cluster:
    """A cluster that 0.2.0 has created and runs."""
    cluster = unstarted_cluster
    arguments = "cluster", "up", cluster.directory, *MINIMAL_CLUSTER_OPTIONS
    cluster.run(*arguments, program=PREVIOUS_EPOCHFS)
    return cluster


@pytest.fixture
def cluster(old_cluster: Cluster) -> Cluster:
    """A cluster of this release at feature level 1."""
    restart_all(old_cluster)
    return old_cluster


@requires_shared_mappings
@pytest.mark.xfail(reason="no file is poisoned at feature level 1", raises=AssertionError)
def test_sqlite_wal_commit_survives_a_crash_at_level_1(cluster: Cluster) -> None:
    mount, remote_mount = cluster.mount(), cluster.mount()
    with open_wal_database(remote_mount / "db", mount / "db") as (connection, run_statement):
        assert run_statement("database.execute('SELECT * FROM samples').fetchall()")
        assert run_statement(f"mount_pid = {mount.process.pid}")
        assert run_statement(f"exec({KILL_BEFORE_UNLOCK_SCRIPT!r})")
        assert run_statement(INSERT.format(size=1))
        mount.kill()
        assert count_rows(connection) == 1


@requires_reply_delays
# Not strict: the delay of the overwrite can end before the truncation.
@pytest.mark.xfail(reason="it looks like an overwrite", raises=AssertionError, strict=False)
def test_aio_append_on_an_old_mount_follows_a_remote_truncation(
    old_cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    start_old_mount = functools.partial(old_cluster.mount, program=PREVIOUS_EPOCHFS)
    monkeypatch.setattr(old_cluster, "mount", start_old_mount)
    test_mount_delayed_threads.test_aio_append_after_a_delayed_overwrite_and_a_remote_truncation(
        old_cluster
    )


@pytest.mark.xfail(reason="that repair needs feature level 2", raises=AssertionError)
def test_repair_corrects_the_file_count_at_level_1(cluster: Cluster) -> None:
    test_quota_after_rollback.test_repair_alone_corrects_the_file_count(cluster, "/tree")


@pytest.mark.xfail(reason="no server stores revocations at level 1", raises=AssertionError)
def test_forced_restore_revives_no_shared_key_at_level_1(cluster: Cluster) -> None:
    cluster.run("map", "backup", cluster.directory / "map.backup")
    cluster.run("key", "revoke", "shared-client")
    restore_without_mirrors(cluster)
    assert get_key_states(cluster)["shared-client"] != "active"


@pytest.mark.xfail(reason="only each host's configuration turns it on", raises=AssertionError)
def test_upgraded_cluster_requires_encryption(cluster: Cluster) -> None:
    cluster.run("cluster", "upgrade")
    assert ENCRYPTION_SETTING in cluster.config_path.read_text()


@pytest.mark.xfail(reason="a shard of 0.2.0 lacks the method", raises=OSError)
def test_fallocate_succeeds_on_an_old_shard(old_cluster: Cluster) -> None:
    with open(old_cluster.mount() / "file", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, MIB)


@pytest.mark.xfail(reason="the kernel's removal is sent as root", raises=AssertionError)
def test_feed_names_the_user_who_removes_file_capabilities_at_level_1(cluster: Cluster) -> None:
    mount = cluster.mount()
    (mount / "file").touch()
    (mount / "file").chmod(0o666)
    os.setxattr(mount / "file", CAPABILITY_NAME, CAP_NET_RAW_VALUE)
    cluster.run("feed", "register", "users")
    subprocess.run(["truncate", "-s", "5", "file"], cwd=mount.path, user=USER_ID, check=True)
    assert [record["uid"] for record in cluster.read_feed("users", "--type", "xattr")] == [USER_ID]


@pytest.mark.xfail(reason="only a change charges an inode's attributes", raises=AssertionError)
def test_quota_counts_the_xattrs_of_an_earlier_release(old_cluster: Cluster) -> None:
    with Client(old_cluster.config_path) as client:
        client.mkdir("/tree")
        client.mkdir("/tree/directory")
        client.setxattr("/tree/directory", "user.large", bytes(60_000))
    restart_all(old_cluster)
    old_cluster.run("cluster", "upgrade")
    old_cluster.run("quota", "set", "/tree", "--bytes", MIB)
    assert old_cluster.run_json("quota", "list")[0]["used_bytes"] > 0
