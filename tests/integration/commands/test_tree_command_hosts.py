"""The tree commands on other file systems, through other mounts and under a host's limits."""

import fcntl
import mmap
import os
import random
import shutil
import signal
import stat
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from harness import EPOCHFS, Cluster, run_epochfs, wait_until
from harness.acl import ACCESS_ACL, DEFAULT_ACL, encode_user_acl, read_acls
from harness.program import DeferredCommand
from harness.tree_commands import (
    OTHER_USER_ID,
    USER_ID,
    assert_is_copy,
    copy_tree,
    create_many_files,
    run_as_user,
)
from harness.trees import MIB, describe_tree
from snapshots.test_snapshot_commands import run_backup_script

MKFS_OPTIONS: dict[str, list[str]] = {"ext4": ["-b", "4096", "-O", "^ea_inode"], "xfs": []}

Directories = tuple[Path, Path]


@pytest.fixture
def host_file_system(local_directory: Path, request: pytest.FixtureRequest) -> Iterator[Path]:
    """The root of a new file system, whose type is the parameter."""
    if not Path("/dev/loop-control").exists():
        pytest.skip("no loop devices")
    image_path, root = local_directory / "image", local_directory / "root"
    with open(image_path, "wb") as image:
        image.truncate(300 * MIB)  # The minimum of XFS.
    options = MKFS_OPTIONS[request.param]
    subprocess.run([f"/usr/sbin/mkfs.{request.param}", "-q", *options, image_path], check=True)
    root.mkdir()
    unmount = DeferredCommand("umount", root)
    subprocess.run(["mount", "-o", "loop", image_path, root], check=True)
    yield root
    unmount.run()


@pytest.mark.parametrize("host_file_system", ["xfs"], indirect=True)
def test_acls_survive_repeated_copies_to_and_from_xfs(
    host_file_system: Path, mounted_directories: Directories
) -> None:
    source, second_copy = (mounted_directories[0] / name for name in ("source", "copy"))
    copy = host_file_system / "copy"
    source.mkdir()
    for name in ("plain", "shared"):
        (source / name).touch()
    os.setxattr(source / "shared", ACCESS_ACL, encode_user_acl([USER_ID], 6))
    for directory in (source, host_file_system):
        os.setxattr(directory, DEFAULT_ACL, encode_user_acl([OTHER_USER_ID], 7))
    for _ in range(2):
        copy_tree(source, copy)
        for name in (".", "plain", "shared"):
            assert read_acls(copy / name) == read_acls(source / name)

    copy_tree(copy, second_copy)
    assert_is_copy(source, second_copy)
    os.removexattr(second_copy / "shared", ACCESS_ACL)
    copy_tree(second_copy, host_file_system / "second")
    assert read_acls(host_file_system / "second" / "shared") == {}


@pytest.mark.parametrize("host_file_system", ["xfs"], indirect=True)
def test_acls_survive_repeated_backups_to_xfs(
    shared_cluster: Cluster, host_file_system: Path, mounted_directories: Directories
) -> None:
    source, backup = mounted_directories[0], host_file_system / "backup"
    (source / "file").touch()
    os.setxattr(source / "file", ACCESS_ACL, encode_user_acl([USER_ID], 6))
    for _ in range(2):
        assert run_backup_script(shared_cluster, source, backup) == 0
        assert read_acls(backup / "file") == read_acls(source / "file")


@pytest.mark.parametrize("host_file_system", ["ext4"], indirect=True)
def test_attribute_that_does_not_fit_stops_no_other_entry(
    host_file_system: Path, mounted_directories: Directories
) -> None:
    source, copy = mounted_directories[0], host_file_system / "copy"
    create_many_files(source, 4, 2)
    for path in source.glob("*/file-1"):
        os.setxattr(path, "user.provenance", bytes(8000))

    result = run_epochfs("copy-tree", source, copy, "--threads", 1, check=False)

    assert result.returncode == 1
    assert result.stderr.count('"user.provenance" of 8000 bytes') == 4
    expected, actual = describe_tree(source), describe_tree(copy)
    assert {path for path in expected if actual.get(path) != expected[path]} == {
        f"directory-{index}/file-1" for index in range(4)
    }


