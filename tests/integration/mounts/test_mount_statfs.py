"""statfs on a mount. tests/unit/namespace/space_usage_test.cc has the arithmetic."""

import os

from harness import Cluster, wait_until
from mounts.test_mount_permissions import Directories
from quotas.test_quotas import MIB


def test_directory_and_its_mount_have_the_size_of_its_quota(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    first, second = mounted_directories
    (first / "file").write_bytes(bytes(MIB))
    shared_cluster.run("quota", "set", first.name, "--bytes", 10 * MIB, "--files", 100)
    for path in (second, second / "file", shared_cluster.mount("--subdirectory", first.name).path):
        usage = os.statvfs(path)
        assert usage.f_blocks * usage.f_frsize == 10 * MIB
        assert usage.f_bavail * usage.f_frsize == 9 * MIB
        assert (usage.f_files, usage.f_favail) == (100, 99)
    assert os.statvfs(second.parent).f_blocks * usage.f_frsize > 10 * MIB


def test_inode_count_equals_a_walk(mounted_directories: Directories) -> None:
    def get_used_inode_count() -> int:
        usage = os.statvfs(second)
        return usage.f_files - usage.f_ffree

    first, second = mounted_directories
    for index in range(20):
        (first / str(index)).mkdir()
        (first / str(index) / "symlink").symlink_to("target")
    (first / "0/symlink").unlink()
    expected_count = 1 + sum(len(lists[0]) + len(lists[1]) for _, *lists in os.walk(first.parent))
    wait_until(lambda: get_used_inode_count() == expected_count, f"{expected_count} used inodes")
    assert os.statvfs(second).f_favail > 0
