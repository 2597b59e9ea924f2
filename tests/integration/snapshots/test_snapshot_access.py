"""`.snapshots/NAME` through mounts and libraries."""

import errno
import fcntl
import itertools
import mmap
import os
import shutil
import sqlite3
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import pytest

import epochfs
from epochfs.fsspec_adapter import EpochFileSystem
from harness import Cluster, wait_until
from harness.acl import ACCESS_ACL, encode_user_acl
from harness.system_calls import RENAME_EXCHANGE, renameat2
from harness.trees import ACL_USER_ID, MIB, create_project, describe_tree
from metadata.test_directory_split import SPLIT_ENTRY_COUNT, is_split, split_small_directories
from mounts.test_mount_differential import act_as_user

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="changing the user requires root")

snapshot_numbers = itertools.count()


@dataclass
class Project:
    """One directory, which `live` changes and `observed` shows on another mount."""

    cluster: Cluster
    live: Path
    observed: Path

    def take_snapshot(self, name: str | None = None) -> Path:
        name = name or f"snapshot {next(snapshot_numbers)}"
        self.cluster.run("snapshot", "create", name)
        return self.observed / ".snapshots" / name

    def get_library_path(self, path: Path) -> str:
        return f"/{path.relative_to(self.observed.parent)}"

    def empty_live_directory(self) -> None:
        subprocess.run(["find", self.live, "-mindepth", "1", "-delete"], check=True)


@pytest.fixture
def project(shared_cluster: Cluster, mounted_directories: tuple[Path, Path]) -> Project:
    create_project(mounted_directories[0])
    return Project(shared_cluster, *mounted_directories)


def get_errno(call: Callable[[], object]) -> int | None:
    try:
        call()
    except OSError as error:
        return error.errno
    return None


def run_shell(command: str, directory: Path, user_id: int = 0) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        ["bash", "-o", "pipefail", "-c", command],
        cwd=directory,
        user=user_id,
        group=user_id,
        extra_groups=[],
        capture_output=True,
        text=True,
        errors="replace",
    )


def get_output(command: str, directory: Path) -> str:
    process = run_shell(command, directory)
    assert (process.returncode, process.stderr) == (0, "")
    return process.stdout


@pytest.mark.parametrize(
    "command",
    [
        'cp -a "{}/." .',
        'rsync -aHAXS --modify-window=-1 "{}/" .',
        'tar -cS --format=posix --xattrs --acls -C "{}" . | tar -x --xattrs --acls',
    ],
    ids=["cp", "rsync", "tar"],
)
def test_removed_tree_is_restored(project: Project, command: str) -> None:
    expected = describe_tree(project.live)
    snapshot = project.take_snapshot()
    project.empty_live_directory()
    assert describe_tree(snapshot) == expected
    get_output(command.format(f".snapshots/{snapshot.name}"), project.observed)
    assert describe_tree(project.live) == expected


def test_each_directory_lists_the_snapshots_that_have_it(project: Project) -> None:
    first = project.take_snapshot()
    (project.live / "new").mkdir()
    assert not (project.observed / "new" / ".snapshots").exists()
    second = project.take_snapshot()
    assert os.listdir(project.observed / ".snapshots") == [first.name, second.name]
    assert os.listdir(project.observed / "new" / ".snapshots") == [second.name]
    assert not (project.observed / "new" / ".snapshots" / first.name).exists()
    assert ".snapshots" not in os.listdir(project.observed)
    assert not (first / ".snapshots").exists()

    # One directory of a snapshot is then in use under two paths.
    nested = project.observed / "data" / "raw" / ".snapshots" / first.name
    descriptor = os.open(first / "data" / "raw", os.O_RDONLY)
    assert describe_tree(nested) == describe_tree(first / "data" / "raw")
    assert Path(os.readlink(f"/proc/self/fd/{descriptor}")) == first / "data" / "raw"
    os.close(descriptor)

    mount = project.cluster.mount("--subdirectory", f"{project.live.name}/data")
    assert describe_tree(mount / ".snapshots" / first.name) == describe_tree(first / "data")
    mount.unmount()


