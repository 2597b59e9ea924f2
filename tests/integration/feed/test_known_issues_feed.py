"""Open limits of the change feed. See journal/bugs/feed-open-limits.md."""

import os
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from checker.faults import get_active_node
from cluster_map.test_cluster_identity import MINIMAL_CLUSTER_OPTIONS, roll_back_storage
from epochfs import Client
from feed.test_feed_closes import list_closes
from feed.test_feed_consumers import add_records, run_acknowledge
from feed.test_feed_rollback import create_symlinks
from feed.test_stopped_consumers import SpaceFiller
from harness import EPOCHFS, Cluster, wait_until
from harness.program import make_environment
from harness.system_calls import check_result, libc
from harness.waiting import DEFAULT_TIMEOUT_S

MNT_FORCE, MNT_DETACH = 1, 2


@pytest.mark.xfail(reason="a backlog that fills the feed pool gives ENOSPC", raises=AssertionError)
def test_stopped_consumer_blocks_no_rename(cluster: Cluster) -> None:
    cluster.run("feed", "register", "stopped")
    cluster.run("pool", "set-quota", "feed", "64KiB")
    with Client(cluster.config_path) as client:
        filler = SpaceFiller(client, "/directory")
        deadline = time.monotonic() + DEFAULT_TIMEOUT_S
        while time.monotonic() < deadline:
            assert filler.try_rename()


@pytest.mark.xfail(reason="no flush says whether it is the last one", raises=AssertionError)
def test_writer_that_ends_directly_after_a_forced_unmount_is_evicted(cluster: Cluster) -> None:
    cluster.run("feed", "register", "closes")
    mount = cluster.mount()
    descriptor = os.open(mount / "file", os.O_WRONLY | os.O_CREAT)
    os.close(os.dup(descriptor))
    mount.pause()
    try:
        # A child process would wait for the flush of its inherited descriptor.
        check_result(libc.umount2(bytes(mount.path), MNT_FORCE | MNT_DETACH))
        libc.close(descriptor)  # It fails with ENOTCONN.
    finally:
        mount.resume()
    assert wait_until(lambda: list_closes(cluster), "the file ends") == [("/file", "evicted", 0)]


@pytest.mark.xfail(reason="each command is a new process", raises=AssertionError)
def test_second_script_deletes_no_record_of_a_running_one(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    cluster.run("feed", "register", "script")
    records = add_records(cluster, "script")
    script = '"$@" ack script --shard 0 --through 1; echo; read line; "$@" read script'
    command = ["sh", "-c", script, "sh", str(EPOCHFS), "feed"]
    environment = make_environment({"EPOCHFS_CONFIG": str(cluster.config_path)})
    with subprocess.Popen(
        command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
    ) as first:
        assert first.stdout is not None and first.stdout.readline() == b"\n"
        run_acknowledge(cluster, "script", records[-1]["record"])
        assert len(first.communicate(b"\n")[0].splitlines()) == len(records) - 1


@pytest.mark.xfail(reason="all three disks have lost the change", raises=AssertionError)
def test_change_of_a_delivered_record_survives_an_accepted_loss(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    cluster.run("feed", "register", "reader")
    with roll_back_storage(cluster):
        create_symlinks(cluster, "/delivered")
        names = [record["name"] for record in cluster.read_feed("reader")]
    with Client(cluster.config_path) as client:
        assert client.listdir("/") == names


# Not strict: a keepalive can pass the later time to the other shard first.
@pytest.mark.xfail(reason="the times are the highest of all", raises=AssertionError, strict=False)
def test_record_advances_the_ctime_of_a_split_directory(
    unstarted_cluster: Cluster, tmp_path: Path
) -> None:
    def is_split() -> bool:
        client.symlink("target", "/temporary")  # Only a directory in use splits.
        client.unlink("/temporary")
        return bool(cluster.run_json("info", "/")["split_count"])

    cluster = unstarted_cluster
    library_path, source_path = tmp_path / "clock_skew.so", Path(__file__).with_name("clock_skew.c")
    subprocess.run(["clang-19", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    cluster.write_small_config()
    config = cluster.config_path.read_text()
    cluster.config_path.write_text(f"directory_split_entries = 100\n{config}")
    environment = {"LD_PRELOAD": str(library_path), "CLOCK_SKEW_DIRECTORY": str(tmp_path)}
    cluster.start_all(environment=environment)
    with Client(cluster.config_path) as client, ExitStack() as stack:
        for index in range(150):
            client.symlink("target", f"/old-{index}")
        wait_until(is_split, "the root is split")
        cluster.run("feed", "register", "reader")
        # A client would pass the time of one shard to the other, so each makes one change.
        writers = [stack.enter_context(Client(cluster.config_path)) for _ in range(12)]
        for writer in writers:
            writer.listdir("/")
        (tmp_path / str(cluster.get_node(get_active_node(cluster, "metadata")).pid)).touch()
        for index, writer in enumerate(writers):
            writer.symlink("target", f"/{index}")
    ctimes = {
        int(record["name"]): max(
            row["ctime"] for row in [*record.get("other_inodes", []), *record.get("partitions", [])]
        )
        for record in cluster.read_feed("reader", "--type", "symlink")
    }
    assert sorted(ctimes, key=ctimes.__getitem__) == sorted(ctimes)
