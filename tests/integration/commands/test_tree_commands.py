"""`epochfs copy-tree` and `epochfs remove-tree`."""

import json
import os
import random
import shutil
import signal
import stat
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from harness import EPOCHFS, Cluster, run_epochfs, wait_until
from harness.acl import ACCESS_ACL, DEFAULT_ACL, encode_user_acl
from harness.quota import count_data_bytes
from harness.tree_commands import (
    OTHER_USER_ID,
    USER_ID,
    assert_is_copy,
    copy_tree,
    create_many_files,
    run_as_user,
)
from harness.trees import MIB, create_project, describe_tree

Directories = tuple[Path, Path]


def test_copy_preserves_everything_into_within_and_out_of_a_mount(
    local_directory: Path, mounted_directories: Directories
) -> None:
    first, second = mounted_directories
    source = local_directory / "source"
    create_project(source)
    os.mknod(source / "device", stat.S_IFCHR | 0o600, os.makedev(1, 3))
    os.link(source / "dangling-link", source / "data" / "linked-link", follow_symlinks=False)
    for name in ("notes.txt", "dangling-link", "data/raw", "empty"):
        os.chown(source / name, USER_ID, OTHER_USER_ID, follow_symlinks=False)
    (source / "empty").chmod(0o6755)
    os.utime(source / "data" / "raw" / "large", ns=(10**18, 10**18 + 1))
    os.setxattr(first, DEFAULT_ACL, encode_user_acl([OTHER_USER_ID], 7))  # Must not be inherited.

    report = copy_tree(source, first / "a")
    copy_tree(second / "a", second / "b")
    copy_tree(first / "b", local_directory / "c")

    assert report["entry_count"] == len(describe_tree(source))
    assert report["byte_count"] >= 3 * MIB
    assert (second / "a" / "data" / "raw" / "large").stat().st_atime_ns == 10**18
    for copy in (second / "a", first / "b", local_directory / "c"):
        assert_is_copy(source, copy)
        assert (copy / "device").lstat().st_rdev == os.makedev(1, 3)
        assert count_data_bytes(copy / "data" / "sparse") == 100 * 4096


def change_tree_randomly(root: Path, generator: random.Random) -> None:
    """Remove no name, because a copy keeps those."""
    directories = [root, *(path for path in root.rglob("*") if stat.S_ISDIR(path.lstat().st_mode))]
    files = sorted(path for path in root.rglob("*") if stat.S_ISREG(path.lstat().st_mode))
    new_path = generator.choice(sorted(directories)) / f"entry-{generator.getrandbits(32)}"
    file, other_file = generator.sample(files, 2)
    match generator.randrange(9):
        case 0:
            new_path.mkdir(generator.randrange(0o1000))
        case 1:
            new_path.write_bytes(generator.randbytes(generator.randrange(10000)))
        case 2:
            os.link(file, new_path)
        case 3:
            file.write_bytes(generator.randbytes(file.stat().st_size))
            os.utime(file, ns=(0, generator.getrandbits(60)))
        case 4:
            os.chown(file, generator.choice([0, USER_ID]), USER_ID)
            file.chmod(generator.randrange(0o10000))
        case 5:
            name = generator.choice(["user.origin", ACCESS_ACL])
            if name in os.listxattr(file):
                os.removexattr(file, name)
            else:
                os.setxattr(file, name, encode_user_acl([USER_ID], 4))
        case 6:  # Separates a hard link, and keeps its size and mtime.
            shutil.copy2(file, new_path)
            new_path.rename(file)
        case 7:
            file.unlink()
            os.link(other_file, file)
        case 8:
            file.unlink()
            file.symlink_to(other_file.name)
            new_path.touch()


@pytest.mark.parametrize("seed", range(3))
def test_repeated_copy_follows_random_changes(
    local_directory: Path, mounted_directories: Directories, seed: int
) -> None:
    generator = random.Random(seed)
    create_many_files(local_directory, 3, 4)
    for index, path in enumerate(sorted(local_directory.glob("*/file-*"))):
        os.utime(path, (0, index))
    for _ in range(8):
        copy_tree(local_directory, mounted_directories[0])
        assert_is_copy(local_directory, mounted_directories[1])
        for _ in range(6):
            change_tree_randomly(local_directory, generator)


