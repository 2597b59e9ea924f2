"""Changes of a directory whose entry and attributes another mount's kernel has cached."""

import os
import stat
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from threading import Event

import pytest

from harness import Cluster

ROUND_COUNT = 12


@pytest.mark.parametrize("reader_count", [0, 3])
def test_directory_changes_show_at_once(cluster: Cluster, reader_count: int) -> None:
    def resolve_paths() -> None:
        while not is_finished.is_set():
            for path in ("a/old/child", "a/new/child", "b/moved/child"):
                os.path.exists(second / path)

    def move_directory(source: str, destination: str) -> None:
        assert (second / source / "child").is_dir()
        os.rename(first / source, first / destination)
        assert not (second / source).exists()
        assert (second / destination / "child").is_dir()

    first, second = cluster.mount(), cluster.mount()
    for path in ("a", "b", "a/old"):  # The first two are on different shards.
        (first / path).mkdir()
    is_finished = Event()
    with ThreadPoolExecutor() as executor:
        readers = [executor.submit(resolve_paths) for _ in range(reader_count)]
        try:
            for round_index in range(ROUND_COUNT):
                (first / "a/old/child").mkdir()
                assert (second / "a/old/child").is_dir()
                (first / "a/old").chmod(0o700 + round_index)
                assert stat.S_IMODE((second / "a/old").stat().st_mode) == 0o700 + round_index
                move_directory("a/old", "a/new")
                move_directory("a/new", "b/moved")
                # The first mount's kernel has moved its leased entry to another shard's parent.
                os.rename(second / "b/moved", second / "a/old")
                assert not (first / "b/moved").exists()
                (first / "a/old/child").rmdir()
                assert not (second / "a/old/child").exists()
        finally:
            is_finished.set()
        for reader in readers:
            reader.result()


@pytest.mark.parametrize("observation", ["lookup", "opendir", "none"])
def test_directory_times_include_the_observed_changes(
    mounted_directories: tuple[Path, Path], observation: str
) -> None:
    first, second = mounted_directories
    for round_index in range(ROUND_COUNT):
        for should_exist in (True, False):
            second.stat()
            if should_exist:
                os.mknod(first / str(round_index))
            else:
                os.unlink(first / str(round_index))
            if observation == "lookup":
                assert (second / str(round_index)).exists() == should_exist
            elif observation == "opendir":
                os.close(os.open(second, os.O_DIRECTORY))
            assert second.stat().st_mtime_ns == first.stat().st_mtime_ns


def test_rename_shows_at_once_while_other_calls_hold_the_parent_lock(
    mounted_directories: tuple[Path, Path]
) -> None:
    """A lock holder's getattr waits for a notification that needs the lock."""

    def change_siblings(name: str) -> None:
        while not is_finished.is_set():
            (second / name).mkdir()
            (second / name).rmdir()

    first, second = mounted_directories
    (first / "0").mkdir()
    is_finished = Event()
    with ThreadPoolExecutor() as executor:
        writers = [executor.submit(change_siblings, name) for name in "abc"]
        try:
            for index in range(ROUND_COUNT):
                for _ in range(3):  # The first lookup gets no lease.
                    assert (second / str(index)).is_dir()
                os.rename(first / str(index), first / str(index + 1))
                assert not (second / str(index)).exists()
        finally:
            is_finished.set()
        for writer in writers:
            writer.result()


def test_link_count_of_a_directory_is_current(mounted_directories: tuple[Path, Path]) -> None:
    first, second = mounted_directories
    descriptor = os.open(second, os.O_PATH)
    try:
        for index in range(ROUND_COUNT):
            (first / str(index)).mkdir()
            assert os.fstat(descriptor).st_nlink == second.stat().st_nlink == 3 + index
    finally:
        os.close(descriptor)


def test_link_count_is_current_after_a_directory_has_replaced_its_parent(
    mounted_directories: tuple[Path, Path]
) -> None:
    first, second = mounted_directories
    (first / "outer/inner/first").mkdir(parents=True)
    descriptor = os.open(second / "outer/inner", os.O_PATH)
    try:
        (first / "outer").rename(first / "old")
        (first / "old/inner").rename(first / "outer")
        for index in range(ROUND_COUNT):
            (first / "outer" / str(index)).mkdir()
            assert os.fstat(descriptor).st_nlink == 4 + index
            assert os.stat(".", dir_fd=descriptor).st_nlink == 4 + index
    finally:
        os.close(descriptor)


def test_kernel_answers_nothing_while_its_mount_is_stopped(cluster: Cluster) -> None:
    """Its client may have been evicted, so no cached entry or attribute has a grant."""
    mount = cluster.mount()
    directory = mount.path / "directory"
    directory.mkdir()
    with ThreadPoolExecutor() as executor:
        for _ in range(ROUND_COUNT):
            for _ in range(5):
                directory.stat()
            mount.pause()
            try:
                calls = [executor.submit(os.stat, path) for path in (directory, mount.path)]
                assert not wait(calls, timeout=0.05).done
            finally:
                mount.resume()
            assert all(call.result() for call in calls)
