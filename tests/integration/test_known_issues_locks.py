"""Open bugs of lock holders whose mount fails. Each test asserts the correct behavior."""

import subprocess
from contextlib import ExitStack

import pytest

from harness import Cluster
from harness.mount import Mount
from harness.waiting import DEFAULT_TIMEOUT_S
from test_lost_locks import run_increments

INCREMENT_SCRIPT = 'value=$(cat "$0"); echo locked; read line; echo $((value + 1)) > "$0"'


@pytest.mark.xfail(reason="a mount knows no locks of its predecessor", strict=False)
def test_lock_holder_loses_no_update_through_a_new_mount(cluster: Cluster) -> None:
    mount, remote_mount = cluster.mount(), cluster.mount()
    (mount / "counter").write_text("0\n")
    command = ["flock", f"{mount.path}/lock", "sh", "-ec", INCREMENT_SCRIPT, str(mount / "counter")]
    with (
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder,
        ExitStack() as stack,
    ):
        assert holder.stdout is not None and holder.stdout.readline() == b"locked\n"
        mount.process.terminate()
        mount.process.wait()
        run_increments([remote_mount.path])
        new_mount = Mount(mount.path, cluster.spawn("mount", mount.path))
        stack.callback(new_mount.kill)
        new_mount.wait_until_mounted()
        holder.communicate(b"\n", timeout=DEFAULT_TIMEOUT_S)
    assert int((remote_mount / "counter").read_text()) == (2 if holder.returncode == 0 else 1)
