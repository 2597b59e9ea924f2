"""Renames are atomic to other clients, although the kernel splits each call into requests."""

import errno
import os
import random
import stat
import subprocess
import threading
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from harness.system_calls import RENAME_NOREPLACE, renameat2
from harness.waiting import DEFAULT_TIMEOUT_S
from mounts.test_known_issues_kernel_caches import run_race
from mounts.test_mount_eviction import get_errno

MOVE_ATTEMPT_COUNT = 120


@pytest.mark.parametrize(("create_entry", "entry_count"), [(Path.touch, 500), (Path.mkdir, 40)])
def test_one_of_two_concurrent_renames_succeeds(
    mounted_directories: tuple[Path, Path], create_entry: Callable[[Path], None], entry_count: int
) -> None:
    for index in range(entry_count):
        create_entry(mounted_directories[0] / f"{index}.new")
    barrier = threading.Barrier(len(mounted_directories), timeout=DEFAULT_TIMEOUT_S)

    def claim_files(directory: Path) -> list[int]:
        claimed_indexes = []
        for index in range(entry_count):
            barrier.wait()
            if directory == mounted_directories[1]:
                for _ in range(index % 8):  # Varies the offset between the two renames.
                    (directory / "missing").exists()
            with suppress(FileNotFoundError):
                (directory / f"{index}.new").rename(directory / f"{index}.claimed")
                claimed_indexes.append(index)
        return claimed_indexes

    with ThreadPoolExecutor() as executor:
        first_indexes, second_indexes = executor.map(claim_files, mounted_directories)
    assert len(first_indexes) + len(second_indexes) == entry_count
    assert set(first_indexes).isdisjoint(second_indexes)


def check_rename_noreplace_without_a_source(first: Path, second: Path) -> None:
    """Only one of the names exists at any time, so no moment explains EEXIST."""

    def move_back_and_forth() -> None:
        for source, destination in ("a", "b"), ("b", "a"):
            with suppress(FileNotFoundError):
                (first / source).rename(first / destination)

    def check_rename() -> None:
        error_number = get_errno(lambda: renameat2(second / "a", second / "b", RENAME_NOREPLACE))
        assert error_number in (None, errno.ENOENT)

    for _ in range(5):
        run_race(check_rename, move_back_and_forth)


@pytest.mark.parametrize("create_entry", [Path.touch, Path.mkdir])
def test_rename_noreplace_without_a_source_gives_enoent(
    mounted_directories: tuple[Path, Path], create_entry: Callable[[Path], None]
) -> None:
    first, second = mounted_directories
    create_entry(first / "a")
    check_rename_noreplace_without_a_source(first, second)


def test_rename_noreplace_keeps_an_old_destination_attached(
    mounted_directories: tuple[Path, Path]
) -> None:
    def create_and_remove() -> None:
        (first / "source").mkdir()
        (first / "source").rename(first / "destination/child")

    def check_rename() -> None:
        with pytest.raises((FileExistsError, FileNotFoundError)):
            renameat2(second / "source", second / "destination", RENAME_NOREPLACE)
        assert os.readlink(f"/proc/self/fd/{descriptor}") == str(second / "destination")

    first, second = mounted_directories
    (first / "destination").mkdir()
    descriptor = os.open(second / "destination", os.O_PATH)
    try:
        run_race(check_rename, create_and_remove)
    finally:
        os.close(descriptor)


def test_open_never_fails_while_the_name_is_replaced(
    mounted_directories: tuple[Path, Path]
) -> None:
    writer_directory, reader_directory = mounted_directories
    (writer_directory / "current").touch()
    next_paths = [writer_directory / f"next-{index}" for index in range(300)]
    for path in next_paths:
        path.touch()

    def replace_file() -> None:
        for path in next_paths:
            path.rename(writer_directory / "current")

    def open_until_last_replacement() -> None:
        while not replacement.done():
            # Opening for writing needs the shard, which widens the race with the lookup.
            os.close(os.open(reader_directory / "current", os.O_RDWR))

    with ThreadPoolExecutor(5) as executor:
        replacement = executor.submit(replace_file)
        openers = [executor.submit(open_until_last_replacement) for _ in range(4)]
        for future in [replacement, *openers]:
            future.result()


def test_path_resolves_after_several_components_were_renamed(
    mounted_directories: tuple[Path, Path]
) -> None:
    first, second = mounted_directories
    (second / "a/b/c").mkdir(parents=True)
    (second / "a/b/c/file").write_text("data")
    for source, target in [("a", "x"), ("x/b", "x/y"), ("x/y/c", "x/y/z")]:
        (first / source).rename(first / target)
    assert (second / "x/y/z/file").read_text() == "data"


def test_mkdir_finds_a_directory_that_another_client_renamed(
    mounted_directories: tuple[Path, Path]
) -> None:
    first, second = mounted_directories
    (second / "old").mkdir()
    (first / "old").rename(first / "new")
    with pytest.raises(FileExistsError):
        os.mkdir(second / "new")


