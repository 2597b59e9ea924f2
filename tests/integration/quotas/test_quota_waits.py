"""Near a quota, a request waits only for the commits of the writes that were admitted before it."""

import errno
import os
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack

import pytest

from harness import Cluster, wait_until
from harness.kernel import requires_shared_mappings
from harness.system_calls import punch_hole
from mounts.test_mount_eviction import get_errno, start_mapper
from mounts.test_mount_permissions import Directories
from quotas.test_quotas import MIB, expect_errno


@requires_shared_mappings
def test_refusal_beside_a_sparse_mapping_does_not_wait_for_other_writers(cluster: Cluster) -> None:
    first, second = cluster.mount(), cluster.mount()
    cluster.run("quota", "set", "/", "--bytes", "16MiB")
    (first / "sparse").touch()
    os.truncate(first / "sparse", 14_000_000)
    with start_mapper(first / "sparse", 0) as run_statement, ThreadPoolExecutor() as executor:
        assert run_statement("mapping = mmap.mmap(descriptor, 0); mapping[0] = 1; mapping[:]")
        write = executor.submit((second / "large").write_bytes, bytes(3_000_000))
        for _ in range(15):
            (first / "log").write_bytes(bytes(1000))
            wait([write], timeout=1)
        has_ended = write.done()
    assert has_ended
    with expect_errno(errno.EDQUOT):
        write.result()


def test_many_concurrent_overwrites_share_the_quota_for_one(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    data = bytes(MIB // 2)
    paths = [mounted_directories[index % 2] / f"{index}/file" for index in range(24)]
    for path in paths:
        path.parent.mkdir()
        path.write_bytes(data)
    # Open files may reserve 4% of the limit, which is just over one write.
    shared_cluster.run("quota", "set", mounted_directories[0].name, "--bytes", 13 * MIB + 50_000)
    is_stopped = threading.Event()

    def overwrite_file(descriptor: int) -> None:
        for _ in range(5):
            assert is_stopped.is_set() or os.pwrite(descriptor, data, 0) == len(data)

    with ExitStack() as stack, ThreadPoolExecutor(len(paths)) as executor:
        descriptors = [stack.enter_context(open(path, "r+b")).fileno() for path in paths]
        try:
            list(executor.map(overwrite_file, descriptors, timeout=90))
        finally:
            is_stopped.set()


@pytest.mark.parametrize("event", ["refusal", "failover", "dead_writer"])
def test_write_fits_beside_an_uncommitted_overwrite(cluster: Cluster, event: str) -> None:
    first, second, data = cluster.mount(), cluster.mount(), bytes(600_000)
    cluster.run("quota", "set", "/", "--bytes", 1_700_000)
    names_by_shard = {}
    for name in map(str, range(20)):
        (first / name).mkdir()
        names_by_shard[cluster.run_json("info", f"/{name}")["shard"]] = name
    (shard, first_name), (_, second_name), *_ = names_by_shard.items()
    directory, new_path = first / first_name, second / second_name / "new"
    (directory / "existing").write_bytes(data)
    if event == "refusal":
        with open(directory / "temporary", "wb", buffering=0) as file:
            file.write(data)
            with expect_errno(errno.EDQUOT):
                new_path.write_bytes(data)
            file.truncate(0)
    descriptor = os.open(directory / "existing", os.O_WRONLY)
    try:
        os.write(descriptor, data)
        if event == "failover":
            cluster.restart_nodes(cluster.get_status()["shards"][shard]["server"])
        elif event == "dead_writer":
            first.kill()
        assert new_path.write_bytes(data) == len(data)
    finally:
        os.closerange(descriptor, descriptor + 1)  # Ignores the dead mount's error.


def check_write_fits_after_mapped_overwrite(cluster: Cluster, statement: str) -> None:
    mount, data = cluster.mount(), bytes(600_000)
    (mount / "mapped").write_bytes(data)
    cluster.run("quota", "set", "/", "--bytes", 1_700_000)
    with start_mapper(mount / "mapped", 0) as run_statement:
        assert run_statement("mapping = mmap.mmap(descriptor, 0); data = mapping[:]")
        assert run_statement(statement)
        assert (mount / "new").write_bytes(data) == len(data)


@requires_shared_mappings
def test_writeback_without_holes_keeps_no_reservation(cluster: Cluster) -> None:
    check_write_fits_after_mapped_overwrite(cluster, "mapping[:] = data; mapping.flush()")


@requires_shared_mappings
def test_overwrites_of_mapped_files_cause_no_refusal(cluster: Cluster) -> None:
    check_write_fits_after_mapped_overwrite(cluster, "os.pwrite(descriptor, data, 0)")


@pytest.mark.parametrize("call", ["ftruncate", "fallocate"])
def test_zeroing_of_an_unmapped_file_keeps_no_reservation(cluster: Cluster, call: str) -> None:
    """Each call takes a page grant, which reserves 512 KiB of the file's holes."""
    mount = cluster.mount()
    cluster.run("quota", "set", "/", "--bytes", "8MiB")
    with ExitStack() as stack:
        for index in range(10):
            file = stack.enter_context(open(mount / str(index), "w+b"))
            file.truncate(10 * MIB)
            if call == "ftruncate":
                file.truncate(9_000_000)
            else:
                punch_hole(file.fileno(), 512, 512)
        wait_until(
            lambda: get_errno(lambda: (mount / "new").write_bytes(bytes(7 * MIB))) is None,
            "the page grants have ended",
        )
