"""The life cycle of `epochfs mount`."""

import errno
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from harness import EPOCHFS, Cluster, Mount, wait_until
from harness.program import DeferredCommand


def test_unmount_ends_the_client(shared_cluster: Cluster) -> None:
    mount = shared_cluster.mount()
    (mount / "unmounted").write_text("content")
    wait_until(lambda: shared_cluster.list_instance_ids(mount.path), "the client is listed")
    mount.unmount()
    wait_until(lambda: not shared_cluster.list_instance_ids(mount.path), "the client has ended")
    assert (shared_cluster.mount() / "unmounted").read_text() == "content"


def test_sigterm_unmounts_and_keeps_unclosed_writes(shared_cluster: Cluster) -> None:
    mount = shared_cluster.mount()
    descriptor = os.open(mount / "terminated", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"content")
    mount.process.terminate()
    assert mount.process.wait() == 0
    assert not mount.is_mounted()
    with pytest.raises(OSError):
        os.close(descriptor)
    assert (shared_cluster.mount() / "terminated").read_text() == "content"


def test_mount_helper_detaches_and_applies_options(shared_cluster: Cluster, tmp_path: Path) -> None:
    helper, mount_point = tmp_path / "mount.epochfs", tmp_path / "mount"
    helper.symlink_to(EPOCHFS)
    mount_point.mkdir()
    unmount = DeferredCommand("fusermount3", "-uz", mount_point)
    options = "ro,_netdev,cache-size=16MiB"
    try:
        # With captured output, this returns only if the daemon has closed its standard streams.
        subprocess.check_output([helper, shared_cluster.config_path, mount_point, "-o", options])
        with pytest.raises(OSError, match=os.strerror(errno.EROFS)):
            (mount_point / "file").touch()
    finally:
        unmount.run()


def test_remount_names_a_command_that_works(shared_cluster: Cluster) -> None:
    mount = shared_cluster.mount()
    message = shared_cluster.run("mount", mount.path, "-o", "remount,ro", check=False).stderr
    command = message.split("`")[1].replace("FLAG", "ro").replace("MOUNT_POINT", str(mount.path))
    subprocess.run(command.split(), check=True)
    with pytest.raises(OSError, match=os.strerror(errno.EROFS)):
        (mount / "file").touch()


@pytest.mark.parametrize(
    "arguments, expected_text",
    [
        (["-o", "unknown_option"], "unknown_option"),
        (["-d", "-o", "unknown"], "unknown"),
        (["-o", "retry-seconds=1m"], '"1m"'),
    ],
)
def test_invalid_option_is_reported(
    shared_cluster: Cluster, tmp_path: Path, arguments: list[str], expected_text: str
) -> None:
    process = shared_cluster.run("mount", *arguments, tmp_path, check=False)
    assert process.returncode == 1
    assert expected_text in process.stderr


def test_mount_waits_for_a_cluster_that_starts_later(cluster: Cluster, tmp_path: Path) -> None:
    cluster.stop_all()
    mount = Mount(tmp_path, cluster.spawn("mount", tmp_path, "-o", "retry-seconds=600"))
    try:
        log_path = cluster.log_directory / "mount-1.log"
        wait_until(lambda: "waiting for the cluster" in log_path.read_text(), "an attempt fails")
        cluster.start_all()
        mount.wait_until_mounted()
        (mount / "file").write_text("content")
    finally:
        mount.kill()


def test_missing_mount_point_is_reported(shared_cluster: Cluster, tmp_path: Path) -> None:
    process = shared_cluster.run("mount", tmp_path / "missing", check=False)
    assert process.returncode == 1
    assert "missing: No such file or directory" in process.stderr


def test_evicted_mount_fails_open_files_and_rejoins(shared_cluster: Cluster) -> None:
    mount = shared_cluster.mount()
    with open(mount / "evicted", "wb", 0) as file:
        file.write(b"before")
        wait_until(lambda: shared_cluster.list_instance_ids(mount.path), "the client is listed")
        shared_cluster.run("client", "evict", *shared_cluster.list_instance_ids(mount.path))
        # Reading through another client recovers the stream, which fences its replicas.
        assert (shared_cluster.mount() / "evicted").read_text() == "before"
        with pytest.raises(OSError, match=os.strerror(errno.EIO)):
            file.write(b" lost")
    with open(mount / "evicted", "ab", 0) as file:
        file.write(b" after")
    assert (mount / "evicted").read_text() == "before after"


def test_only_a_fatal_signal_ends_a_held_call(cluster: Cluster) -> None:
    def start_held_mkdir(path: Path) -> subprocess.Popen[bytes]:
        script = "import os, signal, sys\nsignal.signal(signal.SIGUSR1, print)\n"
        script += "os.mkdir(sys.argv[1])"
        process = subprocess.Popen([sys.executable, "-c", script, path])
        wait_channel = Path(f"/proc/{process.pid}/wchan")
        wait_until(lambda: "request" in wait_channel.read_text(), "mkdir waits for the mount")
        return process

    first, second = cluster.mount(), cluster.mount()
    metadata_servers = cluster.list_node_names("metadata")
    cluster.kill_nodes(*metadata_servers)
    signaled, killed = start_held_mkdir(first / "signaled"), start_held_mkdir(second / "killed")
    signaled.send_signal(signal.SIGUSR1)
    killed.send_signal(signal.SIGUSR1)
    killed.terminate()
    assert killed.wait() == -signal.SIGTERM
    cluster.start_nodes(*metadata_servers)
    assert signaled.wait() == 0
    assert os.listdir(second.path) == ["signaled"]
