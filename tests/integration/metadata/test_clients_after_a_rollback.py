"""Mounts that keep running while `node accept-loss` rolls a shard back."""

import errno
import fcntl
import os
from contextlib import suppress

import pytest

from cluster_map.test_cluster_identity import MINIMAL_CLUSTER_OPTIONS, roll_back_storage
from harness import Cluster, wait_until
from metadata.test_accepted_metadata_loss import lose_disks_and_accept


def test_mount_that_has_seen_lost_changes_is_evicted(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    mount = cluster.mount()
    (mount / "log").write_bytes(b"old")
    mount.unmount()
    with roll_back_storage(cluster):
        mount = cluster.mount()
        for index in range(10):
            (mount / "log").write_bytes(b"lost version %d" % index)
        descriptor = os.open(mount / "log", os.O_RDONLY)
        os.read(descriptor, 100)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    try:
        other_mount = cluster.mount()
        (other_mount / "log").write_bytes(b"restored")

        # The lock was lost with the changes, so it fences the mount until its unlock.
        def read_file() -> bytes | None:
            with suppress(OSError):
                return (mount / "log").read_bytes()
            return None

        wait_until(
            lambda: any(client["lost_locks"] for client in cluster.run_json("client", "list")),
            "the mount has lost its lock",
        )
        assert read_file() is None
        with pytest.raises(OSError, match=os.strerror(errno.EIO)):
            fcntl.flock(descriptor, fcntl.LOCK_UN)
        assert read_file() == b"restored"
        with open(mount / "log", "ab") as file:
            file.write(b"+new")
        assert (other_mount / "log").read_bytes() == b"restored+new"
        with pytest.raises(OSError) as failure:
            os.pread(descriptor, 1, 0)
        assert failure.value.errno == errno.EIO
    finally:
        with suppress(OSError):
            os.close(descriptor)


def test_mount_stays_if_the_shard_loses_nothing(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    mount = cluster.mount()
    (mount / "directory").mkdir()
    instance_ids = wait_until(lambda: cluster.list_instance_ids(mount.path), "the client is listed")
    names = cluster.list_node_names("storage")
    cluster.kill_nodes(*names)
    lose_disks_and_accept(cluster, names)
    (mount / "directory" / "new").mkdir()
    new_ids = wait_until(lambda: cluster.list_instance_ids(mount.path), "the client is listed")
    assert new_ids == instance_ids