def test_directories_move_concurrently_between_parents(
    mounted_directories: tuple[Path, Path]
) -> None:
    """Each call succeeds or gives ENOENT, and the successful moves explain the final location."""
    names = ["a/0", "a/1", "b/0", "b/1"]
    for name in ("a", "b", names[0]):
        (mounted_directories[0] / name).mkdir()

    def move_directory(seed: int) -> list[tuple[str, str]]:
        root = mounted_directories[seed % 2]
        generator = random.Random(seed)
        moves = []
        descriptors = []
        for _ in range(MOVE_ATTEMPT_COUNT):
            source, target = generator.sample(names, 2)
            with suppress(FileNotFoundError):
                os.rename(root / source, root / target)
                moves.append((source, target))
            with suppress(FileNotFoundError):  # An open directory stays in the kernel's cache.
                descriptors.append(os.open(root / generator.choice(names), os.O_DIRECTORY))
        for descriptor in descriptors:
            os.close(descriptor)
        return moves

    with ThreadPoolExecutor(6) as executor:
        moves = [move for moves in executor.map(move_directory, range(6)) for move in moves]
    assert len(moves) > 10
    counts = Counter([names[0], *(target for _, target in moves)])
    counts.subtract(source for source, _ in moves)
    for root in mounted_directories:
        assert {name: int((root / name).exists()) for name in names} == {
            name: counts[name] for name in names
        }


def test_open_directory_moves_on_both_clients(mounted_directories: tuple[Path, Path]) -> None:
    first, second = mounted_directories
    for name in ("queued/job/child", "running", "done"):
        (second / name).mkdir(parents=True)
    descriptor = os.open(second / "queued/job", os.O_DIRECTORY)
    try:
        (first / "queued/job").rename(first / "running/job")
        (second / "running/job").rename(second / "done/job")
        # The descriptor and the new path are two kernel nodes. Each shows the other's changes.
        assert stat.S_ISDIR(os.stat("child", dir_fd=descriptor).st_mode)
        assert os.path.samestat(os.fstat(descriptor), (second / "done/job").stat())
        (second / "done/job/child").rmdir()
        with pytest.raises(FileNotFoundError):
            os.stat("child", dir_fd=descriptor)
        os.fchmod(descriptor, 0o700)
        assert stat.S_IMODE((second / "done/job").stat().st_mode) == 0o700
    finally:
        os.close(descriptor)


def test_working_directory_follows_a_rename_on_the_same_mount(
    mounted_directories: tuple[Path, Path]
) -> None:
    first, second = mounted_directories
    (second / "a").mkdir()
    (second / "parent").mkdir()
    (first / "a").rename(first / "b")
    script = 'mv "$1/b" "$1/parent/c" && stat "$1/parent/c" >/dev/null && exec env pwd -P'
    command = ["sh", "-c", script, "sh", str(second)]
    output = subprocess.check_output(command, cwd=second / "b", text=True)
    assert output == f"{second}/parent/c\n"


def replace_with_sibling(path: Path) -> None:
    path.with_name("sibling").rename(path)


def replace_with_empty_directory(path: Path) -> None:
    path.rename(path.with_name("moved"))
    path.with_name("empty").rename(path)


@pytest.mark.parametrize("remove_entry", [os.rmdir, replace_with_sibling])
def test_open_directory_survives_a_removal_of_its_former_name(
    mounted_directories: tuple[Path, Path], remove_entry: Callable[[Path], None]
) -> None:
    """The kernel has looked up a directory, and another client replaces it before the request."""
    first, second = mounted_directories
    with ThreadPoolExecutor(1) as executor:
        for index in range(40):
            for name in ("job/child", "empty", "sibling"):
                (second / str(index) / name).mkdir(parents=True)
            descriptor = os.open(second / f"{index}/job", os.O_DIRECTORY)
            replacement = executor.submit(replace_with_empty_directory, first / f"{index}/job")
            while True:
                try:
                    remove_entry(second / f"{index}/job")
                    break
                except OSError as error:
                    assert error.errno in (errno.ENOTEMPTY, errno.ENOENT)
            replacement.result()
            assert os.listdir(descriptor) == ["child"]
            os.close(descriptor)


@pytest.mark.parametrize("operation", ["rename", "rmdir", "chmod"])
def test_mount_shows_its_own_change_once_another_client_has_seen_it(
    mounted_directories: tuple[Path, Path], operation: str
) -> None:
    first, second = mounted_directories
    change_directory: Callable[[Path], object] = {
        "rename": lambda path: path.rename(path.with_suffix(".moved")),
        "rmdir": Path.rmdir,
        "chmod": lambda path: path.chmod(0o700),
    }[operation]

    def is_changed(path: Path) -> bool:
        with suppress(FileNotFoundError):
            return stat.S_IMODE(path.stat().st_mode) == 0o700
        return True

    with ThreadPoolExecutor(1) as executor:
        for name in map(str, range(40)):
            (first / name).mkdir(0o755)
            assert not is_changed(first / name)
            change = executor.submit(change_directory, first / name)
            while not is_changed(second / name):
                pass
            assert is_changed(first / name)
            change.result()
