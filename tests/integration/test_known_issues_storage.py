"""An open limit of storage after three faults in one group. See journal/negative-answers.md. The
test has to hit a short interval, so it is not strict."""

import os
import threading
import time
from contextlib import suppress

import pytest

from harness import Cluster
from test_cluster_identity import MINIMAL_CLUSTER_OPTIONS
from test_lost_records import CONTENT, NODE_NAMES, becomes_redundant, damage_record


@pytest.mark.xfail(
    reason="an erased member cannot prove a record unacknowledged",
    raises=AssertionError,
    strict=False,
)
def test_damaged_unacknowledged_record_leaves_no_group_degraded(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    mount = cluster.mount()
    descriptor = os.open(mount / "file", os.O_CREAT | os.O_WRONLY)
    os.write(descriptor, b"acknowledged")
    cluster.pause_nodes(*NODE_NAMES[1:])

    def write_record() -> None:
        with suppress(OSError):
            os.write(descriptor, CONTENT)
        with suppress(OSError):
            os.close(descriptor)

    writer = threading.Thread(target=write_record)
    writer.start()
    time.sleep(2.5)  # A marker follows the record after 1 s.
    mount.kill()
    writer.join()
    cluster.kill_nodes(*NODE_NAMES)
    damage_record(cluster, "storage-0")
    cluster.erase_nodes("storage-1")
    cluster.start_nodes(*NODE_NAMES)
    has_recovered = becomes_redundant(cluster)
    cluster.kill_nodes("storage-0")  # The operator's remedy must work in either case.
    cluster.erase_nodes("storage-0")
    cluster.start_nodes("storage-0")
    cluster.wait_until_healthy()
    assert has_recovered
