"""`cp` and copy_file_range on a mount, which clones by default."""

import errno
import mmap
import os
import re
import shutil
import stat
import subprocess
from pathlib import Path

import pytest

import epochfs
from cluster_map.test_cluster_identity import MINIMAL_CLUSTER_OPTIONS
from harness import EPOCHFS, Cluster, Mount, wait_until
from harness.program import REPOSITORY_DIRECTORY
from harness.quota import assert_usage_matches_walk
from harness.trees import ACL_USER_ID, MIB
from metadata.test_fsck_repair import lose_added_shard
from storage.test_space_reclamation import get_used_bytes, make_directory_on_each_shard

CONTENT = os.urandom(20 * MIB + 5)


@pytest.fixture(scope="module")
def mount(shared_cluster: Cluster) -> Mount:
    return shared_cluster.mount()


@pytest.fixture
def source(shared_cluster: Cluster, mount: Mount, mounted_directories: tuple[Path, Path]) -> Path:
    path = mount / mounted_directories[0].name / "source"
    path.write_bytes(CONTENT)
    return path


def list_segments(cluster: Cluster, mount: Mount, path: Path) -> set[int]:
    extents = cluster.run_json("info", path.relative_to(mount.path))["extents"]
    return {extent["segment"] for extent in extents}


def copy_file(source: Path, target: Path) -> None:
    subprocess.run(["cp", "-a", source, target], check=True)


def test_copies_and_restores_share_their_data(cluster: Cluster) -> None:
    mount = cluster.mount()
    with epochfs.Client(cluster.config_path) as client:
        paths = make_directory_on_each_shard(cluster, client, 2)
    first, second = (mount / path[1:] for path in paths)
    (first / "source").write_bytes(CONTENT)
    segments = list_segments(cluster, mount, first / "source")
    cluster.run("feed", "register", "indexer")
    for target in first / "copy", second / "copy":
        copy_file(first / "source", target)
        assert list_segments(cluster, mount, target) == segments
    wait_until(
        lambda: sum("close_reason" in row for row in cluster.read_feed("indexer")) == 2,
        "the feed reports the close of both copies",
    )
    cluster.run("snapshot", "create", "daily")
    for path in first / "source", first / "copy", second / "copy":
        path.unlink()
    copy_file(first / ".snapshots/daily/source", second / "restored")
    assert list_segments(cluster, mount, second / "restored") == segments
    cluster.run("snapshot", "delete", "daily")
    cluster.restart_nodes(*cluster.list_node_names("metadata"))
    wait_until(lambda: not cluster.run_json("snapshot", "list"), "the snapshot is purged")
    assert (cluster.mount() / second.name / "restored").read_bytes() == CONTENT
    cluster.run("fsck")
    shutil.rmtree(second)
    wait_until(lambda: get_used_bytes(cluster) == 0, "the data pool is empty")


def test_restore_of_the_manual_clones_a_sparse_file(
    shared_cluster: Cluster, mount: Mount, source: Path
) -> None:
    manual = (REPOSITORY_DIRECTORY / "docs" / "snapshots.md").read_text()
    (command,) = re.findall(r".*\.snapshots/before-cleanup/project.*", manual)
    image = source.parent / "project" / "image"
    image.parent.mkdir()
    os.truncate(source.rename(image), 30 * MIB)
    segments = list_segments(shared_cluster, mount, image)
    shared_cluster.run("snapshot", "create", "before-cleanup")
    shutil.rmtree(image.parent)

    environment = os.environ | {"PATH": f"{EPOCHFS.parent}:{os.environ['PATH']}"}
    subprocess.run(command.split(), cwd=source.parent, env=environment, check=True)

    assert list_segments(shared_cluster, mount, image) == segments
    shared_cluster.run("snapshot", "delete", "before-cleanup")


