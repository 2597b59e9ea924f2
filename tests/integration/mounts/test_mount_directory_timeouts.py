"""The kernel caches the entries of directories that are in use. No answer may be outdated."""

import errno
import os
import re
import stat
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from harness import Cluster, fetch_url, wait_until
from harness.system_calls import libc, renameat2

ROUND_COUNT = 8
RENAME_NOREPLACE = 1
OTHER_USER_ID = 1000


def fill_kernel_cache(root: Path, path: str) -> None:
    """A listing brings the grant on a directory's times."""
    for directory in [*reversed(Path(path).parents), Path(path)]:
        os.listdir(root / directory)
    for _ in range(6):
        (root / path).stat()


def test_repeated_walks_send_no_lookups_for_directories(cluster: Cluster) -> None:
    def count_requests() -> float:
        metrics = fetch_url(f"http://{address}/metrics")
        pattern = r"^epochfs_mount_(?:table_replies_total|request_seconds_count\S*) (.*)"
        return sum(map(float, re.findall(pattern, metrics, re.M)))

    def are_walks_cached() -> bool:
        fill_kernel_cache(reader.path, "a/b/c/d")
        start_count = count_requests()
        for _ in range(1000):
            (reader / "a/b/c/d/file").stat()
        return count_requests() - start_count < 8000  # 11,000 without timeouts.

    address = cluster.get_node("map-0").address.partition(":")[0] + ":19999"
    reader, writer = cluster.mount("--metrics-address", address), cluster.mount()
    (writer / "a/b/c/d").mkdir(parents=True)
    (writer / "a/b/c/d/file").touch()
    wait_until(are_walks_cached, "a stat takes fewer than eight requests")


def replace_directory(path: Path) -> None:
    path.with_name("replacement").mkdir(0o711)
    path.with_name("replacement").rename(path)


def read_state(path: Path) -> object:
    try:
        status = path.stat()
    except FileNotFoundError:
        return None
    return status.st_ino, status.st_mode, status.st_nlink, status.st_mtime_ns, status.st_ctime_ns


CHANGES: dict[str, Callable[[Path], object]] = {
    "rename": lambda path: path.rename(path.with_name("renamed")),
    "rename_parent": lambda path: path.parent.rename(path.parent.with_name("renamed")),
    "replace": replace_directory,
    "rmdir": Path.rmdir,
    "chmod": lambda path: path.chmod(0o700),
    "mkdir": lambda path: (path / "new").mkdir(),
    "utime": lambda path: os.utime(path, (1, 2)),
}


@pytest.mark.parametrize("writer_index", [0, 1])
@pytest.mark.parametrize("change", CHANGES)
def test_change_of_a_cached_directory_shows_at_once(
    mounted_directories: tuple[Path, Path], change: str, writer_index: int
) -> None:
    first, second = mounted_directories
    for index in range(ROUND_COUNT):
        path = f"{index}/parent/child"
        (first / path).mkdir(parents=True)
        fill_kernel_cache(second, path)
        old_state = read_state(second / path)
        CHANGES[change](mounted_directories[writer_index] / path)
        state = read_state(second / path)
        assert state != old_state and state == read_state(first / path)


def test_entry_that_its_own_mount_has_renamed_follows_a_remote_rename(
    mounted_directories: tuple[Path, Path]
) -> None:
    first, second = mounted_directories
    for index in range(ROUND_COUNT):
        (first / f"source{index}/child").mkdir(parents=True)
        (first / f"target{index}").mkdir()
        fill_kernel_cache(second, f"source{index}/child")
        os.rename(second / f"source{index}/child", second / f"target{index}/moved")
        os.rename(first / f"target{index}/moved", first / f"target{index}/last")
        assert not (second / f"target{index}/moved").exists()


