"""Key files that root replaces stay readable for the service user."""

import os

import pytest

from harness import Cluster

SERVICE_USER_ID = 65534


@pytest.mark.skipif(os.geteuid() != 0, reason="chown requires root")
def test_replaced_keys_keep_their_owner(cluster: Cluster) -> None:
    cluster.stop_all()
    for path in [cluster.key_directory, *cluster.key_directory.iterdir()]:
        os.chown(path, SERVICE_USER_ID, SERVICE_USER_ID)
    cluster.run("cluster", "replace-keys", cluster.directory)
    assert {path.stat().st_uid for path in cluster.key_directory.iterdir()} == {SERVICE_USER_ID}


@pytest.mark.skipif(os.geteuid() != 0, reason="chown requires root")
def test_replaced_keys_keep_their_readers_in_a_directory_of_root(cluster: Cluster) -> None:
    cluster.stop_all()
    cases = [
        ("server.key", SERVICE_USER_ID, 0o600, 0o600),
        ("client.key", 0, 0o640, 0o640),
        ("admin.key", 0, 0o644, 0o600),
    ]
    for name, user_id, mode, _ in cases:
        os.chown(cluster.key_directory / name, user_id, SERVICE_USER_ID)
        os.chmod(cluster.key_directory / name, mode)
    cluster.run("cluster", "replace-keys", cluster.directory)
    for name, user_id, _, expected_mode in cases:
        status = (cluster.key_directory / name).stat()
        assert (status.st_uid, status.st_gid) == (user_id, SERVICE_USER_ID)
        assert status.st_mode & 0o777 == expected_mode