def test_clone_outlives_the_shard_of_its_source(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    with lose_added_shard(cluster) as client:
        paths = make_directory_on_each_shard(cluster, client, 2)
        (lost_path,) = (path for path in paths if cluster.run_json("info", path)["shard"] == 1)
        mount = cluster.mount("-o", "clones")
        (mount / lost_path[1:] / "source").write_bytes(CONTENT)
        copy_file(mount / lost_path[1:] / "source", mount / "copy")
        assert list_segments(cluster, mount, mount / "copy") == list_segments(
            cluster, mount, mount / lost_path[1:] / "source"
        )
        mount.unmount()
    cluster.run("fsck", "--repair")  # It also checks that the new shard has the clone's tokens.
    mount = cluster.mount()
    assert (mount / "copy").read_bytes() == CONTENT
    (mount / "copy").unlink()
    wait_until(lambda: get_used_bytes(cluster) == 0, "the data pool is empty")


def test_mount_with_noclones_copies_the_data(
    shared_cluster: Cluster, mount: Mount, source: Path
) -> None:
    directory = shared_cluster.mount("-o", "noclones") / source.parent.name
    copy_file(directory / "source", directory / "copy")
    segments = list_segments(shared_cluster, mount, source.with_name("copy"))
    assert segments.isdisjoint(list_segments(shared_cluster, mount, source))


def test_other_mount_sees_a_clone_in_its_open_file_and_mapping(
    source: Path, mounted_directories: tuple[Path, Path]
) -> None:
    target = source.with_name("target")
    target.write_bytes(bytes(MIB))
    with (
        open(mounted_directories[1] / "target", "rb", 0) as reader,
        mmap.mmap(reader.fileno(), 0, prot=mmap.PROT_READ) as mapping,
        open(source, "rb") as source_file,
        open(target, "r+b", 0) as target_file,
    ):
        assert mapping[:] == bytes(MIB)
        target_file.write(b"uncommitted")
        length = os.copy_file_range(source_file.fileno(), target_file.fileno(), 1 << 40, 3, 2)
        assert length == len(CONTENT) - 3  # A copy of the data ends after 16 MiB.
        expected = b"un" + CONTENT[3:]
        assert mapping[:] == expected[:MIB]
        assert reader.seek(0, os.SEEK_END) == target_file.seek(0, os.SEEK_END) == len(expected)
        target_file.write(b"end")
    assert (mounted_directories[1] / "target").read_bytes() == expected + b"end"
    assert source.read_bytes() == CONTENT


def test_stores_to_both_files_are_kept(source: Path) -> None:
    target = source.with_name("target")
    target.write_bytes(bytes(3 * MIB))
    with (
        open(source, "r+b") as source_file,
        open(target, "r+b") as target_file,
        mmap.mmap(source_file.fileno(), 0) as source_mapping,
        mmap.mmap(target_file.fileno(), 0) as target_mapping,
    ):
        source_mapping[:5] = b"store"
        target_mapping[:4] = b"head"
        assert os.copy_file_range(source_file.fileno(), target_file.fileno(), 2 * MIB, 0, 4) > 0
        assert target_mapping[:100] == b"headstore" + CONTENT[5:96]
    assert target.read_bytes()[:100] == b"headstore" + CONTENT[5:96]


def test_quota_charges_a_clone_in_full(shared_cluster: Cluster, source: Path) -> None:
    limited = source.with_name("limited")
    limited.mkdir()
    path = f"{source.parent.name}/limited"
    shared_cluster.run("quota", "set", path, "--bytes", "30MiB")
    copy_file(source, limited / "first")
    process = subprocess.run(["cp", source, limited / "second"], capture_output=True, text=True)
    assert os.strerror(errno.EDQUOT) in process.stderr
    assert_usage_matches_walk(shared_cluster, limited)


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user requires root")
def test_clone_by_another_user_clears_the_setuid_bit(source: Path) -> None:
    target = source.with_name("program")
    target.touch()
    target.chmod(0o4777)
    with open(source, "rb") as source_file, open(target, "r+b") as target_file:
        subprocess.run(["cat"], stdin=source_file, stdout=target_file, user=ACL_USER_ID, check=True)
    assert stat.S_IMODE(target.stat().st_mode) == 0o777
    assert target.read_bytes() == CONTENT
