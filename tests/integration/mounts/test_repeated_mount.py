"""A second mount command for one directory."""

import fcntl

from harness import Cluster
from harness.program import DeferredCommand


def test_repeated_mount_is_refused_and_fences_nobody(shared_cluster: Cluster) -> None:
    mount = shared_cluster.mount()
    with open(mount / "lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        unmount = DeferredCommand("fusermount3", "-uz", mount.path)
        try:
            result = shared_cluster.run("mount", "--detach", mount.path, check=False)
            assert result.returncode != 0 and "is already mounted" in result.stderr
            with open(mount / "other", "w") as other_file:
                fcntl.flock(other_file, fcntl.LOCK_EX)
        finally:
            unmount.run()
