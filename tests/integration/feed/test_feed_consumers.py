"""Keys, processes and threads that use one feed consumer."""

import errno
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from checker.faults import has_problem
from epochfs import Client, Feed
from epochfs._library import Handle
from harness import Cluster, wait_until
from harness.program import REPOSITORY_DIRECTORY
from mounts.test_mount_eviction import get_errno

PAUSED_CONSUMER_PROGRAM = """
import errno, os, signal, sys
from epochfs import Feed
with Feed(sys.argv[1]) as feed:
    feed.acknowledge_records("paused", 0, 1)
    os.kill(os.getpid(), signal.SIGSTOP)
    for call in (
        lambda: feed.acknowledge_records("paused", 0, 5),
        lambda: feed.open_reader("paused").read_batch(timeout=60),
    ):
        try:
            call()
        except OSError as error:
            print(errno.errorcode[error.errno])
"""
REREGISTERING_CONSUMER_PROGRAM = """
import errno, os, signal, sys
from epochfs import Client, Feed
with Feed(sys.argv[1]) as feed:
    feed.acknowledge_records("paused", 0, 1)
    os.kill(os.getpid(), signal.SIGSTOP)
    try:
        feed.acknowledge_records("paused", 0, 5)
    except OSError as error:
        print(errno.errorcode[error.errno])
    feed.deregister_consumer("paused")
    feed.register_consumer("paused")
    with Client(sys.argv[1]) as client:
        for name in ("/acknowledged", "/retained"):
            client.symlink("target", name)
    feed.acknowledge_records("paused", 0, feed.get_last_records()[0] - 1)
"""


def add_records(cluster: Cluster, consumer_name: str, count: int = 5) -> list[dict[str, Any]]:
    """Add `count` records to shard 0, and return the consumer's backlog."""
    with Client(cluster.config_path) as client:
        for index in range(count):
            client.symlink("target", f"/{consumer_name}-{index}")
    return cluster.read_feed(consumer_name)


def run_acknowledge(cluster: Cluster, name: str, record: int, *options: str | Path) -> str:
    """Return the error message, which is empty after a success."""
    arguments = "feed", "ack", name, "--shard", "0", "--through", str(record), *options
    result = cluster.run(*arguments, check=False)
    assert (result.returncode == 0) == (result.stderr == "")
    return result.stderr


def test_only_its_key_or_an_administrator_changes_a_consumer(cluster: Cluster) -> None:
    owner, other = (("--config", cluster.create_key(name, "consumer")) for name in ("own", "other"))
    cluster.run("feed", "register", "owned", *owner)
    records = add_records(cluster, "owned")
    cluster.restart_nodes(*cluster.list_node_names("metadata"))
    for options in (other, ("--config", cluster.config_path)):
        assert "belongs to key=own" in run_acknowledge(cluster, "owned", 5, *options)
        for command in ("register", "deregister"):
            result = cluster.run("feed", command, "owned", *options, check=False)
            assert "belongs to key=own" in result.stderr
    assert cluster.read_feed("owned") == records

    assert not run_acknowledge(cluster, "owned", 1, *owner)
    assert not run_acknowledge(cluster, "owned", 2, "--admin")
    cluster.run("feed", "register", "owned", "--key", "other")
    assert "belongs to key=other" in run_acknowledge(cluster, "owned", 5, *owner)
    assert not run_acknowledge(cluster, "owned", 3, *other)
    assert cluster.read_feed("owned") == records[3:]
    cluster.run("feed", "deregister", "owned", "--admin")
    assert cluster.run_json("feed", "list") == []


def test_commands_with_one_name_and_key_share_a_cursor(cluster: Cluster) -> None:
    """Each command is a new process, so a second script sends the same requests as the first."""
    cluster.run("feed", "register", "script")
    records = add_records(cluster, "script")
    run_acknowledge(cluster, "script", 1)
    run_acknowledge(cluster, "script", 5)
    assert cluster.read_feed("script") == records[5:]


def test_workers_with_different_keys_share_a_consumer(cluster: Cluster) -> None:
    configs = [cluster.create_key(name, "consumer") for name in ("host1", "host2", "host")]
    cluster.run("feed", "register", "shared", "--key", "host1,host2")
    add_records(cluster, "shared")
    assert not run_acknowledge(cluster, "shared", 1, "--config", configs[0])
    assert not run_acknowledge(cluster, "shared", 2, "--config", configs[1])
    assert "belongs to" in run_acknowledge(cluster, "shared", 3, "--config", configs[2])
    assert cluster.run("feed", "register", "shared", "--key", "a,", check=False).returncode == 1


def test_paused_consumer_is_fenced_across_a_restart_of_the_shard(cluster: Cluster) -> None:
    cluster.run("feed", "register", "paused")
    records = add_records(cluster, "paused")
    command = [sys.executable, "-c", PAUSED_CONSUMER_PROGRAM, str(cluster.config_path)]
    with subprocess.Popen(
        command, cwd=REPOSITORY_DIRECTORY / "python", stdout=subprocess.PIPE, text=True
    ) as process:
        try:
            assert os.WIFSTOPPED(os.waitpid(process.pid, os.WUNTRACED)[1])
            with Feed(cluster.config_path) as successor:
                successor.acknowledge_records("paused", 0, 3)
            cluster.restart_nodes(*cluster.list_node_names("metadata"))
            process.send_signal(signal.SIGCONT)
            assert process.communicate(timeout=120)[0].split() == ["EBUSY", "EBUSY"]
        finally:
            process.kill()
    assert cluster.read_feed("paused") == records[3:]