def test_inode_numbers_distinguish_versions(project: Project) -> None:
    roots = [project.observed, project.take_snapshot(), project.take_snapshot()]
    paths = [root / name for root in roots for name in (".", "notes.txt")] + [roots[1].parent]
    assert len({path.stat().st_ino for path in paths}) == len(paths)
    assert (roots[1] / "notes.txt").samefile(roots[1] / "data" / "hard-link")
    for entry in [*os.scandir(roots[1]), *os.scandir(roots[1].parent)]:
        assert entry.inode() == entry.stat(follow_symlinks=False).st_ino
    for command in "find . -printf '%p %y %s\\n' | sort", "du -s .":
        assert get_output(command, roots[1]) == get_output(command, roots[0])
    assert len(get_output("find .snapshots -name large", roots[0]).splitlines()) == 2
    assert os.statvfs(roots[1]).f_blocks > 0


def test_parent_entries_and_symbolic_links(project: Project) -> None:
    snapshot = project.take_snapshot()
    (project.live / "notes.txt").write_text("live")
    expected_contents = {
        "data/relative-link": b"notes\n",
        "data/raw/../../notes.txt": b"notes\n",
        f"../{snapshot.name}/./notes.txt": b"notes\n",
        "../../notes.txt": b"live",
    }
    with epochfs.Client(project.cluster.config_path) as client:
        for path, expected in expected_contents.items():
            assert (snapshot / path).read_bytes() == expected
            with client.open(f"{project.get_library_path(snapshot)}/{path}", "rb") as file:
                assert file.read() == expected
    assert get_output("pwd -P", snapshot / "data") == f"{snapshot}/data\n"


def test_permissions_are_those_of_the_snapshot(project: Project) -> None:
    (project.live / "private").write_text("secret")
    (project.live / "private").chmod(0o600)
    snapshot = project.take_snapshot()
    for name, mode in ("private", 0o644), ("notes.txt", 0o600), ("data/raw", 0o755):
        (project.live / name).chmod(mode)
    os.setxattr(project.live / "data" / "sparse", ACCESS_ACL, encode_user_acl([], 0))
    config_path = project.cluster.create_key("reader")
    subprocess.run(["chmod", "-R", "a+rX", config_path.parent], check=True)
    for name, user_id, is_readable in [
        ("private", ACL_USER_ID, False),
        ("notes.txt", ACL_USER_ID, True),
        ("data/raw/large", ACL_USER_ID, False),
        ("data/sparse", ACL_USER_ID, True),
        ("data/sparse", ACL_USER_ID + 1, False),
    ]:
        assert (run_shell(f"cat {name}", snapshot, user_id).returncode == 0) == is_readable
        with act_as_user(user_id), epochfs.Client(config_path) as client:
            path = project.get_library_path(snapshot / name)
            error_number = get_errno(partial(client.open_raw, path, os.O_RDONLY))
        assert error_number == (None if is_readable else errno.EACCES)


def test_directory_that_became_reachable_hides_its_earlier_content(project: Project) -> None:
    for name in "kept", "moved":
        (project.live / "home" / name).mkdir(parents=True)
        (project.live / "home" / name / "file").write_text("secret")
    (project.live / "home").chmod(0o700)
    private_name = project.take_snapshot().name
    subdirectory = f"{project.live.name}/home/kept"
    mount = project.cluster.mount("--subdirectory", subdirectory)
    (project.live / "home" / "moved").rename(project.live / "moved")
    (project.live / "home").chmod(0o755)
    public_name = project.take_snapshot().name
    config_path = project.cluster.create_key("visitor")
    subprocess.run(["chmod", "-R", "a+rX", config_path.parent], check=True)
    for directory, (name, expected_errno) in itertools.product(
        ["home/kept", "moved"], [(private_name, errno.EACCES), (public_name, None)]
    ):
        path = project.observed / directory / ".snapshots" / name / "file"
        assert path.read_text() == "secret"  # The kernel then has the entries.
        with act_as_user(ACL_USER_ID), epochfs.Client(config_path) as client:
            assert get_errno(path.read_text) == expected_errno
            open_file = partial(client.open_raw, project.get_library_path(path), os.O_RDONLY)
            assert get_errno(open_file) == expected_errno

    # The ancestors of a mount's root never restricted its users.
    with act_as_user(ACL_USER_ID):
        assert (mount / ".snapshots" / private_name / "file").read_text() == "secret"
    mount.unmount()


