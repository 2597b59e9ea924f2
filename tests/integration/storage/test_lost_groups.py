"""Recovery after all members of a replica group are declared lost."""

import errno
import os
import re
import shutil
import subprocess
import sys
from contextlib import suppress

import pytest

from epochfs import Client
from commands.test_operations import wait_for_problem
from harness import Cluster, wait_until
from harness.program import REPOSITORY_DIRECTORY
from metadata.test_accepted_metadata_loss import lose_disks_and_accept
from storage.test_replica_placement import list_up_nodes, write_records

WRITER_PROGRAM = """
import epochfs, os, sys
file = epochfs.Client(sys.argv[1]).open_raw("/log", os.O_RDWR | os.O_CREAT)
file.write(b"lost")
print(flush=True)
input()
file.write(b"kept")
os._exit(0)
"""
CRASHING_WRITER_PROGRAM = """
import epochfs, os, signal, sys
file = epochfs.Client(sys.argv[1]).open_raw("/log", os.O_RDWR | os.O_CREAT)
file.truncate(4)
file.write(b"lost")
for pid in sys.argv[2:]:
    os.kill(int(pid), signal.SIGSTOP)
os._exit(0)
"""
FILE_COUNT = 200
MULTI_FILE_WRITER_PROGRAM = f"""
import epochfs, os, sys
clients = [epochfs.Client(sys.argv[1]) for _ in range(10)]
files = [clients[i % 10].open_raw(str(i), os.O_RDWR | os.O_CREAT) for i in range({FILE_COUNT})]
for file in files:
    file.write(b"lost")
print(flush=True)
input()
for file in files:
    file.write(b"kept")
os._exit(0)
"""


