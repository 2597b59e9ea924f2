"""`..` follows another client's move, although the kernel resolves it from its own entries."""

import errno
import itertools
import os
import resource
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from harness import Cluster
from harness.system_calls import RENAME_EXCHANGE, renameat2
from harness.waiting import DEFAULT_TIMEOUT_S
from mounts.test_known_issues_kernel_caches import Directories, run_race
from mounts.test_mount_eviction import get_errno


@contextmanager
def open_directory(path: Path) -> Iterator[int]:
    descriptor = os.open(path, os.O_PATH)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def get_kernel_path(descriptor: int) -> Path:
    return Path(os.readlink(f"/proc/self/fd/{descriptor}"))


def test_parent_follows_a_remote_move_without_ptrace_access(
    paths_without_ptrace: Directories,
) -> None:
    first, second = paths_without_ptrace
    (first / "old/work").mkdir(parents=True)
    with open_directory(second / "old/work") as descriptor:
        (first / "old/work").rename(first / "renamed")
        assert os.stat("..", dir_fd=descriptor).st_ino == first.stat().st_ino
        assert get_kernel_path(descriptor) == second / "renamed"


def test_parent_follows_a_remote_move(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    (first / "old/work").mkdir(parents=True)
    with open_directory(second / "old/work") as descriptor:
        (first / "old/work").rename(first / "renamed")
        assert os.stat("..", dir_fd=descriptor).st_ino == first.stat().st_ino
        assert (second / "renamed").is_dir()
        assert get_kernel_path(descriptor) == second / "renamed"
        (second / "renamed").rename(second / "old/again")
        assert get_kernel_path(descriptor) == second / "old/again"


def test_relative_path_follows_moves_of_several_ancestors(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    (first / "a/b/c/d").mkdir(parents=True)
    with open_directory(second / "a/b/c/d") as inner, open_directory(second / "a") as outer:
        for source, target in ("a/b/c", "c"), ("a/b", "c/b"), ("a", "c/b/a"):
            (first / source).rename(first / target)
        os.mkdir("../../new", dir_fd=inner)
        assert os.stat("../../../new", dir_fd=outer).st_ino == (first / "new").stat().st_ino


def test_move_keeps_a_user_of_the_new_path_attached(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    (first / "old/work").mkdir(parents=True)
    with open_directory(second / "old/work") as old_descriptor:
        (first / "old/work").rename(first / "work")
        (first / "old").rmdir()
        with open_directory(second / "work") as new_descriptor:
            assert os.stat("..", dir_fd=old_descriptor).st_ino == first.stat().st_ino
            assert get_kernel_path(new_descriptor) == second / "work"
            assert get_kernel_path(old_descriptor).name.endswith(" (deleted)")


def test_parent_outside_the_mount_gives_estale(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    first = mounted_directories[0]
    (first / "root/work").mkdir(parents=True)
    root = shared_cluster.mount("--subdirectory", f"{first.name}/root").path
    with open_directory(root / "work") as descriptor, open_directory(root) as root_descriptor:
        (first / "root/work").rename(first / "work")
        assert get_errno(lambda: os.mkdir("../wrong", dir_fd=descriptor)) == errno.ESTALE
        os.mkdir("child", dir_fd=descriptor)
        assert os.fstat(descriptor).st_nlink == 3
        assert os.fstat(root_descriptor).st_nlink == 2


@pytest.mark.parametrize(
    "call",
    [
        lambda: os.chmod("..", 0o700),
        lambda: os.utime("..", (1, 1)),
        lambda: os.setxattr("..", "trusted.name", b"value"),
        lambda: os.getxattr("..", "trusted.name"),
        lambda: os.listxattr(".."),
    ],
    ids=["chmod", "utime", "setxattr", "getxattr", "listxattr"],
)
def test_call_on_a_parent_outside_the_mount_does_not_reach_the_former_one(
    shared_cluster: Cluster,
    mounted_directories: Directories,
    monkeypatch: pytest.MonkeyPatch,
    call: Callable[[], object],
) -> None:
    first = mounted_directories[0]
    (first / "root/work").mkdir(parents=True)
    root = shared_cluster.mount("--subdirectory", f"{first.name}/root").path
    with monkeypatch.context() as context:
        context.chdir(root / "work")
        (first / "root/work").rename(first / "work")
        change_time_ns = (first / "root").stat().st_ctime_ns
        assert get_errno(call) == errno.ESTALE
    assert (first / "root").stat().st_ctime_ns == change_time_ns


def test_parent_is_current_beside_local_renames(mounted_directories: Directories) -> None:
    """Those renames hold the locks that the kernel's move needs."""

    def move_file() -> None:
        (second / "a/file").rename(second / "b/file")
        (second / "b/file").rename(second / "a/file")

    def check_parent() -> None:
        (parents[0] / "work").rename(parents[1] / "work")
        parents.reverse()
        try:
            assert os.stat("..", dir_fd=descriptor).st_ino == parents[0].stat().st_ino
        except OSError as error:
            assert error.errno == errno.ESTALE

    first, second = mounted_directories
    parents = [first / "a", first / "b"]
    (first / "a/work/child").mkdir(parents=True)
    (first / "b").mkdir()
    (first / "a/file").touch()
    with open_directory(second / "a/work") as descriptor:
        run_race(check_parent, move_file, lambda: os.stat("child", dir_fd=descriptor))


def test_rename_from_a_directory_that_left_a_subdirectory_mount(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    other = cluster.mount()
    (other / "group/job").mkdir(parents=True)
    (other / "group/job/output").touch()
    group = cluster.mount("--subdirectory", "group")
    with monkeypatch.context() as context:
        context.chdir(group / "job")
        (other / "group/job").rename(other / "job")
        os.rename("output", group / "output")
    assert (other / "group/output").exists()


@pytest.mark.parametrize("is_source", [True, False], ids=["source", "target"])
def test_rename_accepts_a_former_ancestor(
    mounted_directories: Directories, is_source: bool
) -> None:
    first, second = mounted_directories
    (first / "a/b/c/d").mkdir(parents=True)
    with open_directory(second / "a/b/c") as descriptor:
        with pytest.raises(OSError, match=os.strerror(errno.EINVAL)):
            os.rename(second / "a", "a", dst_dir_fd=descriptor)
        (first / "a/b").rename(first / "b")
        if is_source:
            os.rename(second / "a", "a", dst_dir_fd=descriptor)
        else:
            os.rename("d", second / "a", src_dir_fd=descriptor)
    assert sorted(os.listdir(first / "b/c")) == (["a", "d"] if is_source else [])


def test_rename_to_the_same_name_keeps_the_directory(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    (first / "old/work/data").mkdir(parents=True)
    with open_directory(second / "old/work") as descriptor:
        (first / "old").rename(first / "new")
        os.rename(second / "new/work", "../work", dst_dir_fd=descriptor)
        os.mkdir("data/output", dir_fd=descriptor)
    assert (second / "new/work/data/output").is_dir()


def test_directory_can_be_renamed_after_a_rename_to_itself(
    mounted_directories: Directories, monkeypatch: pytest.MonkeyPatch
) -> None:
    local, remote = mounted_directories
    (local / "old/child").mkdir(parents=True)
    with monkeypatch.context() as context:
        context.chdir(local / "old")
        (remote / "old").rename(remote / "new")
        with os.scandir(local / "new/child"):
            os.rename(local / "new/child", "child")
            os.rename("child", local / "moved")
    assert (remote / "moved").is_dir()


def rename_beside_lookups(source: Path, target: Path) -> None:
    def poll_source() -> None:
        deadline = time.monotonic() + DEFAULT_TIMEOUT_S
        while os.access(source, os.F_OK) and time.monotonic() < deadline:
            started.set()

    started = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        poller = executor.submit(poll_source)
        assert started.wait(DEFAULT_TIMEOUT_S)
        source.rename(target)
        poller.result()


@pytest.mark.parametrize("is_replacing", [False, True], ids=["new", "replacing"])
@pytest.mark.parametrize("create_entry", [Path.mkdir, Path.touch])
def test_lookup_of_the_old_name_keeps_a_renamed_entry_attached(
    mounted_directories: Directories, create_entry: Callable[[Path], None], is_replacing: bool
) -> None:
    paths = [mounted_directories[0] / str(index) for index in range(20)]
    for path in paths if is_replacing else paths[:1]:
        create_entry(path)
    with open_directory(paths[0]) as descriptor:
        for source, target in itertools.pairwise(paths):
            rename_beside_lookups(source, target)
            assert get_kernel_path(descriptor) == target


@pytest.mark.parametrize("other_name", ["left/other", "right/other"])
def test_lookups_of_both_names_keep_exchanged_entries_attached(
    mounted_directories: Directories, other_name: str
) -> None:
    paths = [mounted_directories[0] / name for name in ("left/name", other_name)]
    for path in paths:
        path.mkdir(parents=True)

    def wait_for_new_inode(path: Path, inode: int, started: threading.Event) -> None:
        deadline = time.monotonic() + DEFAULT_TIMEOUT_S
        while path.stat().st_ino == inode and time.monotonic() < deadline:
            started.set()

    with open_directory(paths[0]) as first, open_directory(paths[1]) as second:
        for index in range(20):
            path, started = paths[index // 2 % 2], threading.Event()
            with ThreadPoolExecutor(1) as executor:
                poller = executor.submit(wait_for_new_inode, path, path.stat().st_ino, started)
                assert started.wait(DEFAULT_TIMEOUT_S)
                renameat2(paths[0], paths[1], RENAME_EXCHANGE)
                poller.result()
            expected_paths = paths if index % 2 == 1 else paths[::-1]
            assert [get_kernel_path(first), get_kernel_path(second)] == expected_paths


def test_lookups_do_not_detach_a_directory_before_its_rename_returns(
    mounted_directories: Directories,
) -> None:
    paths = [mounted_directories[0] / name for name in ("left/name", "right/name")]
    paths[0].mkdir(parents=True)
    paths[1].parent.mkdir()
    scripts = [
        "while True: os.getcwd()",
        *(f"while True: os.path.exists({str(path)!r})" for path in paths),
    ]
    with ExitStack() as stack:
        processes = []
        for script in scripts:
            command = [sys.executable, "-uc", f"import os\nprint()\n{script}"]
            process = subprocess.Popen(command, cwd=paths[0], stdout=subprocess.PIPE)
            processes.append(stack.enter_context(process))
            stack.callback(process.kill)
            assert process.stdout is not None and process.stdout.readline()
        for index in range(500):
            paths[index % 2].rename(paths[1 - index % 2])
        assert [process.poll() for process in processes] == [None, None, None]


def test_directory_stays_accessible_with_a_descriptor_from_each_of_many_renames(
    mounted_directories: tuple[Path, Path]
) -> None:
    """A directory has at most 2,047 nodes."""
    first, second = mounted_directories
    (first / "0").mkdir()
    with ExitStack() as stack:
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        stack.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
        resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
        for index in range(2060):
            name = str((index + 1) % 2)
            (first / str(index % 2)).rename(first / name)
            stack.callback(os.close, os.open(second / name, os.O_PATH))
        (second / "0/file").touch()
        (second / "0").rename(second / "last")
        assert os.listdir(first / "last") == ["file"]
