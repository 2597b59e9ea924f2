"""What `df` and `status` report as the nodes fill, and starts on full or failing disks."""

import errno
import itertools
import os
import shutil
import subprocess
from contextlib import ExitStack

import pytest

from checker.faults import has_problem
from harness import Cluster, wait_until
from harness.disk_faults import DiskFault, DiskFaultInjector
from harness.program import DeferredCommand

FILE_SIZE = 256 << 10


def test_reported_space_is_writable_and_a_warning_precedes_enospc(
    unstarted_cluster: Cluster,
) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--storage-nodes", 3, "--storage-quota", "64MiB")
    mount = cluster.mount()
    expected_file_count = shutil.disk_usage(mount.path).free // FILE_SIZE
    paths = (mount / str(index) for index in itertools.count())

    def write_files(percent: int) -> None:
        for path in itertools.islice(paths, expected_file_count * percent // 100):
            path.write_bytes(bytes(FILE_SIZE))

    write_files(percent=95)
    wait_until(lambda: has_problem(cluster, "node_nearly_full"), "a node is nearly full")
    with pytest.raises(OSError) as error:
        write_files(percent=10)
    assert error.value.errno == errno.ENOSPC


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a tmpfs requires root")
def test_node_on_a_full_disk_starts_once_space_is_freed(cluster: Cluster) -> None:
    directory = cluster.get_node("storage-0").data_directory
    log_path = cluster.log_directory / "storage-0.log"
    cluster.kill_nodes("storage-0")
    original_directory = directory.rename(directory.with_name("original"))
    directory.mkdir()
    with ExitStack() as cleanup:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", directory], check=True)
        cleanup.callback(DeferredCommand("umount", "--lazy", directory).run)
        shutil.copytree(original_directory, directory, dirs_exist_ok=True)
        with open(directory / "other-data", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).free)
        cluster.start_nodes("storage-0")
        wait_until(lambda: "waiting for free space" in log_path.read_text(), "the node waits")
        (directory / "other-data").unlink()
        wait_until(lambda: log_path.read_text().count("started as node_id") == 2, "it has joined")


def test_read_errors_at_the_start_of_every_node_lose_nothing(
    unstarted_cluster: Cluster, disk_faults: DiskFaultInjector
) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--storage-nodes", 3)
    mount = cluster.mount()
    (mount / "file").write_text("content")
    mount.unmount()
    cluster.stop_all()
    names = cluster.list_node_names("storage")
    for name in names:
        disk_faults.set_fault(name, DiskFault(fails_reads=True))
    arguments = ("cluster", "start", cluster.directory)
    cluster.run(*arguments, *names, check=False, environment=disk_faults.environment)
    wait_until(lambda: not any(node.pid for node in cluster.list_nodes()), "the nodes have exited")
    cluster.start_all()
    assert (cluster.mount() / "file").read_text() == "content"