def test_status_names_the_commands_that_recover_lost_groups(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--storage-nodes", 3)
    write_records(cluster, [bytes(1_000_000)])
    lost_names = cluster.list_node_names("storage")
    for _ in lost_names:
        cluster.run("cluster", "add-storage", cluster.directory)
    cluster.run("status", "--wait")
    cluster.kill_nodes(*lost_names)
    wait_until(lambda: set(lost_names).isdisjoint(list_up_nodes(cluster)), "the nodes are down")
    for name in lost_names:
        assert "is down" in cluster.run("node", "accept-loss", name, check=False).stderr
        cluster.run("node", "lost", name)

    resolution = str(wait_for_problem(cluster, "groups_unavailable")["resolution"])
    advised_names = re.findall(r"accept-loss ([\w-]+)", resolution)
    assert advised_names, resolution
    for name in advised_names:
        cluster.run("node", "accept-loss", name)
    cluster.run("status", "--wait")
    for name in lost_names:
        cluster.run("node", "remove", name)

    with Client(cluster.config_path) as client:
        with client.open("/new", "wb") as file:
            file.write(b"content")
        with client.open("/new", "rb") as file:
            assert file.read() == b"content"
    result = cluster.run("fsck", check=False)
    assert result.returncode == 1 and "has only 0 of 1000000 bytes" in result.stdout


def write_around_an_accepted_loss(
    cluster: Cluster, program: str = WRITER_PROGRAM, node_count: int = 3
) -> None:
    def accept_loss() -> bool:
        return cluster.run("node", "accept-loss", names[0], check=False).returncode == 0

    cluster.start_all("--storage-nodes", node_count)
    names = cluster.list_node_names("storage")[:3]
    with subprocess.Popen(
        [sys.executable, "-c", program, cluster.config_path],
        cwd=REPOSITORY_DIRECTORY / "python",
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    ) as writer:
        try:
            assert writer.stdout and writer.stdout.readline()
            cluster.kill_nodes(*names)
            cluster.erase_nodes(*names)
            cluster.start_nodes(*names)
            wait_until(accept_loss, "the loss is accepted")
            writer.communicate(b"\n", timeout=60)
        finally:
            writer.kill()
    assert writer.returncode == 0


def check_read_fails(client: Client, offset: int) -> None:
    with client.open_raw("/log", os.O_RDONLY) as file, pytest.raises(OSError) as failure:
        file.pread(1, offset)
    assert failure.value.errno == errno.EIO


def lose_an_uncommitted_write(cluster: Cluster) -> None:
    """Leave /log with 4 lost bytes and then b"kept". The writer exits before its first commit."""
    cluster.start_all("--storage-nodes", 3)
    names = cluster.list_node_names("storage")
    pids = [str(node.pid) for node in cluster.list_nodes("storage")]
    subprocess.run(
        [sys.executable, "-c", CRASHING_WRITER_PROGRAM, cluster.config_path, *pids],
        cwd=REPOSITORY_DIRECTORY / "python",
        check=True,
        timeout=60,
    )
    cluster.kill_nodes(*names)
    lose_disks_and_accept(cluster, names)
    with Client(cluster.config_path) as client, client.open_raw("/log", os.O_WRONLY) as file:
        file.pwrite(b"kept", 4)
    assert "has only 0 of" not in cluster.run("fsck", check=False).stdout


def test_accepted_loss_of_a_write_gives_no_zeros(unstarted_cluster: Cluster) -> None:
    lose_an_uncommitted_write(unstarted_cluster)
    with Client(unstarted_cluster.config_path) as client:
        check_read_fails(client, 0)
        with client.open_raw("/log", os.O_WRONLY) as file:
            file.pwrite(b"OS", 1)
    with Client(unstarted_cluster.config_path) as client:
        check_read_fails(client, 0)
        check_read_fails(client, 3)
        with client.open_raw("/log", os.O_RDONLY) as file:
            assert file.pread(2, 1) == b"OS"
            path = unstarted_cluster.mount() / "log"
            with pytest.raises(OSError, match="Input/output error"):
                path.read_bytes()
            unstarted_cluster.run("fsck", "--accept-loss", "/log")
            assert path.read_bytes() == file.pread(8, 0) == b"\0OS\0kept"


def test_accepting_a_file_with_a_lost_record_fails(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--metadata-servers", 1, "--storage-nodes", 3)
    with Client(cluster.config_path) as client, client.open("/log", "wb") as file:
        file.write(b"lost")
    names = cluster.list_node_names("storage")
    cluster.kill_nodes(*names)
    lose_disks_and_accept(cluster, names)
    result = cluster.run("fsck", "--accept-loss", "/log", check=False)
    assert result.returncode != 0
    assert "still unreadable at offset=0 length=4" in result.stderr
    with Client(cluster.config_path) as client, client.open_raw("/log", os.O_WRONLY) as raw_file:
        raw_file.pwrite(b"kept", 0)
    cluster.run("fsck", "--accept-loss", "/log")


def test_accepted_loss_of_a_last_write_gives_no_older_bytes(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--storage-nodes", 3)
    mount = cluster.mount()
    (mount / "log").write_bytes(b"older")
    descriptor = os.open(mount / "log", os.O_WRONLY)
    os.pwrite(descriptor, b"O", 0)
    os.fsync(descriptor)
    names = cluster.list_node_names("storage")
    cluster.pause_nodes(*names)
    for name in names:
        shutil.copytree(cluster.get_node(name).data_directory, cluster.directory / "old" / name)
    cluster.resume_nodes(*names)
    os.pwrite(descriptor, b"newer", 0)
    mount.kill()
    with suppress(OSError):
        os.close(descriptor)
    cluster.kill_nodes(*names)
    cluster.erase_nodes(*names)
    for name in names:
        (cluster.directory / "old" / name / "identity").unlink()  # The disk check must fail.
        shutil.copytree(cluster.directory / "old" / name, cluster.get_node(name).data_directory)
    cluster.start_nodes(*names)
    wait_until(
        lambda: cluster.run("node", "accept-loss", names[0], check=False).returncode == 0,
        "the loss is accepted",
    )
    with Client(cluster.config_path) as client:
        check_read_fails(client, 1)


def test_write_after_an_accepted_loss_outlives_its_writer(unstarted_cluster: Cluster) -> None:
    write_around_an_accepted_loss(unstarted_cluster)
    with Client(unstarted_cluster.config_path) as client, client.open("/log", "rb") as file:
        file.seek(len(b"lost"))
        assert file.read() == b"kept"
        check_read_fails(client, 0)


def test_write_to_an_unaffected_group_outlives_its_writer(unstarted_cluster: Cluster) -> None:
    """Some of the files have only a spare segment in the lost group."""
    write_around_an_accepted_loss(unstarted_cluster, MULTI_FILE_WRITER_PROGRAM, node_count=6)
    with Client(unstarted_cluster.config_path) as client:
        for index in range(FILE_COUNT):
            with client.open_raw(f"/{index}", os.O_RDONLY) as file:
                assert file.pread(4, 4) == b"kept"


def test_resize_and_hole_keep_other_lost_bytes_unreadable(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    lose_an_uncommitted_write(cluster)
    path = cluster.mount() / "log"
    with Client(cluster.config_path) as client, client.open_raw("/log", os.O_RDONLY) as file:
        for size in (8, 9, 3, 8):
            os.truncate(path, size)
            check_read_fails(client, 2)
        subprocess.run(["fallocate", "--punch-hole", "-o", "2", "-l", "1", path], check=True)
        check_read_fails(client, 1)
        assert file.pread(6, 2) == bytes(6)
    assert "may be lost and read as" in cluster.run("fsck", check=False).stdout
    path.write_bytes(b"restored")
    assert path.read_bytes() == b"restored"
    cluster.run("fsck")
