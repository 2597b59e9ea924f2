"""Pages of the kernel's page cache, on a full pool and under a quota."""

import errno
import mmap
import os
import signal
import subprocess
import sys

import pytest

from harness import Cluster, wait_until
from harness.kernel import requires_shared_mappings
from harness.quota import assert_usage_matches_walk, get_quota
from harness.system_calls import punch_hole
from mounts.test_mount_eviction import start_mapper
from mounts.test_mount_open_files import repeat_calls
from mounts.test_mount_permissions import Directories

pytestmark = requires_shared_mappings

MIB = 1 << 20
QUOTA_BYTES = 8 * MIB
# The scenario follows. It may stop at EDQUOT or SIGBUS.
QUOTA_SCRIPT_PREFIX = """
import errno, mmap, os
MIB = 1 << 20
descriptor = os.open("file", os.O_CREAT | os.O_RDWR)
def map_file(size):
    os.ftruncate(descriptor, size)
    return mmap.mmap(descriptor, size)
def write_range(start, end):
    try:
        for offset in range(start, end, MIB // 4):
            os.pwrite(descriptor, b"w" * (MIB // 4), offset)
    except OSError as error:
        assert error.errno == errno.EDQUOT, error
def store_range(mapping, end):
    mapping[:end] = b"s" * end
    mapping.flush()
"""
QUOTA_SCENARIOS = {
    "append": (
        "m = map_file(6 * MIB); m[:]; write_range(6 * MIB, 12 * MIB); store_range(m, 6 * MIB)"
    ),
    "write_to_other_holes": (
        "m = map_file(32 * MIB); m[:5 * MIB]; write_range(20 * MIB, 26 * MIB);"
        "store_range(m, 5 * MIB)"
    ),
    "truncation": "m = map_file(4096); m[0]; store_range(map_file(32 * MIB), 32 * MIB)",
    "sparse_write": (
        "m = map_file(4096); m[0]; write_range(32 * MIB, 32 * MIB + 1);"
        "store_range(mmap.mmap(descriptor, 0), 32 * MIB)"
    ),
}


@pytest.mark.parametrize("scenario", QUOTA_SCENARIOS)
def test_changes_of_a_mapped_file_do_not_exceed_the_quota(
    shared_cluster: Cluster, mounted_directories: Directories, scenario: str
) -> None:
    first, second = mounted_directories
    shared_cluster.run("quota", "set", first.name, "--bytes", QUOTA_BYTES)
    program = QUOTA_SCRIPT_PREFIX + QUOTA_SCENARIOS[scenario]
    process = subprocess.run([sys.executable, "-c", program], cwd=second)
    assert process.returncode in (0, -signal.SIGBUS)
    assert_usage_matches_walk(shared_cluster, first)
    assert 4 * MIB <= get_quota(shared_cluster, first)["used_bytes"] <= QUOTA_BYTES


def test_loaded_holes_do_not_refuse_a_write_within_the_quota(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    first, second = mounted_directories
    shared_cluster.run("quota", "set", first.name, "--bytes", QUOTA_BYTES)
    program = QUOTA_SCRIPT_PREFIX + "m = map_file(6 * MIB); m[:]; write_range(6 * MIB, 12 * MIB)"
    subprocess.run([sys.executable, "-c", program], cwd=second, check=True)
    assert (first / "file").read_bytes() == bytes(6 * MIB) + b"w" * (6 * MIB)


def test_mapping_without_holes_is_usable_in_a_full_tree(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    first, second = mounted_directories
    (first / "file").write_bytes(b"a" * MIB)
    shared_cluster.run("quota", "set", first.name, "--bytes", MIB)
    program = "import mmap, os; assert mmap.mmap(os.open('file', os.O_RDWR), 0)[-1] == 97"
    subprocess.run([sys.executable, "-c", program], cwd=second, check=True)


def test_page_reads_of_a_writable_file_succeed_on_a_full_pool(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--storage-nodes", 3, "--storage-quota", "128MiB")
    mount, content = cluster.mount(), os.urandom(MIB)
    (mount / "file").write_bytes(content)
    cluster.run("pool", "set-quota", "data", "8MiB")
    with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
        mount.write_filler(128 * MIB)
    wait_until(lambda: os.statvfs(mount.path).f_bavail == 0, "the shard reports no free space")
    with open(mount / "file", "r+b") as writable_file:
        for mode in "rb", "r+b":
            with open(mount / "file", mode) as file, open(os.memfd_create("copy"), "rb") as copy:
                assert os.sendfile(copy.fileno(), file.fileno(), 0, MIB) == MIB
                assert os.pread(copy.fileno(), MIB, 0) == content
            mmap.mmap(writable_file.fileno(), 0).close()  # Drops the pages.
        for access in "READ", "COPY":
            program = (
                "import mmap, os, sys\n"
                "descriptor = os.open(sys.argv[1], os.O_RDWR)\n"
                f"sys.stdout.buffer.write(mmap.mmap(descriptor, 0, access=mmap.ACCESS_{access})[:])"
            )
            command = [sys.executable, "-c", program, str(mount / "file")]
            assert subprocess.check_output(command) == content


@pytest.mark.parametrize(
    "has_store",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(reason="the writeback ends the grant", raises=AssertionError),
        ),
    ],
)
def test_loaded_pages_stay_usable_after_utime_on_a_full_pool(
    unstarted_cluster: Cluster, has_store: bool
) -> None:
    cluster = unstarted_cluster
    cluster.start_all("--storage-nodes", 3, "--storage-quota", "128MiB")
    path = cluster.mount() / "file"
    path.write_bytes(b"a" * MIB)
    with start_mapper(path, 0) as run_statement:
        assert run_statement("mapping = mmap.mmap(descriptor, 0); content = mapping[:]")
        if has_store:
            assert run_statement("mapping[0] = content[0]")
        cluster.run("pool", "set-quota", "data", "1MiB")
        wait_until(lambda: os.statvfs(path.parent).f_bavail == 0, "the shard reports no free space")
        os.utime(path, ns=(1, 2))
        assert run_statement("assert mapping[:] == content")


def test_hole_punches_admit_no_store_beyond_the_quota(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    """Each hole punch takes a page grant without a reservation."""
    first, second = mounted_directories
    (first / "file").write_bytes(b"a" * MIB)
    os.truncate(first / "file", 32 * MIB)
    shared_cluster.run("quota", "set", first.name, "--bytes", MIB)
    program = QUOTA_SCRIPT_PREFIX + "mmap.mmap(descriptor, 0)[2 * MIB] = 1"
    with (
        open(second / "file", "r+b") as file,
        repeat_calls(lambda: punch_hole(file.fileno(), MIB + 1, 1)),
    ):
        for _ in range(10):
            command = ["prlimit", "--core=0", sys.executable, "-c", program]
            assert subprocess.run(command, cwd=second).returncode == -signal.SIGBUS
    assert (first / "file").read_bytes()[2 * MIB] == 0