@contextmanager
def suspend_copy(source: Path, copy: Path, leased_path: Path) -> Iterator[subprocess.Popen[bytes]]:
    """Start a copy on one thread. A lease suspends it at its open of `leased_path`."""
    with open(leased_path) as lease:
        fcntl.fcntl(lease, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(lease, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        process = subprocess.Popen([EPOCHFS, "copy-tree", "--threads", "1", source, copy])
        wait_until(
            lambda: fcntl.fcntl(lease, fcntl.F_GETLEASE) != fcntl.F_WRLCK, "the lease is breaking"
        )
        yield process


def test_linked_file_that_changes_between_its_names_is_not_split(
    mounted_directories: Directories, local_directory: Path
) -> None:
    source, copy = mounted_directories[0], local_directory / "copy"
    for name in ("a", "b", "c"):
        (source / name).mkdir()
    last, middle, first = (source / name for name in os.listdir(source))  # The walk's order.
    (middle / "leased").touch()
    (first / "file").write_text("content")
    os.link(first / "file", last / "file")
    with suspend_copy(source, copy, middle / "leased") as process:
        (first / "file").chmod(0o600)

    assert process.wait() == 1
    copy_tree(source, copy)
    assert_is_copy(source, copy)


@pytest.mark.parametrize("host_file_system", ["ext4"], indirect=True)
def test_repeated_copy_has_a_store_to_a_page_that_was_already_dirty(
    host_file_system: Path, local_directory: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("TMPDIR", str(local_directory))
    source, copy = host_file_system / "source", local_directory / "copy"
    source.mkdir()
    with open(source / "database", "w+b") as file:
        file.truncate(64 * MIB)  # A smaller copy is not logged.
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:5] = b"first"
            change_time = (source / "database").stat().st_ctime
            wait_until(lambda: time.time() > change_time + 4, "the ctime is old enough for the log")
            copy_tree(source, copy)
            mapping[:5] = b"final"
    copy_tree(source, copy)
    assert (copy / "database").read_bytes()[:5] == b"final"


def test_copy_from_a_copy_of_the_block_device(local_directory: Path) -> None:
    """Both file systems have the same inode numbers and times."""
    if not Path("/dev/loop-control").exists():
        pytest.skip("no loop devices")
    images = [local_directory / "snapshot.img", local_directory / "live.img"]
    roots = [image.with_suffix("") for image in images]
    (roots[0] / "project").mkdir(parents=True)
    (roots[0] / "project" / "file").write_text("content")
    subprocess.run(["/usr/sbin/mkfs.ext4", "-q", "-d", roots[0], images[0], "8M"], check=True)
    shutil.copy(images[0], images[1])
    with ExitStack() as cleanup:
        for image, root in zip(images, roots):
            root.mkdir(exist_ok=True)
            cleanup.callback(DeferredCommand("umount", root).run)
            subprocess.run(["mount", "-o", "loop", image, root], check=True)
        (roots[1] / "project" / "file").write_text("changed")
        copy_tree(roots[0] / "project", roots[1] / "project")
        assert (roots[1] / "project" / "file").read_text() == "content"


@pytest.mark.parametrize("host_file_system", ["ext4"], indirect=True)
def test_file_with_a_reused_inode_number_gets_its_own_content(
    host_file_system: Path, local_directory: Path
) -> None:
    source, copy = host_file_system / "source", local_directory / "copy"
    for name in ("a", "b", "c"):
        (source / name).mkdir(parents=True)
    last, middle, first = (source / name for name in os.listdir(source))  # The walk's order.
    (middle / "leased").touch()
    (first / "old").write_text("old")
    os.link(first / "old", host_file_system / "link")
    inode = (first / "old").stat().st_ino
    with suspend_copy(source, copy, middle / "leased") as process:
        (first / "old").unlink()
        (host_file_system / "link").unlink()
        (first / "new").write_text("new")
        assert (first / "new").stat().st_ino == inode
        (first / "new").rename(last / "new")
        os.link(last / "new", host_file_system / "link")

    assert process.wait() == 0
    assert (copy / last.name / "new").read_text() == "new"


@pytest.mark.parametrize("mapping", ["--map-current-user", "--map-root-user"])
def test_copy_in_a_user_namespace_belongs_to_the_caller(
    local_directory: Path, mapping: str
) -> None:
    create_many_files(local_directory / "source", 1, 1)
    (local_directory / "source" / "directory-0" / "link").chmod(0o6755)
    os.chown(local_directory, USER_ID, USER_ID)
    arguments = ("copy-tree", local_directory / "source", local_directory / "copy")

    for _ in range(2):
        result = run_as_user(*arguments, command_prefix=["unshare", mapping])
        assert result.returncode == 0, result.stderr
        for path in (local_directory / "copy").rglob("*"):
            assert (path.stat().st_uid, stat.S_IMODE(path.stat().st_mode)) == (USER_ID, 0o755)


def create_random_deep_tree(root: Path, generator: random.Random) -> None:
    directories, files = [root], [root / "file"]
    root.mkdir()
    files[0].touch()
    for index in range(600):
        parent = directories[-1] if generator.random() < 0.97 else generator.choice(directories)
        directories.append(parent / str(index))
        directories[-1].mkdir()
        if generator.random() < 0.2:
            os.link(generator.choice(files), parent / f"link-{index}")
        else:
            files.append(parent / f"file-{index}")
            files[-1].write_bytes(generator.randbytes(10))


@pytest.mark.parametrize("seed, descriptor_limit", [(0, 20), (1, 64), (2, 128)])
def test_deep_tree_under_a_low_descriptor_limit(
    local_directory: Path, seed: int, descriptor_limit: int
) -> None:
    source, copy = local_directory / "source", local_directory / "copy"
    create_random_deep_tree(source, random.Random(seed))
    command = ["prlimit", f"--nofile={descriptor_limit}", str(EPOCHFS)]

    for _ in range(2):
        subprocess.run([*command, "copy-tree", source, copy], check=True)
        assert_is_copy(source, copy)
    subprocess.run([*command, "remove-tree", source], check=True)

    assert os.listdir(local_directory) == ["copy"]


def run_copy_with_bind_mount(
    bound_directory: Path, mount_point: Path, source: Path, destination: Path
) -> subprocess.CompletedProcess[str]:
    script = 'mount --bind "$1" "$2" && exec timeout 60 "$0" copy-tree "$3" "$4"'
    arguments = [EPOCHFS, bound_directory, mount_point, source, destination]
    return subprocess.run(
        ["unshare", "--mount", "sh", "-c", script, *arguments], capture_output=True, text=True
    )


@pytest.mark.parametrize("name", [".", "new"])
def test_copy_into_itself_through_another_mount_is_refused(
    shared_cluster: Cluster, local_directory: Path, mounted_directories: Directories, name: str
) -> None:
    source = mounted_directories[0]
    (source / "a" / "b").mkdir(parents=True)
    for directory in (source, source / "a" / "b"):
        (directory / "file").write_text(directory.name)
    expected = describe_tree(source)
    mount = shared_cluster.mount("--subdirectory", f"/{source.name}/a/b")

    results = [
        run_copy_with_bind_mount(source / "a/b", local_directory, source, local_directory / name),
        run_epochfs("copy-tree", source, mount / name, check=False),
    ]

    assert all("which is inside it" in result.stderr for result in results)
    assert describe_tree(source) == expected


def test_copy_skips_a_mount_of_its_destination_in_the_source(local_directory: Path) -> None:
    source, copy = local_directory / "source", local_directory / "copy"
    (source / "mount").mkdir(parents=True)
    copy.mkdir()

    result = run_copy_with_bind_mount(copy, source / "mount", source, copy)

    assert "is DESTINATION itself" in result.stderr
    assert os.listdir(copy) == []


def test_hard_link_between_quotas_gets_a_remedy_that_works(
    shared_cluster: Cluster, local_directory: Path, mounted_directories: Directories
) -> None:
    destination, names = mounted_directories[0], ["directory-0", "directory-1"]
    create_many_files(local_directory, 2, 1)
    for name in names:
        (destination / name).mkdir()
        shared_cluster.run("quota", "set", f"{destination.name}/{name}", "--files", 100)

    result = run_epochfs("copy-tree", local_directory, destination, check=False)

    assert "is under another quota" in result.stderr
    for name in names:
        copy_tree(local_directory / name, destination / name)
        assert (destination / name / "link").read_bytes() == (
            local_directory / name / "link"
        ).read_bytes()
