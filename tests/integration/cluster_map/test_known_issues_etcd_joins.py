"""An open bug of concurrent joins to etcd. The test asserts the correct behavior."""

import shutil
from pathlib import Path

import pytest

from cluster_map.test_etcd_join_lock import (
    JOIN_LOCK_TIMEOUT_S,
    NAMES,
    remove_member_and_abandon_lock,
    wait_until_joined,
)
from harness import Cluster, wait_until


@pytest.mark.long_scenario
# Not strict: the other member can join after the stall.
@pytest.mark.xfail(
    reason="the lock times out during the stall",
    raises=(AssertionError, TimeoutError),
    strict=False,
)
def test_member_that_stalls_in_its_join_joins_beside_another(
    cluster: Cluster, tmp_path: Path
) -> None:
    wrapper_path, marker_path = tmp_path / "etcd", tmp_path / "started"
    stall = f'{shutil.which("sleep")} {JOIN_LOCK_TIMEOUT_S + 5}'
    wrapper_path.write_text(
        f'#!/bin/sh\n: >{marker_path}\n{stall}\nexec {shutil.which("etcd")} "$@"\n'
    )
    wrapper_path.chmod(0o755)
    remove_member_and_abandon_lock(cluster)
    cluster.start_nodes("etcd-0", environment={"PATH": str(tmp_path)})
    wait_until(marker_path.exists, "etcd-0 has the lock")
    cluster.start_nodes("etcd-1")
    wait_until_joined(cluster, *NAMES)