def test_cached_directory_can_be_renamed_into_its_former_descendant(
    mounted_directories: tuple[Path, Path]
) -> None:
    """The rename sends no lookup for its source."""
    first, second = mounted_directories
    for index in range(ROUND_COUNT):
        (first / f"{index}/source/middle/inner").mkdir(parents=True)
        descriptor = os.open(second / f"{index}/source/middle/inner", os.O_PATH)
        try:
            os.rename(first / f"{index}/source/middle", first / f"{index}/middle")
            fill_kernel_cache(second, f"{index}/source")
            os.rename(second / f"{index}/source", "moved", dst_dir_fd=descriptor)
        finally:
            os.close(descriptor)
        assert (first / f"{index}/middle/inner/moved").is_dir()


def test_lookup_of_an_earlier_call_is_not_the_source_of_a_rename(
    mounted_directories: tuple[Path, Path]
) -> None:
    """With cached ancestors, no getattr separates the lookups of two calls."""
    first, second = mounted_directories
    for index in range(ROUND_COUNT):
        for name in ("earlier", "current"):
            (first / f"{index}/{name}").mkdir(parents=True)
        (first / f"{index}/earlier/name").touch()
        (first / f"{index}/current/name").touch()
        with ThreadPoolExecutor(1) as executor:
            fill_kernel_cache(second, f"{index}/earlier")
            os.close(executor.submit(os.open, second / f"{index}/earlier/name", os.O_PATH).result())
            (first / f"{index}/earlier/name").unlink()
            fill_kernel_cache(second, f"{index}/current")
            paths = [second / f"{index}/{parent}/name" for parent in ("current", "earlier")]
            executor.submit(renameat2, paths[0], paths[1], RENAME_NOREPLACE).result()


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user requires root")
@pytest.mark.parametrize("old_mode, new_mode", [(0o755, 0o700), (0o700, 0o755)])
def test_older_reply_does_not_hide_a_new_mode(
    mounted_directories: tuple[Path, Path], old_mode: int, new_mode: int
) -> None:
    """An outdated entry delays all getattrs of its parent. The kernel stores only the first."""
    first, second = mounted_directories
    for index in range(ROUND_COUNT):
        (first / f"{index}/child").mkdir(parents=True)
        (first / str(index)).chmod(old_mode)
        descriptor = os.open(second / str(index), os.O_PATH)
        try:
            with ThreadPoolExecutor() as executor:
                fill_kernel_cache(second, f"{index}/child")
                os.rename(first / f"{index}/child", first / f"{index}/renamed")
                wait([executor.submit(os.fstat, descriptor) for _ in range(4)], timeout=0.02)
                (first / str(index)).chmod(new_mode)
                previous_user_id = libc.setfsuid(OTHER_USER_ID)  # Only of this thread.
                is_allowed = os.access(".", os.X_OK, dir_fd=descriptor, effective_ids=True)
                libc.setfsuid(previous_user_id)
        finally:
            os.close(descriptor)
        assert is_allowed == bool(new_mode & stat.S_IXOTH)


def test_stopped_mount_answers_nothing_after_its_eviction(cluster: Cluster) -> None:
    first, second = cluster.mount(), cluster.mount()
    (first / "parent/child").mkdir(parents=True)
    fill_kernel_cache(second.path, "parent/child")
    with ThreadPoolExecutor() as executor:
        second.pause()
        try:
            (first / "parent").chmod(0o700)  # Waits for the eviction.
            (first / "parent/child").rmdir()
            calls = [executor.submit(os.stat, second / path) for path in ("parent", "parent/child")]
            assert not wait(calls, timeout=0.2).done
        finally:
            second.resume()
        assert stat.S_IMODE(calls[0].result().st_mode) == 0o700
        assert isinstance(calls[1].exception(), FileNotFoundError)


def test_killed_mount_answers_nothing(cluster: Cluster) -> None:
    first, second = cluster.mount(), cluster.mount()
    (first / "directory").mkdir()
    descriptor = os.open(second / "directory", os.O_PATH)
    try:
        fill_kernel_cache(second.path, "directory")
        second.process.kill()
        second.process.wait()
        with pytest.raises(OSError) as error:
            os.fstat(descriptor)
        assert error.value.errno in (errno.ENOTCONN, errno.ECONNABORTED)
    finally:
        os.close(descriptor)
