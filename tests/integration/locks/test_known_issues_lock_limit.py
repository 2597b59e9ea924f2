"""The users of a mount share one limit on locked files."""

import fcntl
import subprocess
import sys
from contextlib import ExitStack
from subprocess import PIPE

import pytest

from cluster_map.test_cluster_identity import MINIMAL_CLUSTER_OPTIONS
from harness import Cluster
from mounts.test_mount_permissions import USER_ID

MAX_LOCKED_FILE_COUNT = 65_536
PROCESS_COUNT = 8
LOCK_SCRIPT = f"""
import contextlib, fcntl, os, resource, sys
from concurrent.futures import ThreadPoolExecutor
def lock_file(_):
    with contextlib.suppress(OSError):
        fcntl.flock(os.open(".", os.O_TMPFILE | os.O_RDWR), fcntl.LOCK_SH)
resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
list(ThreadPoolExecutor(8).map(lock_file, range({MAX_LOCKED_FILE_COUNT // PROCESS_COUNT})))
print(flush=True)
sys.stdin.read()
"""


@pytest.mark.long_scenario
@pytest.mark.xfail(reason="the shard limits a session, not a user", raises=OSError)
def test_locks_of_one_user_leave_locks_for_another(unstarted_cluster: Cluster) -> None:
    unstarted_cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    mount = unstarted_cluster.mount()
    command = [sys.executable, "-c", LOCK_SCRIPT]
    with ExitStack() as stack:
        holders = [
            stack.enter_context(
                subprocess.Popen(command, cwd=mount.path, user=USER_ID, stdin=PIPE, stdout=PIPE)
            )
            for _ in range(PROCESS_COUNT)
        ]
        stack.callback(mount.kill)  # Closing the files would take as long as locking them.
        for holder in holders:
            if not (holder.stdout and holder.stdout.readline()):
                pytest.fail("a lock holder has exited")
        with open(mount / "other", "wb") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
