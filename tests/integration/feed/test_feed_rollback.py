"""The feed after `node accept-loss` has discarded records that consumers had read."""

import os
import re
import signal
import sys
from contextlib import ExitStack
from pathlib import Path
from subprocess import PIPE, Popen
from typing import Any

import pytest

from epochfs import Client, Feed, FeedReader
from cluster_map.test_cluster_identity import (
    MINIMAL_CLUSTER_OPTIONS,
    roll_back_storage,
    write_files,
)
from feed.test_feed_paths import get_lag
from harness import Cluster
from metadata.test_accepted_metadata_loss import lose_disks_and_accept
from stored_cluster import CLUSTER_OPTIONS, force_checkpoint_and_feed_archive


@pytest.fixture
def cluster(unstarted_cluster: Cluster) -> Cluster:
    unstarted_cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    unstarted_cluster.run("feed", "register", "reader")
    return unstarted_cluster


def create_symlinks(cluster: Cluster, *paths: str) -> None:
    with Client(cluster.config_path) as client:
        for path in paths:
            client.symlink("target", path)


def read_through_name(reader: FeedReader, name: str) -> list[dict[str, Any]]:
    records: list[dict[str, Any]] = []
    while not records or records[-1].get("name") != name:
        batch = reader.read_batch(timeout=60)
        assert batch, f"no record has name={name}"
        records += batch
    return records


def test_no_feed_record_number_is_reused_after_an_accepted_loss(cluster: Cluster) -> None:
    with roll_back_storage(cluster):
        write_files(cluster, "old")
        lost_numbers = {record["record"] for record in cluster.read_feed("reader")}
    write_files(cluster)
    assert lost_numbers.isdisjoint(record["record"] for record in cluster.read_feed("reader"))


def test_error_names_the_command_that_skips_a_lost_archive(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*CLUSTER_OPTIONS)
    cluster.run("feed", "register", "reader")
    with Client(cluster.config_path) as client:
        force_checkpoint_and_feed_archive(cluster, client)
    names = cluster.list_node_names("storage")
    cluster.kill_nodes(*names)
    lose_disks_and_accept(cluster, names)
    commands: list[str] = []
    arguments = "feed", "read", "reader", "--type", "rollback"
    while (result := cluster.run(*arguments, check=False)).returncode != 0:
        advice = re.search(r"`epochfs (feed ack .*)`", result.stderr)
        assert advice and advice[1] not in commands, result.stderr
        commands.append(advice[1])
        cluster.run(*advice[1].split())
    assert commands and "rollback" in result.stdout


def test_cursor_of_a_lost_record_skips_no_new_record(cluster: Cluster) -> None:
    create_symlinks(cluster, "/kept")
    with roll_back_storage(cluster):
        create_symlinks(cluster, "/lost-0", "/lost-1")
        cursor = cluster.read_feed("reader")[-1]["record"]
    create_symlinks(cluster, "/0", "/1", "/2")
    records = cluster.read_feed("reader", "--shard", "0", "--from", str(cursor + 1))
    assert [record.get("name") for record in records] == [None, "0", "1", "2"]
    assert (records[0]["type"], records[0]["previous_record"]) == ("rollback", 1)
    assert cluster.read_feed("reader", "--type", "write", "--under", "/other") == records[:1]

    cluster.restart_nodes("metadata-0")
    assert cluster.read_feed("reader")[1:] == records
    assert get_lag(cluster, "reader") == 5
    cluster.run("feed", "ack", "reader", "--shard", 0, "--through", cursor)
    assert cluster.read_feed("reader") == records
    assert get_lag(cluster, "reader") == 4


