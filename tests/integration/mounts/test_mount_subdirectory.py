"""Mounts of a part of the file system."""

import os
from pathlib import Path

import pytest

from checker.faults import get_active_node, get_instance_id
from harness import Cluster, wait_until
from metadata.test_directory_split import SPLIT_ENTRY_COUNT, is_split, split_small_directories


def test_every_name_operation_applies_to_the_subdirectory(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path]
) -> None:
    directory = mounted_directories[0]
    root = shared_cluster.mount("--subdirectory", directory.name).path
    assert root.stat().st_ino == directory.stat().st_ino
    (root / "child").mkdir()
    (root / "child/file").write_text("content")
    os.link(root / "child/file", root / "link")
    os.symlink("link", root / "symlink")
    os.rename(root / "child/file", root / "renamed")
    os.setxattr(root, "user.group", b"genomics")
    (root / "child").rmdir()
    for path in (root, directory):
        assert sorted(os.listdir(path)) == ["link", "renamed", "symlink"]
        assert (path / "symlink").read_text() == "content"
        assert os.getxattr(path, "user.group") == b"genomics"
    assert (root / "..").samefile(root.parent)


def test_root_cache_follows_other_clients(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path]
) -> None:
    directory = mounted_directories[0]
    root = shared_cluster.mount("-o", f"subdir=/{directory.name}/").path
    (directory / "0").mkdir()
    for index in range(20):
        for _ in range(5):  # The kernel caches an entry and attributes only after repeated use.
            assert (root / str(index)).is_dir() and root.is_dir()
        os.rename(directory / str(index), directory / str(index + 1))
        assert not (root / str(index)).exists()
        directory.chmod(0o700 + index)
        assert root.stat().st_mode & 0o777 == 0o700 + index


def test_mount_follows_its_directory_through_rename_failover_and_eviction(cluster: Cluster) -> None:
    whole = cluster.mount()
    (whole / "lab, é").mkdir()
    mount = cluster.mount("--subdirectory", "/lab, é")
    os.rename(whole / "lab, é", whole / "moved")
    cluster.kill_nodes(get_active_node(cluster, "metadata"))
    instance_id = get_instance_id(cluster, mount)
    cluster.run("client", "evict", instance_id)
    wait_until(lambda: get_instance_id(cluster, mount) != instance_id, "the mount has rejoined")
    (mount / "file").write_text("content")
    (whole / "moved/file").unlink()
    (whole / "moved").rmdir()
    with pytest.raises(OSError, match="Stale file handle|No such file"):
        (mount / "file").touch()
    assert os.listdir(whole.path) == []
    mount.unmount()


def test_mounted_directory_can_be_split(cluster: Cluster) -> None:
    split_small_directories(cluster)
    directory = cluster.mount() / "large"
    directory.mkdir()
    root = cluster.mount("--subdirectory", "large", "--config", cluster.create_key("host")).path
    names = sorted(str(index) for index in range(8 * SPLIT_ENTRY_COUNT))
    for name in names:
        (root / f"old-{name}").touch()
    wait_until(lambda: is_split(cluster, "large"), "the directory is split")
    for name in names:
        os.rename(root / f"old-{name}", root / name)
    assert sorted(os.listdir(root)) == sorted(os.listdir(directory)) == names


@pytest.mark.parametrize(
    ("path", "message"),
    [("/missing", "No such file"), ("DIR/file", "Not a directory"), ("", "expected a path")],
)
def test_invalid_subdirectory_is_refused(
    shared_cluster: Cluster,
    mounted_directories: tuple[Path, Path],
    tmp_path: Path,
    path: str,
    message: str,
) -> None:
    (mounted_directories[0] / "file").touch()
    option = "subdir=" + path.replace("DIR", mounted_directories[0].name)
    result = shared_cluster.run("mount", tmp_path, "-o", option, check=False)
    assert result.returncode == 1 and message in result.stderr