def test_changes_fail_with_erofs(project: Project) -> None:
    snapshot = project.take_snapshot()
    expected = describe_tree(snapshot)
    file, live_file = snapshot / "notes.txt", project.observed / "notes.txt"
    changes: list[tuple[Any, ...]] = [
        ("open", file, os.O_WRONLY),
        ("open", file, os.O_RDONLY | os.O_TRUNC),
        ("open", snapshot / "new", os.O_WRONLY | os.O_CREAT),
        ("mkdir", snapshot / "new"),
        ("mkdir", snapshot.parent / "new"),
        ("rmdir", snapshot / "empty-directory"),
        ("rmdir", snapshot),
        ("unlink", file),
        ("symlink", "target", snapshot / "new"),
        ("link", file, project.observed / "new"),
        ("link", live_file, snapshot / "new"),
        ("rename", file, project.observed / "new"),
        ("rename", live_file, snapshot / "new"),
        ("rename", snapshot, snapshot.parent / "new"),
        ("chmod", file, 0o600),
        ("chmod", snapshot.parent, 0o777),
        ("chown", file, 1, 1),
        ("setxattr", file, "user.new", b""),
        ("removexattr", file, "user.origin"),
    ]
    with epochfs.Client(project.cluster.config_path) as client:
        for name, *arguments in changes:
            assert get_errno(partial(getattr(os, name), *arguments)) == errno.EROFS, name
            arguments = [
                project.get_library_path(value) if isinstance(value, Path) else value
                for value in arguments
            ]
            method = getattr(client, "open_raw" if name == "open" else name)
            assert get_errno(partial(method, *arguments)) == errno.EROFS, name
    for change in partial(os.truncate, file, 0), partial(os.utime, file):
        assert get_errno(change) == errno.EROFS
    assert describe_tree(snapshot) == expected


def test_mappings_programs_locks_and_holes(project: Project) -> None:
    shutil.copy("/bin/echo", project.live)
    with sqlite3.connect(project.live / "database") as database:
        database.execute("CREATE TABLE samples AS SELECT 7 AS value")
    content = (project.live / "data" / "sparse").read_bytes()
    snapshot = project.take_snapshot()
    database.close()
    project.empty_live_directory()
    assert get_output("./echo old", snapshot) == "old\n"
    database = sqlite3.connect(f"file:{snapshot}/database?mode=ro", uri=True)
    assert database.execute("SELECT value FROM samples").fetchall() == [(7,)]
    database.close()
    with open(snapshot / "data" / "sparse", "rb") as file:
        for flags in mmap.MAP_SHARED, mmap.MAP_PRIVATE:
            with mmap.mmap(file.fileno(), 0, flags, mmap.PROT_READ) as mapping:
                assert mapping[:] == content
        assert os.lseek(file.fileno(), 0, os.SEEK_DATA) == MIB
        assert os.lseek(file.fileno(), MIB, os.SEEK_HOLE) == MIB + 4096
        os.fsync(file.fileno())
        fcntl.flock(file, fcntl.LOCK_SH)
        assert get_errno(partial(fcntl.flock, file, fcntl.LOCK_EX)) == errno.EROFS


def test_libraries_show_what_the_mount_shows(project: Project) -> None:
    snapshot = project.take_snapshot()
    project.empty_live_directory()
    root = project.get_library_path(snapshot)
    with epochfs.Client(project.cluster.config_path) as client:
        assert client.listdir(os.path.dirname(root)) == [snapshot.name]
        assert list(client.scandir(os.path.dirname(root))) == [snapshot.name]
        entries = client.scandir(root)
        assert {name: (entry.inode, entry.mode, entry.size) for name, entry in entries.items()} == {
            path.name: (path.lstat().st_ino, path.lstat().st_mode, path.lstat().st_size)
            for path in snapshot.iterdir()
        }
        assert client.readlink(f"{root}/dangling-link") == "missing"
        assert client.listxattr(f"{root}/notes.txt") == ["user.origin"]
        assert client.getxattr(f"{root}/notes.txt", "user.origin") == b"lab"
        with client.open_raw(f"{root}/data/sparse", os.O_RDONLY) as file:
            assert file.stat().size == 4 * MIB
            assert file.readall() == (snapshot / "data" / "sparse").read_bytes()
    file_system = EpochFileSystem(str(project.cluster.config_path))
    assert file_system.glob(f"{os.path.dirname(root)}/*/data/raw/*") == [f"{root}/data/raw/large"]
    restored = project.get_library_path(project.observed / "restored")
    file_system.copy(f"{root}/data/raw/large", restored)
    assert file_system.cat(restored) == (snapshot / "data" / "raw" / "large").read_bytes()


