"""Compares `epochfs quota list` and `epochfs usage` with a walk of the tree."""

import os
import stat
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.waiting import wait_until


def get_quota(cluster: Cluster, directory: Path) -> dict[str, Any]:
    """Return the entry of `quota list` for a directory on a mount."""
    quotas = {quota["inode"]: quota for quota in cluster.run_json("quota", "list")}
    return dict(quotas[directory.stat().st_ino])


def count_data_bytes(path: Path) -> int:
    if not stat.S_ISREG(path.lstat().st_mode):
        return 0
    data_bytes = offset = 0
    with open(path, "rb", buffering=0) as file:
        while True:
            try:
                begin_offset = file.seek(offset, os.SEEK_DATA)
            except OSError:  # ENXIO: no data follows.
                return data_bytes
            offset = file.seek(begin_offset, os.SEEK_HOLE)
            data_bytes += offset - begin_offset


def list_paths_by_inode(directory: Path) -> dict[int, Path]:
    walk = os.walk(directory)
    paths = [Path(parent, name) for parent, *lists in walk for name in sum(lists, [])]
    return {path.lstat().st_ino: path for path in paths}


def get_user_usage(cluster: Cluster) -> dict[int, tuple[int, int]]:
    """Return the bytes and the files of each uid."""
    return {user["uid"]: (user["bytes"], user["files"]) for user in cluster.run_json("usage")}


def assert_user_usage_matches_walk(cluster: Cluster, mount_point: Path) -> None:
    """Waits, because closed files are committed and deleted in the background."""
    expected_usage: dict[int, tuple[int, int]] = {}
    for path in (mount_point, *list_paths_by_inode(mount_point).values()):
        uid = path.lstat().st_uid
        byte_count, file_count = expected_usage.get(uid, (0, 0))
        expected_usage[uid] = byte_count + count_data_bytes(path), file_count + 1
    wait_until(
        lambda: get_user_usage(cluster) == expected_usage,
        f"{get_user_usage(cluster)} equals {expected_usage}",
    )


def assert_usage_matches_walk(cluster: Cluster, directory: Path) -> None:
    """Waits, because closed files are committed and deleted in the background."""
    paths_by_inode = list_paths_by_inode(directory)
    expected_usage = {
        "used_bytes": sum(map(count_data_bytes, paths_by_inode.values())),
        "used_files": len(paths_by_inode),
        "reserved_bytes": 0,
    }
    wait_until(
        lambda: expected_usage.items() <= get_quota(cluster, directory).items(),
        f"{get_quota(cluster, directory)} has {expected_usage}",
    )
