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