def test_deleted_snapshot_is_stale_although_it_is_cached(project: Project) -> None:
    snapshot = project.take_snapshot()
    directory = os.open(snapshot / "data", os.O_RDONLY)
    with (
        epochfs.Client(project.cluster.config_path) as client,
        client.open_raw(project.get_library_path(snapshot / "notes.txt"), os.O_RDONLY) as raw_file,
        open(snapshot / "notes.txt", "rb") as file,
    ):
        calls: list[Callable[[], object]] = [
            partial(os.pread, file.fileno(), 1, 0),
            partial(os.fstat, file.fileno()),
            partial(os.listdir, directory),
            partial(os.stat, "sparse", dir_fd=directory),
            partial(raw_file.pread, 1, 0),
            raw_file.stat,
        ]
        assert {get_errno(call) for call in calls} == {None}
        project.cluster.run("snapshot", "delete", snapshot.name)
        assert {get_errno(call) for call in calls} == {errno.ESTALE}
        assert get_errno((snapshot / "notes.txt").stat) == errno.ENOENT

        (project.live / "notes.txt").write_text("later")
        project.take_snapshot(snapshot.name)
        assert (snapshot / "notes.txt").read_text() == "later"
        assert {get_errno(call) for call in calls} == {errno.ESTALE}
    os.close(directory)


def test_open_file_outlasts_an_eviction(project: Project) -> None:
    content = (project.live / "data" / "raw" / "large").read_bytes()
    path = project.get_library_path(project.take_snapshot() / "data" / "raw" / "large")
    mount = project.cluster.mount()
    with open(f"{mount.path}{path}", "rb") as file:
        (instance_id,) = project.cluster.list_instance_ids(mount.path)
        project.cluster.run("client", "evict", instance_id)
        assert file.read() == content
    mount.unmount()


@pytest.mark.parametrize(
    "command",
    [
        "mkdir .snapshots/ && echo real > .snapshots/file",
        "mkdir other && echo real > other/file && mv -T other .snapshots",
        "mkdir other && echo real > other/file && ln -s other .snapshots",
        "echo real > .snapshots",
        "echo real > other && ln other .snapshots",
    ],
)
def test_real_entry_takes_precedence(project: Project, command: str) -> None:
    snapshot = project.take_snapshot()
    assert snapshot.exists()
    get_output(command, project.observed)
    assert ".snapshots" in os.listdir(project.live)
    later_name = project.take_snapshot().name
    later_root = project.observed.parent / ".snapshots" / later_name
    for directory in project.live, later_root / project.live.name:
        entry = directory / ".snapshots"
        assert (entry / "file" if entry.is_dir() else entry).read_text() == "real\n"
    get_output("rm -r .snapshots", project.live)
    assert os.listdir(snapshot.parent) == [snapshot.name, later_name]


@pytest.mark.parametrize(
    "command",
    [
        "mkdir .snapshots",
        "mkdir other && mv -T other .snapshots",
        "ln -s other .snapshots",
        "echo real > .snapshots",
        "echo real > other && ln other .snapshots",
    ],
)
@pytest.mark.parametrize("mode", [0o777, 0o1777], ids=oct)
def test_only_the_owner_of_a_directory_hides_its_snapshots(
    project: Project, command: str, mode: int
) -> None:
    project.live.chmod(mode)
    snapshot = project.take_snapshot()
    assert "not permitted" in run_shell(command, project.observed, ACL_USER_ID).stderr
    assert (snapshot / "notes.txt").exists()
    os.chown(project.live, ACL_USER_ID, -1)
    assert run_shell(f"rm -rf other && {command}", project.observed, ACL_USER_ID).returncode == 0
    assert ".snapshots" in os.listdir(project.live)