def test_copy_resumes_after_kills_and_an_eviction(cluster: Cluster, tmp_path: Path) -> None:
    mount, observer = cluster.mount(), cluster.mount()
    create_many_files(tmp_path, 40, 20)
    for directory_count in (5, 15, 25):
        process = cluster.spawn("copy-tree", tmp_path, mount / "copy", "--threads", 4)
        wait_until(
            lambda: len(list(observer.path.glob("copy/*"))) >= directory_count,
            f"the copy has {directory_count} directories",
        )
        if directory_count == 15:
            cluster.run("client", "evict", *cluster.list_instance_ids(mount.path))
        else:
            process.kill()
        process.wait()

    assert copy_tree(tmp_path, mount / "copy")["unchanged_count"] > 0
    assert_is_copy(tmp_path, observer / "copy")
    report = copy_tree(tmp_path, mount / "copy")
    assert (report["byte_count"], report["unchanged_count"]) == (0, 40 * 21)


def test_copy_publishes_no_partial_file_of_another_run(
    shared_cluster: Cluster, local_directory: Path, mounted_directories: Directories
) -> None:
    destination, content = mounted_directories[0], os.urandom(64 * MIB)
    (local_directory / "file").write_bytes(content)
    (destination / "file").write_bytes(b"earlier")
    temporary_inodes: set[int] = set()

    def has_new_temporary_file() -> bool:
        entries = (entry for entry in os.scandir(destination) if entry.name != "file")
        inodes = {entry.inode() for entry in entries} - temporary_inodes
        temporary_inodes.update(inodes)
        return bool(inodes)

    def start_and_stop_copy() -> subprocess.Popen[str]:
        process = shared_cluster.spawn("copy-tree", local_directory, destination)
        while not has_new_temporary_file() and process.poll() is None:
            pass
        process.send_signal(signal.SIGSTOP)
        return process

    first, second = start_and_stop_copy(), start_and_stop_copy()
    second.kill()
    second.wait()
    first.send_signal(signal.SIGCONT)

    allowed_contents = [content] if first.wait() == 0 else [content, b"earlier"]
    is_whole = (destination / "file").read_bytes() in allowed_contents
    assert is_whole
    copy_tree(local_directory, destination)
    assert_is_copy(local_directory, destination)


def test_copy_into_an_ancestor_does_not_overwrite_the_source(local_directory: Path) -> None:
    source = local_directory / "run"
    (source / "run").mkdir(parents=True)
    (source / "file").write_text("outer")
    (source / "run" / "file").write_text("inner content")
    expected = describe_tree(source)

    result = run_epochfs("copy-tree", source, local_directory, check=False)

    assert result.returncode == 1
    assert "would overwrite SOURCE itself" in result.stderr
    assert describe_tree(source) == expected


def test_ordinary_user_copies_the_attributes_of_read_only_entries(local_directory: Path) -> None:
    source = local_directory / "source"
    (source / "directory").mkdir(parents=True)
    (source / "file").touch()
    for path in source.iterdir():
        os.setxattr(path, ACCESS_ACL, encode_user_acl([OTHER_USER_ID], 4))
        path.chmod(0o555)
    for path in (local_directory, source, *source.iterdir()):
        os.chown(path, USER_ID, USER_ID)
    for value in (b"first", b"second"):
        for path in source.iterdir():
            os.setxattr(path, "user.origin", value)
        assert run_as_user("copy-tree", source, local_directory / "copy").returncode == 0
        assert_is_copy(source, local_directory / "copy")


def test_ordinary_user_keeps_the_equal_file_of_another(local_directory: Path) -> None:
    source, copy = local_directory / "source", local_directory / "copy"
    source.mkdir()
    (source / "results").write_text("content")
    os.chown(source / "results", OTHER_USER_ID, OTHER_USER_ID)
    os.chown(source, USER_ID, USER_ID)
    subprocess.run(["cp", "-a", source, copy], check=True)
    inode = (copy / "results").stat().st_ino
    assert run_as_user("copy-tree", source, copy).returncode == 0
    assert (copy / "results").stat().st_ino == inode
    assert_is_copy(source, copy)


