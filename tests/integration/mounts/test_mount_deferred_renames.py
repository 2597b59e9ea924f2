"""A rename that waits for a shard or a client does not hold the kernel's rename lock."""

import errno
import itertools
import os
import random
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import contextmanager, nullcontext
from pathlib import Path

import pytest

from harness import Cluster, Mount

DEFERRAL_TIMEOUT_S = 1.0  # Twice the delay after which a shard defers a rename.


@contextmanager
def hold_stream(path: Path) -> Iterator[None]:
    """Append "x", and keep the file open in another process."""
    command = ["sh", "-c", 'exec 3>>"$0"; printf x >&3; echo; read line', str(path)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        assert writer.stdout is not None
        writer.stdout.readline()
        yield


def rename_during_pause(paused_mount: Mount, source: Path, target: Path) -> Future[None]:
    with ThreadPoolExecutor() as executor:
        paused_mount.process.send_signal(signal.SIGSTOP)
        rename = executor.submit(os.rename, source, target)
        wait([rename], timeout=DEFERRAL_TIMEOUT_S)
        paused_mount.resume()
    return rename


def test_rename_of_a_file_does_not_wait_for_an_unrelated_shard(cluster: Cluster) -> None:
    """A directory's rename needs every shard while the feed has a consumer."""
    cluster.run("feed", "register", "reader")
    mount = cluster.mount()
    servers = [shard["server"] for shard in cluster.get_status()["shards"]]
    directories = []
    for index in range(64):
        (mount / str(index)).mkdir()
        if cluster.run_json("info", f"/{index}")["shard"] == 0:
            directories.append(mount / str(index))
        if len(directories) == 2:
            break
    assert len(directories) == 2
    source, destination = directories
    (mount / "file").touch()
    paused_names = [*cluster.list_node_names("map"), servers[-1]]  # No failover can start.
    with ThreadPoolExecutor() as executor:
        cluster.pause_nodes(*paused_names)
        try:
            directory_rename = executor.submit(os.rename, source, destination / "directory")
            time.sleep(0.3)
            rename = executor.submit(os.rename, mount / "file", destination / "file")
            finished, _ = wait([rename], timeout=2)
        finally:
            cluster.resume_nodes(*paused_names)
    assert finished
    rename.result()
    directory_rename.result()
    assert sorted(os.listdir(destination)) == ["directory", "file"]


def check_other_rename_is_not_blocked(cluster: Cluster, is_source_written: bool) -> None:
    mount, dead_mount = cluster.mount(), cluster.mount()
    for name in ("a", "b", "c", "d"):
        (mount / name).mkdir()
        (mount / name / "file").write_text(name)
    assert not (dead_mount / "b" / "new").exists()
    stream = hold_stream(dead_mount / "a" / "file") if is_source_written else nullcontext()
    with stream, ThreadPoolExecutor() as executor:
        dead_mount.pause()
        try:
            blocked_rename = executor.submit(os.rename, mount / "a" / "file", mount / "b" / "new")
            time.sleep(0.3)
            executor.submit(os.rename, mount / "c" / "file", mount / "d" / "file").result(60)
            assert not blocked_rename.done()
        finally:
            dead_mount.resume()
    blocked_rename.result()
    assert (mount / "b" / "new").read_text() == ("ax" if is_source_written else "a")
    assert os.listdir(mount / "a") == []
    assert cluster.get_status()["recent_evictions"] == []


def test_rename_does_not_wait_for_the_dead_client_of_another(cluster: Cluster) -> None:
    check_other_rename_is_not_blocked(cluster, is_source_written=False)


@pytest.mark.xfail(reason="the lookup waits under the kernel's rename lock", raises=AssertionError)
def test_rename_does_not_wait_for_the_dead_writer_of_another(cluster: Cluster) -> None:
    check_other_rename_is_not_blocked(cluster, is_source_written=True)


@pytest.mark.parametrize("has_target", [False, True])
def test_delayed_rename_keeps_a_directory_attached(cluster: Cluster, has_target: bool) -> None:
    mount, paused_mount = cluster.mount(), cluster.mount()
    source, target = mount / "a" / "directory", mount / "b" / "directory"
    source.mkdir(parents=True)
    (target if has_target else target.parent).mkdir(parents=True)
    assert (paused_mount / "a" / "directory").exists()
    descriptor = os.open(source, os.O_RDONLY)
    try:
        rename_during_pause(paused_mount, source, target).result()
        assert os.readlink(f"/proc/self/fd/{descriptor}") == str(target)
    finally:
        os.close(descriptor)


def move_directories(mount: Mount, seed: int, stop_event: threading.Event) -> None:
    """Move new directories to two names that other clients use too, and away from those."""
    generator = random.Random(seed)
    for count in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
        shared_path = mount / generator.choice("ab") / "target"
        own_path = mount / "c" / f"{seed}-{count}"
        try:
            if generator.random() < 0.5:
                (own_path / "child").mkdir(parents=True)
                own_path.rename(shared_path)
            else:
                shared_path.rename(own_path)
        except OSError as error:
            assert error.errno in (errno.ENOENT, errno.ENOTEMPTY), error


def test_deferred_rename_survives_a_target_that_is_created_and_moved(cluster: Cluster) -> None:
    cluster.run("feed", "register", "reader")  # A directory's rename then needs every shard.
    mounts = [cluster.mount() for _ in range(8)]
    for name in "abc":
        (mounts[0] / name).mkdir()
    stop_event = threading.Event()
    with ThreadPoolExecutor(max_workers=len(mounts)) as executor:
        movers = [
            executor.submit(move_directories, mount, seed, stop_event)
            for seed, mount in enumerate(mounts)
        ]
        try:
            for name in 6 * cluster.list_node_names("metadata"):
                time.sleep(0.15)
                cluster.pause_nodes(name)
                time.sleep(0.7 * DEFERRAL_TIMEOUT_S)
                cluster.resume_nodes(name)
        finally:
            stop_event.set()
    for mover in movers:
        mover.result()


def test_delayed_rename_keeps_the_mount_on_a_file(cluster: Cluster, tmp_path: Path) -> None:
    mount, paused_mount = cluster.mount(), cluster.mount()
    (mount / "directory").mkdir()
    (mount / "file").touch()
    (tmp_path / "local").write_text("local")
    subprocess.run(["mount", "--bind", tmp_path / "local", mount / "file"], check=True)
    try:
        with hold_stream(paused_mount / "file"), pytest.raises(OSError) as error:
            rename_during_pause(paused_mount, mount / "file", mount / "directory" / "new").result()
        assert error.value.errno == errno.EBUSY
        assert (mount / "file").read_text() == "local"
    finally:
        subprocess.run(["umount", mount / "file"], check=False)


@pytest.mark.parametrize(("written_name", "expected_content"), [("a", "ax"), ("b", "a")])
def test_rename_beside_a_paused_writer_keeps_the_content_of_the_source(
    cluster: Cluster, written_name: str, expected_content: str
) -> None:
    mount, paused_mount = cluster.mount(), cluster.mount()
    for name in ("a", "b"):
        (mount / name).mkdir()
        (mount / name / "file").write_text(name)
    with hold_stream(paused_mount / written_name / "file"):
        rename_during_pause(paused_mount, mount / "a" / "file", mount / "b" / "file").result()
    assert (mount / "b" / "file").read_text() == expected_content
    assert os.listdir(mount / "a") == []
    assert cluster.get_status()["recent_evictions"] == []