def test_fenced_consumer_acknowledges_after_a_new_registration(cluster: Cluster) -> None:
    cluster.run("feed", "register", "paused")
    add_records(cluster, "paused")
    command = [sys.executable, "-c", REREGISTERING_CONSUMER_PROGRAM, str(cluster.config_path)]
    with subprocess.Popen(
        command, cwd=REPOSITORY_DIRECTORY / "python", stdout=subprocess.PIPE, text=True
    ) as process:
        try:
            assert os.WIFSTOPPED(os.waitpid(process.pid, os.WUNTRACED)[1])
            with Feed(cluster.config_path) as successor:
                successor.acknowledge_records("paused", 0, 3)
            process.send_signal(signal.SIGCONT)
            assert process.communicate(timeout=120)[0].split() == ["EBUSY"]
        finally:
            process.kill()
    assert process.returncode == 0
    assert [record["name"] for record in cluster.read_feed("paused")] == ["retained"]


def test_idle_connection_keeps_its_consumer_until_it_is_unreachable(cluster: Cluster) -> None:
    feed = Feed(cluster.config_path)
    feed.register_consumer("idle")
    records = add_records(cluster, "idle")
    feed.acknowledge_records("idle", 0, 1)
    with Feed(cluster.config_path) as second_feed:
        with pytest.raises(OSError) as failure:
            second_feed.acknowledge_records("idle", 0, 5)
        assert failure.value.errno == errno.EBUSY
        assert cluster.read_feed("idle") == records[1:]
        del feed
        second_feed.acknowledge_records("idle", 0, 5)


def test_reader_holds_a_shard_before_its_first_acknowledgement(cluster: Cluster) -> None:
    with Feed(cluster.config_path) as feed, Feed(cluster.config_path) as second_feed:
        feed.register_consumer("reading")
        add_records(cluster, "reading")
        with feed.open_reader("reading") as reader:
            assert reader.read_batch(timeout=60)
            error_number = get_errno(lambda: second_feed.acknowledge_records("reading", 0, 5))
            assert error_number == errno.EBUSY


def test_idle_reader_holds_an_added_shard_until_it_is_closed(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--metadata-servers", 1, "--storage-nodes", 3)
    with Feed(cluster.config_path) as feed, Feed(cluster.config_path) as second_feed:
        feed.register_consumer("reading")
        with feed.open_reader("reading", worker_index=1, worker_count=2):
            cluster.run("shard", "add", "--count", 2)
            assert len(feed.get_last_records()) == len(second_feed.get_last_records()) == 3
            time.sleep(3)  # The reader retries a starting shard at intervals of up to 250 ms.
            error_number = get_errno(lambda: second_feed.acknowledge_records("reading", 1, 0))
            assert error_number == errno.EBUSY
            second_feed.acknowledge_records("reading", 2, 0)  # Another worker's shard.
        second_feed.acknowledge_records("reading", 1, 0)


def test_library_calls_wait_through_an_outage(cluster: Cluster) -> None:
    """FeedServiceTest.CallsWaitThroughALongOutage has an outage of minutes."""
    with ThreadPoolExecutor() as executor, Feed(cluster.config_path) as feed:
        feed.register_consumer("waiting")
        records = add_records(cluster, "waiting")
        names = cluster.list_node_names("metadata")
        cluster.kill_nodes(*names)
        try:
            acknowledgement = executor.submit(feed.acknowledge_records, "waiting", 0, 0)
            read = executor.submit(feed.open_reader("waiting").read_batch, timeout=300)
            wait_until(lambda: has_problem(cluster, "metadata_server_down"), "a server is down")
        finally:
            cluster.start_nodes(*names)
        acknowledgement.result()
        assert list(read.result() or []) == records


def test_feed_command_waits_through_an_outage(cluster: Cluster) -> None:
    cluster.run("feed", "register", "waiting")
    add_records(cluster, "waiting")
    names = cluster.list_node_names("metadata")
    cluster.kill_nodes(*names)
    try:
        command = cluster.spawn("feed", "ack", "waiting", "--shard", "0", "--through", "1")
        wait_until(lambda: has_problem(cluster, "metadata_server_down"), "a server is down")
    finally:
        cluster.start_nodes(*names)
    assert command.wait(timeout=120) == 0


def test_threads_share_a_reader(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    collect_values = Handle.collect_values

    def collect_values_and_sleep(*arguments: Any) -> list[bytes]:
        values = collect_values(*arguments)
        time.sleep(0.5 if values else 0)  # Lets the other thread's read end without a batch.
        return values

    with Feed(cluster.config_path) as feed, ThreadPoolExecutor() as executor:
        feed.register_consumer("shared")
        expected_records = add_records(cluster, "shared")
        reader = feed.open_reader("shared")
        monkeypatch.setattr(Handle, "collect_values", collect_values_and_sleep)
        records: list[dict[str, Any]] = []
        for _ in range(60):
            for batch in executor.map(reader.read_batch, [0.2, 0.2]):
                records += batch or []
            if records:
                break
        assert records == expected_records