def test_limit_of_threads_gives_an_error(local_directory: Path) -> None:
    result = run_as_user("remove-tree", local_directory, command_prefix=["prlimit", "--nproc=20"])

    assert result.returncode == 1
    assert "cannot start 64 threads; lower --threads" in result.stderr


def test_copy_stops_at_a_full_pool_and_removal_frees_it(cluster: Cluster, tmp_path: Path) -> None:
    mount = cluster.mount()
    (tmp_path / "file").write_bytes(b"earlier")
    copy_tree(tmp_path, mount / "copy")
    (tmp_path / "file").write_bytes(os.urandom(MIB))
    mount.write_filler(4 * MIB)
    create_many_files(mount / "scratch", 3, 3)
    (mount / "filler").rename(mount / "scratch" / "filler")
    cluster.run("pool", "set-quota", "data", "3MiB")
    wait_until(cluster.is_data_pool_full, "the pool is full")

    result = run_epochfs("copy-tree", tmp_path, mount / "copy", check=False)

    assert result.returncode == 1
    assert "No space left on device" in result.stderr
    assert [path.read_bytes() for path in (mount / "copy").iterdir()] == [b"earlier"]
    run_epochfs("remove-tree", mount / "scratch")
    wait_until(lambda: not cluster.is_data_pool_full(), "the pool has space")
    copy_tree(tmp_path, mount / "copy")
    assert_is_copy(tmp_path, mount / "copy")