def test_other_user_cannot_replace_a_real_entry(project: Project) -> None:
    project.live.chmod(0o777)
    entry, other = project.live / ".snapshots", project.live / "other"
    entry.touch()
    with act_as_user(ACL_USER_ID):
        other.touch()
        for source, target, flags in [
            (other, entry, 0),
            (other, entry, RENAME_EXCHANGE),
            (entry, other, RENAME_EXCHANGE),
        ]:
            assert get_errno(partial(renameat2, source, target, flags)) == errno.EPERM


def test_subdirectory_mount_hides_content_from_before_a_move_into_it(project: Project) -> None:
    (project.live / "outside").mkdir()
    (project.live / "outside" / "private").touch()
    mount = project.cluster.mount("--subdirectory", f"{project.live.name}/data")
    earlier_name = project.take_snapshot().name
    (project.live / "outside" / "private").unlink()
    (project.live / "outside").rename(project.live / "data" / "moved")
    later_name = project.take_snapshot().name
    assert os.listdir(mount / "moved" / ".snapshots") == [later_name]
    assert not (mount / "moved" / ".snapshots" / earlier_name).exists()
    assert (mount / ".snapshots" / earlier_name).exists()
    assert (project.observed / "data/moved/.snapshots" / earlier_name / "private").exists()


def test_library_creates_a_real_entry(project: Project) -> None:
    project.take_snapshot()
    root = project.get_library_path(project.observed)
    with epochfs.Client(project.cluster.config_path) as client:
        client.mkdir(f"{root}/.snapshots")
        assert client.listdir(f"{root}/.snapshots") == []
        with client.open(f"{root}/data/.snapshots", "wb") as file:
            file.write(b"real")
    assert (project.live / "data" / ".snapshots").read_bytes() == b"real"


def test_tree_with_a_real_entry_is_copied(project: Project, tmp_path: Path) -> None:
    project.take_snapshot()
    (tmp_path / "host" / ".snapshots" / "1").mkdir(parents=True)
    get_output(f"cp -a {tmp_path}/host first && rsync -a {tmp_path}/host/ second", project.live)
    for name in "first", "second":
        assert os.listdir(project.observed / name / ".snapshots") == ["1"]


def test_excluded_tree_is_empty(project: Project) -> None:
    earlier = project.take_snapshot()
    project.cluster.run("snapshot", "exclude", f"{project.live.name}/data")
    excluded = project.take_snapshot()
    project.cluster.run("snapshot", "exclude", f"{project.live.name}/data", "--remove")
    later = project.take_snapshot()
    assert os.listdir(excluded / "data") == []
    assert not (excluded / "data" / "sparse").exists()
    assert (excluded / "notes.txt").read_text() == "notes\n"
    nested = project.observed / "data" / "raw" / ".snapshots"
    assert [os.listdir(nested / path.name) for path in (earlier, excluded, later)] == [
        ["large"], [], ["large"]
    ]
    assert not (nested / excluded.name / "large").exists()


def test_directory_is_split_between_snapshots(cluster: Cluster) -> None:
    split_small_directories(cluster)
    directory = cluster.mount() / "large"
    directory.mkdir()
    expected_trees: list[dict[str, Any]] = []
    for entry_count in SPLIT_ENTRY_COUNT // 2, 20 * SPLIT_ENTRY_COUNT:
        for index in range(entry_count):
            path = directory / f"{entry_count}-{index}"
            path.mkdir() if index % 4 == 0 else path.write_text(path.name)
        if expected_trees:
            wait_until(lambda: is_split(cluster, "large"), "the directory is split")
        cluster.run("snapshot", "create", len(expected_trees))
        expected_trees.append(describe_tree(directory))
    get_output("rm -r *", directory)
    snapshots = cluster.mount() / "large" / ".snapshots"
    assert (snapshots / "1" / "8-1").read_text() == "8-1"  # No listing has cached the entry.
    assert [describe_tree(snapshots / name) for name in "01"] == expected_trees
