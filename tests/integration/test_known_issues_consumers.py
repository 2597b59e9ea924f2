"""Open bugs of feed consumers and commands. See journal/consumer-open-limits.md."""

import errno
import time

import pytest

from epochfs import Feed
from harness import Cluster
from test_feed_consumers import add_records
from test_mount_eviction import get_errno


@pytest.mark.xfail(reason="a read takes no lease", raises=AssertionError, strict=True)
def test_reader_holds_a_shard_before_its_first_acknowledgement(cluster: Cluster) -> None:
    with Feed(cluster.config_path) as feed, Feed(cluster.config_path) as second_feed:
        feed.register_consumer("reading")
        add_records(cluster, "reading")
        with feed.open_reader("reading") as reader:
            assert reader.read_batch(timeout=60)
            error_number = get_errno(lambda: second_feed.acknowledge_records("reading", 0, 5))
            assert error_number == errno.EBUSY


@pytest.mark.long_scenario
@pytest.mark.xfail(reason="a command retries for 60 s", raises=AssertionError, strict=False)
def test_feed_command_waits_through_a_long_outage(cluster: Cluster) -> None:
    cluster.run("feed", "register", "waiting")
    add_records(cluster, "waiting")
    names = cluster.list_node_names("metadata")
    cluster.kill_nodes(*names)
    try:
        command = cluster.spawn("feed", "ack", "waiting", "--shard", "0", "--through", "1")
        time.sleep(70)
    finally:
        cluster.start_nodes(*names)
    assert command.wait(timeout=120) == 0