@pytest.mark.parametrize("should_repeat_rename", [False, True])
def test_open_reader_continues_without_the_lost_directory_names(
    cluster: Cluster, should_repeat_rename: bool
) -> None:
    with Client(cluster.config_path) as client:
        client.mkdir("/kept")
    with Feed(cluster.config_path) as feed, feed.open_reader("reader", paths=True) as reader:
        with roll_back_storage(cluster), Client(cluster.config_path) as client:
            client.rename("/kept", "/lost")
            client.symlink("target", "/lost/old")
            assert read_through_name(reader, "old")[-1]["path"] == "/lost/old"
        paths = [f"/kept/{index}" for index in range(3)]
        create_symlinks(cluster, *paths)
        if should_repeat_rename:
            with Client(cluster.config_path) as client:
                client.rename("/kept", "/lost")
            paths += ["/kept", "/lost/last"]
            create_symlinks(cluster, paths[-1])
        records = read_through_name(reader, os.path.basename(paths[-1]))
        assert [record.get("path") for record in records] == [None, *paths]


def test_indexer_refuses_a_database_with_lost_changes(cluster: Cluster, tmp_path: Path) -> None:
    command = "feed", "index", "reader", "--database", tmp_path / "index", "--until-current"
    cluster.run(*command)
    with roll_back_storage(cluster):
        create_symlinks(cluster, "/lost")
        cluster.run(*command)
    create_symlinks(cluster, "/0", "/1")
    assert "rolled back to record=0" in cluster.run(*command, check=False).stderr
    os.remove(tmp_path / "index")
    cluster.run("feed", "deregister", "reader")
    cluster.run(*command)


def test_shard_that_is_added_after_a_loss_starts_at_record_1(cluster: Cluster) -> None:
    with roll_back_storage(cluster):
        create_symlinks(cluster, "/lost")
    cluster.run("shard", "add", "--count", 1)
    with Feed(cluster.config_path) as feed:
        assert feed.get_last_records()[1] == 0


def test_rollback_to_an_earlier_lease_holder_is_no_takeover(cluster: Cluster) -> None:
    create_symlinks(cluster, "/kept")
    with Feed(cluster.config_path) as feed, feed.open_reader("reader") as reader:
        reader.acknowledge_batch(next(iter(reader)))
    with ExitStack() as stack:
        with roll_back_storage(cluster):
            create_symlinks(cluster, "/lost")
            feed = stack.enter_context(Feed(cluster.config_path))
            reader = stack.enter_context(feed.open_reader("reader"))
            reader.acknowledge_batch(next(iter(reader)))
        batch = next(iter(reader))
        assert [record["type"] for record in batch] == ["rollback"]
        reader.acknowledge_batch(batch)
    assert get_lag(cluster, "reader") == 0


def test_records_that_a_restored_lease_holder_consumes_are_a_takeover(cluster: Cluster) -> None:
    program = """
import sys, epochfs
with epochfs.Feed(sys.argv[1]) as feed:
    for _ in sys.stdin:
        with feed.open_reader("reader") as reader:
            reader.acknowledge_batch(next(iter(reader)))
        print(flush=True)
"""
    create_symlinks(cluster, "/kept")
    with ExitStack() as stack:
        command = [sys.executable, "-c", program, str(cluster.config_path)]
        environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
        predecessor = Popen(command, env=environment, stdin=PIPE, stdout=PIPE, bufsize=0)
        stack.enter_context(predecessor)
        stack.callback(predecessor.kill)
        assert predecessor.stdin is not None
        assert predecessor.stdout is not None
        predecessor.stdin.write(b"\n")
        assert predecessor.stdout.readline() == b"\n"
        with roll_back_storage(cluster):
            predecessor.send_signal(signal.SIGSTOP)
            create_symlinks(cluster, "/lost")
            feed = stack.enter_context(Feed(cluster.config_path))
            with feed.open_reader("reader") as reader:
                reader.acknowledge_batch(next(iter(reader)))
            predecessor.send_signal(signal.SIGCONT)
        assert predecessor.communicate(b"\n", timeout=60)[0] == b"\n"
        with pytest.raises(OSError, match="has taken over"), feed.open_reader("reader") as reader:
            reader.read_batch(1)