def test_copy_restores_a_snapshot_in_place(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    project = mounted_directories[0] / "project"
    create_project(project)
    expected = describe_tree(project)
    shared_cluster.run("snapshot", "create", "before")
    run_epochfs("remove-tree", project / "data")
    (project / "notes.txt").write_text("overwritten")

    copy_tree(project / ".snapshots" / "before", project)

    assert describe_tree(mounted_directories[1] / "project") == expected


def test_copy_follows_no_link_in_the_destination(
    local_directory: Path, mounted_directories: Directories
) -> None:
    destination, outside = mounted_directories[0], local_directory / "outside"
    create_many_files(local_directory / "source", 2, 1)
    create_many_files(outside, 1, 1)
    expected = describe_tree(outside)
    (destination / "directory-0").symlink_to(outside)
    (destination / "directory-1").mkdir()
    (destination / "directory-1" / "file-0").symlink_to(outside / "directory-0" / "file-0")
    os.link(destination / "directory-1" / "file-0", destination / "kept", follow_symlinks=False)

    result = run_epochfs("copy-tree", local_directory / "source", destination, check=False)

    assert result.returncode == 1
    assert "directory-0\": is a directory, but the destination is a symbolic link" in result.stderr
    assert not (destination / "directory-1" / "file-0").is_symlink()
    assert (destination / "kept").is_symlink()
    assert describe_tree(outside) == expected


def test_ordinary_user_copies_and_removes_only_what_is_permitted(
    mounted_directories: Directories,
) -> None:
    source, home = mounted_directories[0] / "source", mounted_directories[0] / "home"
    create_many_files(source, 2, 2)
    home.mkdir()
    os.chown(home, USER_ID, USER_ID)
    (source / "directory-0" / "file-1").chmod(0o600)
    (source / "directory-1" / "file-1").chmod(0o6555)
    os.setxattr(source / "directory-1" / "file-1", "user.origin", b"lab")
    (source / "directory-0").chmod(0o555)
    expected = describe_tree(source)

    result = run_as_user("copy-tree", source, home / "copy")
    assert result.returncode == 1
    assert 'directory-0/file-1": cannot open: Permission denied' in result.stderr
    assert not (home / "copy" / "directory-0" / "file-1").exists()
    program = home / "copy" / "directory-1" / "file-1"
    assert (program.stat().st_uid, stat.S_IMODE(program.stat().st_mode)) == (USER_ID, 0o555)
    assert os.getxattr(program, "user.origin") == b"lab"

    assert run_as_user("remove-tree", source).returncode == 1
    assert describe_tree(source) == expected

    (source / "directory-0" / "file-1").chmod(0o644)
    assert run_as_user("copy-tree", source, home / "copy").returncode == 0
    assert stat.S_IMODE((home / "copy" / "directory-0").stat().st_mode) == 0o555
    assert run_as_user("remove-tree", home / "copy").returncode == 1
    assert os.listdir(home / "copy") == ["directory-0"]


def test_removal_follows_no_link_and_enters_no_mount_point(
    local_directory: Path, mounted_directories: Directories
) -> None:
    project = mounted_directories[0] / "project"
    create_project(project)
    create_project(local_directory)
    expected = describe_tree(local_directory)
    (project / "data" / "outside").symlink_to(local_directory)
    script = 'mount --bind "$1" "$2/empty-directory" && exec "$0" remove-tree "$2"'

    result = subprocess.run(
        ["unshare", "--mount", "sh", "-c", script, EPOCHFS, local_directory, project],
        capture_output=True,
        text=True,
    )

    assert result.returncode == 1
    assert 'empty-directory": is a mount point' in result.stderr
    assert os.listdir(project) == ["empty-directory"]
    assert describe_tree(local_directory) == expected
    run_epochfs("remove-tree", f"{project}/")
    assert os.listdir(mounted_directories[1]) == []


def test_removal_beside_renames_and_another_removal(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    create_many_files(first / "tree", 20, 10)
    rescued_contents = {}
    with ThreadPoolExecutor() as executor:
        removals = [
            executor.submit(run_epochfs, "remove-tree", root / "tree", "--threads", 2, check=False)
            for root in mounted_directories
        ]
        for index in range(20):
            path = second / "tree" / f"directory-{index}" / "file-5"
            with suppress(FileNotFoundError):
                content = path.read_bytes()
                path.rename(second / f"rescued-{index}")
                rescued_contents[f"rescued-{index}"] = content

    assert 0 in [removal.result().returncode for removal in removals]
    assert {path.name: path.read_bytes() for path in first.iterdir()} == rescued_contents


def test_tree_deeper_than_the_path_limit(local_directory: Path) -> None:
    script = "for name in source $(yes $0 | head -300); do mkdir $name; cd $name; done; >a; ln a b"
    subprocess.run(["bash", "-ec", script, "d" * 20], cwd=local_directory, check=True)

    assert copy_tree(local_directory / "source", local_directory / "copy")["entry_count"] == 303
    report = json.loads(run_epochfs("remove-tree", local_directory / "copy", "--json").stdout)

    assert report["entry_count"] == 303
    assert os.listdir(local_directory) == ["source"]


@pytest.mark.parametrize(
    "arguments, expected_message",
    [
        (["remove-tree", "{0}/missing\udcff\n"], "No such file or directory"),
        (["remove-tree", "{0}/project/."], "must end with the directory's own name"),
        (["remove-tree", "{0}/project/data/../"], "must end with the directory's own name"),
        (["remove-tree", "{0}/link/"], "a symbolic link, which is never followed"),
        (["remove-tree", "{2}"], "is a mount point"),
        (["copy-tree", "{0}/missing", "{0}/copy"], "No such file or directory"),
        (["copy-tree", "{0}/project", "{0}/missing/copy"], "No such file or directory"),
        (["copy-tree", "{0}/link/", "{0}/copy"], "a symbolic link, which is never followed"),
        (["copy-tree", "{0}/project", "{0}/link"], "a symbolic link, which is never followed"),
        (["copy-tree", "{0}/project", "{0}/project"], "which is inside it"),
        (["copy-tree", "{0}/project", "{0}/link/data/copy"], "which is inside it"),
        (["copy-tree", "{0}/project", "{1}/project/data/copy"], "which is inside it"),
        (["copy-tree", "{0}/project/data", "{0}/"], "neither empty nor an earlier copy"),
        (["copy-tree", "{0}/project/notes.txt", "{0}"], "the destination is one"),
        (["copy-tree", "{0}/project/notes.txt", "{0}/new/"], "ends with a slash"),
    ],
)
def test_bad_path_gets_an_error_and_changes_nothing(
    mounted_directories: Directories, arguments: list[str], expected_message: str
) -> None:
    first, second = mounted_directories
    (first / "project" / "data").mkdir(parents=True)
    (first / "project" / "notes.txt").write_text("notes")
    (first / "link").symlink_to("project")
    expected = describe_tree(first)

    result = run_epochfs(
        *(argument.format(first, second, first.parent) for argument in arguments), check=False
    )

    assert result.returncode == 1
    assert expected_message in result.stderr
    assert describe_tree(second) == expected
