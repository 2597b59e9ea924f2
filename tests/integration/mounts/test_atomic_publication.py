"""O_TMPFILE and RENAME_EXCHANGE through mounts and the library, and in the feed."""

import errno
import mmap
import os
import sqlite3
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import pytest

from epochfs import Client
from harness import Cluster, wait_until
from harness.io_uring import rename_with_io_uring
from harness.kernel import SUPPORTS_SHARED_MAPPINGS
from harness.system_calls import RENAME_EXCHANGE, link_descriptor, renameat2

Directories = tuple[Path, Path]
EXCHANGE_COUNT = 300


def test_unnamed_file_appears_whole_at_its_link(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    with open(os.open(first, os.O_TMPFILE | os.O_RDWR, 0o600), "r+b", buffering=0) as file:
        file.write(b"content")
        if SUPPORTS_SHARED_MAPPINGS:
            with mmap.mmap(file.fileno(), 0) as mapping:
                mapping[:1] = b"C"
        else:
            os.pwrite(file.fileno(), b"C", 0)
        os.fchmod(file.fileno(), 0o640)
        os.setxattr(file.fileno(), "user.name", b"value")
        assert Path(f"/proc/self/fd/{file.fileno()}").read_bytes() == b"Content"
        assert (os.fstat(file.fileno()).st_nlink, os.listdir(second)) == (0, [])
        link_descriptor(file.fileno(), first / "file")
        assert (second / "file").read_bytes() == b"Content"
        assert (second / "file").stat().st_mode & 0o777 == 0o640
        assert os.getxattr(second / "file", "user.name") == b"value"
        (second / "file").unlink()
        with pytest.raises(FileNotFoundError):
            link_descriptor(file.fileno(), first / "again")


def test_evicted_descriptor_gets_no_name(shared_cluster: Cluster) -> None:
    mount = shared_cluster.mount()
    descriptor = os.open(mount.path, os.O_TMPFILE | os.O_RDWR)
    os.write(descriptor, b"content")
    shared_cluster.run("client", "evict", shared_cluster.list_instance_ids(mount.path)[0])

    def is_evicted() -> bool:
        try:
            return os.pread(descriptor, 1, 0) != b"c"
        except OSError as error:
            return error.errno == errno.EIO

    wait_until(is_evicted, "the descriptor gives EIO")
    with pytest.raises(OSError, match=os.strerror(errno.EIO)):
        link_descriptor(descriptor, mount / "evicted")
    assert not (mount / "evicted").exists()
    with suppress(OSError):  # The flush may report the eviction.
        os.close(descriptor)


def test_working_directories_follow_an_exchange(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    for path in (first / "left/inner", first / "right"):
        path.mkdir(parents=True)
    inner, right = (os.open(first / name, os.O_RDONLY) for name in ("left/inner", "right"))
    renameat2(first / "left/inner", first / "right", RENAME_EXCHANGE)
    for directory in mounted_directories:
        assert (directory / "right").stat().st_ino == os.fstat(inner).st_ino
        assert (directory / "left/inner").stat().st_ino == os.fstat(right).st_ino
    assert os.readlink(f"/proc/self/fd/{inner}") == str(first / "right")
    assert os.readlink(f"/proc/self/fd/{right}") == str(first / "left/inner")
    renameat2(second / "left/inner", second / "right", RENAME_EXCHANGE)
    assert os.stat("..", dir_fd=inner).st_ino == (second / "left").stat().st_ino
    assert os.stat("..", dir_fd=right).st_ino == second.stat().st_ino
    os.close(inner)
    os.close(right)


@pytest.mark.parametrize("rename", [renameat2, rename_with_io_uring])
@pytest.mark.parametrize("suffix", ["", "/file"])
def test_both_names_exist_beside_exchanges_on_two_mounts(
    mounted_directories: Directories, suffix: str, rename: Callable[[Path, Path, int], None]
) -> None:
    names = ["left/name", "right/name"]
    for name in names:
        path = mounted_directories[0] / f"{name}{suffix}"
        path.parent.mkdir(parents=True)
        path.write_text(name)
    stopped = threading.Event()

    def read_names(directory: Path) -> None:
        while not stopped.is_set():
            assert all((directory / f"{name}{suffix}").read_text() in names for name in names)
            assert os.listdir(directory / "right") == ["name"]

    def exchange_names(directory: Path, count: int) -> None:
        for _ in range(count):
            rename(directory / names[0], directory / names[1], RENAME_EXCHANGE)

    with ThreadPoolExecutor(max_workers=4) as executor:
        readers = executor.map(read_names, mounted_directories)
        counts = EXCHANGE_COUNT, EXCHANGE_COUNT + 1
        try:
            list(executor.map(exchange_names, mounted_directories, counts))
        finally:
            stopped.set()
        list(readers)
    for directory in mounted_directories:
        assert [(directory / f"{name}{suffix}").read_text() for name in names] == names[::-1]


def test_library_publishes_and_the_feed_follows(shared_cluster: Cluster, tmp_path: Path) -> None:
    database_path = tmp_path / "index.sqlite"
    index_command = "feed", "index", "indexer", "--database", database_path, "--until-current"
    shared_cluster.run(*index_command)
    shared_cluster.run("feed", "register", "reader")
    with Client(shared_cluster.config_path) as client:
        for path in ("/live", "/live/release", "/live/release/data", "/staging"):
            client.mkdir(path)
        with client.open_raw("/live", os.O_TMPFILE | os.O_WRONLY) as file:
            file.write(b"content")
            file.link("/staging/file")
        with client.open_raw("/live", os.O_TMPFILE | os.O_WRONLY | os.O_EXCL) as file:
            with pytest.raises(FileNotFoundError):
                file.link("/staging/exclusive")
        with pytest.raises(FileNotFoundError):
            client.exchange("/staging/file", "/live/missing")
        with pytest.raises(NotADirectoryError):
            client.exchange("/live/release", "/staging/file/")
        client.exchange("/staging/file", "/live/release")
        paths = ["/staging/file", "/live/release", "/staging/file/data"]
        inodes = [client.stat(path).inode for path in paths]

    for subtree in ("/live", "/staging", "/live/release/data"):
        [record] = shared_cluster.read_feed("reader", "--under", subtree, "--type", "exchange")
        assert [record["path"], record["new_path"]] == paths[:2]
        assert [record["inode"], record["new_inode"]] == inodes[:2]
    assert shared_cluster.read_feed("reader", "--under", "/other", "--type", "exchange") == []
    shared_cluster.run(*index_command)
    with closing(sqlite3.connect(database_path)) as database:
        indexed_inodes = dict(database.execute("SELECT path, inode FROM paths"))
        size_query = "SELECT size FROM inodes WHERE inode = ?"
        assert database.execute(size_query, inodes[1:2]).fetchall() == [(len(b"content"),)]
    assert [indexed_inodes[path] for path in paths] == inodes
    shared_cluster.run("fsck")
