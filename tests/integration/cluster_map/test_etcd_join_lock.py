"""Two etcd members join at once. etcd exits if the membership changes during its start."""

import json
import shutil
import time
from contextlib import suppress
from pathlib import Path

from commands.test_cluster import read_etcd_member_ids
from harness import Cluster, create_etcd_tls_context, fetch_url, wait_until

JOIN_LOCK_TIMEOUT_S = 20
NAMES = ("etcd-0", "etcd-1")


def remove_member_and_abandon_lock(cluster: Cluster) -> None:
    """Remove etcd-1, so that its join changes the member count. etcd-0 exits with the lock."""
    request = json.dumps({"ID": read_etcd_member_ids(cluster, "etcd-2")["etcd-1"]}).encode()
    url = f"https://{cluster.get_node('etcd-2').address}/v3/cluster/member/remove"

    def remove_member() -> bool:
        with suppress(OSError):  # The request fails during an election.
            fetch_url(url, request, create_etcd_tls_context(cluster.key_directory))
        return "etcd-1" not in read_etcd_member_ids(cluster, "etcd-2")

    cluster.kill_nodes(*NAMES)
    cluster.erase_nodes(*NAMES)
    result = cluster.run("serve", "--name", "etcd-0", check=False, environment={"PATH": "/missing"})
    assert "execute etcd" in result.stderr
    wait_until(remove_member, "etcd-1 is removed")


def wait_until_joined(cluster: Cluster, *names: str) -> None:
    def have_joined() -> bool:
        for name in names:
            assert cluster.get_node(name).pid is not None, f"{name} has exited"
        return set(names) <= read_etcd_member_ids(cluster, "etcd-2").keys()

    wait_until(have_joined, f"{names} have joined etcd")


def test_lock_does_not_time_out_during_a_later_attempt(cluster: Cluster, tmp_path: Path) -> None:
    """The etcd of etcd-0 is starting when the timeout of its first attempt expires."""
    wrapper_path = tmp_path / "etcd"
    wrapper_path.write_text(
        f'#!/bin/sh\n{shutil.which("sleep")} 10\nexec {shutil.which("etcd")} "$@"\n'
    )
    wrapper_path.chmod(0o755)
    remove_member_and_abandon_lock(cluster)
    cluster.start_nodes("etcd-1")
    time.sleep(JOIN_LOCK_TIMEOUT_S - 6)
    cluster.start_nodes("etcd-0", environment={"PATH": str(tmp_path)})
    wait_until_joined(cluster, *NAMES)


def test_lock_of_a_member_that_never_returns_times_out(cluster: Cluster) -> None:
    remove_member_and_abandon_lock(cluster)
    cluster.start_nodes("etcd-1")
    wait_until_joined(cluster, "etcd-1")
