"""A lookup leaves other names alone, and its result outlasts a concurrent removal."""

import errno
import os
import random
import stat
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from harness import wait_until
from mounts.test_known_issues_kernel_caches import Directories, run_race


@pytest.mark.parametrize("mount_index", [0, 1], ids=["with_ptrace", "without_ptrace"])
def test_lookup_of_two_hard_links_detaches_neither(
    paths_without_ptrace: tuple[Path, Path], mount_index: int
) -> None:
    writable_path, first = paths_without_ptrace[0], paths_without_ptrace[mount_index]
    second = first.with_name("second")
    writable_path.touch()
    os.link(writable_path, writable_path.with_name("second"))
    directory = os.open(first.parent, os.O_DIRECTORY)
    with second.open() as file:
        for path in (first, second, first, second):
            # As in realpath, this needs no other request about the file.
            os.close(os.open(path.name, os.O_PATH, dir_fd=directory))
            with suppress(OSError):
                os.readlink(path)
        os.close(directory)
        assert os.readlink(f"/proc/self/fd/{file.fileno()}") == str(second)


def check_rename_between_links(directories: Directories, change: Callable[[Path], None]) -> None:
    def check_rename() -> None:
        first.rename(second)  # Has no effect.
        assert os.readlink(f"/proc/self/fd/{file.fileno()}") == str(second)

    first, second = directories[0] / "first", directories[0] / "second"
    first.touch()
    os.link(first, second)
    with second.open() as file:
        run_race(check_rename, lambda: change(directories[1] / "first"))


def test_rename_between_links_of_a_changing_file_detaches_neither(
    mounted_directories: Directories,
) -> None:
    check_rename_between_links(mounted_directories, os.utime)


def test_rename_between_links_detaches_neither_beside_a_new_link(
    mounted_directories: Directories,
) -> None:
    def link_and_unlink(path: Path) -> None:
        os.link(path, path.with_name("third"))
        path.with_name("third").unlink()

    check_rename_between_links(mounted_directories, link_and_unlink)


def test_paths_resolve_while_symbolic_links_are_removed(mounted_directories: Directories) -> None:
    def use_links(seed: int) -> None:
        generator = random.Random(seed)
        path = mounted_directories[seed % 2] / "link"
        calls: list[Callable[[], object]] = [path.unlink, path.stat, lambda: path.symlink_to(".")]
        for _ in range(1500):
            with suppress(FileNotFoundError, FileExistsError):
                generator.choice(calls)()

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(use_links, range(8)))


def test_create_succeeds_beside_a_changing_symbolic_link(mounted_directories: Directories) -> None:
    def replace_name_with_link() -> None:
        with suppress(FileExistsError):
            (first / "name").symlink_to("target")
        (first / "name").unlink(missing_ok=True)

    def open_name() -> None:
        os.close(os.open(second / "name", os.O_WRONLY | os.O_CREAT))

    first, second = mounted_directories
    (first / "target").touch()
    for _ in range(10):
        run_race(open_name, replace_name_with_link, replace_name_with_link)


def check_attribute_changes(descriptor: int) -> None:
    for value in (0o600, 0o640):
        os.fchmod(descriptor, value)
        os.utime(descriptor, (value, value))
        status = os.fstat(descriptor)
        assert (stat.S_IMODE(status.st_mode), status.st_mtime, status.st_nlink) == (value, value, 0)


def test_unlinked_fifo_accepts_fchmod(mounted_directories: Directories) -> None:
    path = mounted_directories[0] / "fifo"
    os.mkfifo(path)
    with open(os.open(path, os.O_RDWR), "rb") as fifo:
        path.unlink()
        # The shard may delete an inode some time after its unlink.
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline:
            check_attribute_changes(fifo.fileno())


def test_removed_directory_accepts_fchmod(mounted_directories: Directories) -> None:
    descriptor = os.open(mounted_directories[0], os.O_DIRECTORY)
    try:
        mounted_directories[1].rmdir()
        check_attribute_changes(descriptor)
    finally:
        os.close(descriptor)


def test_removed_directory_has_no_xattrs(mounted_directories: Directories) -> None:
    descriptor = os.open(mounted_directories[0], os.O_DIRECTORY)
    try:
        mounted_directories[1].rmdir()
        assert os.listxattr(descriptor) == []
        with pytest.raises(OSError, match="No data available"):
            os.getxattr(descriptor, "user.name")
    finally:
        os.close(descriptor)


def test_path_descriptor_of_a_deleted_file_gives_estale_and_no_old_size(
    mounted_directories: tuple[Path, Path],
) -> None:
    def is_stale() -> bool:
        try:
            assert os.fstat(descriptor).st_size == 4
        except OSError as error:
            assert error.errno == errno.ESTALE
            return True
        return False

    first, second = mounted_directories
    (first / "file").touch()
    descriptor = os.open(second / "file", os.O_PATH)
    try:
        (first / "file").write_text("data")
        (first / "file").unlink()
        time.sleep(0.5)  # An fstat before the deletion would tell the mount the last size.
        wait_until(is_stale, "the shard deletes the inode")
    finally:
        os.close(descriptor)
