"""A mount reorders and delays the requests of concurrent callers, which must change no result."""

import fcntl
import os
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import Cluster, fetch_url
from harness.waiting import DEFAULT_TIMEOUT_S, wait_until

THREAD_COUNT = 32
requires_ptrace = pytest.mark.skipif(os.geteuid() != 0, reason="requires ptrace access to callers")


@requires_ptrace
def test_races_in_a_contended_directory_have_one_winner(cluster: Cluster) -> None:
    def claim_names(directory: Path, names: list[str]) -> list[str]:
        claimed_names = []
        for name in names:
            try:
                os.close(os.open(directory / f"{name}.lock", os.O_CREAT | os.O_EXCL))
            except FileExistsError:
                assert (directory / f"{name}.lock").exists()
                continue
            (directory / f"{name}.partial").write_text(name)
            (directory / f"{name}.partial").rename(directory / name)
            with pytest.raises(FileNotFoundError):
                (directory / f"{name}.partial").unlink()
            for other_directory in directories:
                assert (other_directory / name).read_text() == name
            (directory / name).unlink()
            assert not any((other_directory / name).exists() for other_directory in directories)
            claimed_names.append(name)
        return claimed_names

    def run_round() -> bool:
        names = [str(len(all_names) + index) for index in range(4 * THREAD_COUNT)]
        all_names.extend(names)
        # One thread of each mount tries each name.
        shares = [names[index // 2::THREAD_COUNT] for index in range(2 * THREAD_COUNT)]
        results = executor.map(claim_names, directories * THREAD_COUNT, shares)
        assert sorted(name for result in results for name in result) == sorted(names)
        metrics = fetch_url(f"http://{address}/metrics")
        return bool(re.search(r"^epochfs_mount_gated_changes_total \d{3}", metrics, re.MULTILINE))

    address = cluster.get_node("map-0").address.partition(":")[0] + ":19999"
    directories = [cluster.mount("--metrics-address", address) / "out", cluster.mount() / "out"]
    directories[0].mkdir()
    all_names: list[str] = []
    with ThreadPoolExecutor(2 * THREAD_COUNT) as executor:
        wait_until(run_round, "the first mount has gated 100 changes")
    assert set(os.listdir(directories[0])) == {f"{name}.lock" for name in all_names}


@requires_ptrace
def test_only_stat_waits_for_the_times_of_a_directory(cluster: Cluster) -> None:
    first, second = cluster.mount(), cluster.mount()
    (first / "directory").mkdir()
    os.mknod(first / "directory/old")
    assert os.access(second / "directory/old", os.R_OK)
    os.mknod(first / "directory/new")
    expected_mtime_ns = (first / "directory").stat().st_mtime_ns
    names = cluster.list_node_names("metadata")
    with ThreadPoolExecutor() as executor:
        cluster.pause_nodes(*names)
        try:
            access = executor.submit(os.access, second / "directory/old", os.R_OK)
            assert access.result(DEFAULT_TIMEOUT_S)
            attributes = executor.submit(os.stat, second / "directory")
        finally:
            cluster.resume_nodes(*names)
    assert attributes.result().st_mtime_ns == expected_mtime_ns


@requires_ptrace
def test_stat_of_a_descendant_does_not_wait_for_the_times_of_a_directory(cluster: Cluster) -> None:
    def stat_descendants() -> None:
        assert (directory / "old").stat().st_size == 0
        assert os.stat("old", dir_fd=descriptor).st_size == 0
        assert not (directory / "missing").exists()

    first, second = cluster.mount(), cluster.mount()
    directory = second / "directory"
    (first / "directory").mkdir()
    os.mknod(first / "directory/old")
    (first / "directory/link").symlink_to(".")
    descriptor = os.open(directory, os.O_PATH)
    aliases = [f"{directory}/{name}" for name in ("", ".", "link", "../directory")]
    stat_descendants()
    assert all(map(os.path.isdir, aliases))
    os.mknod(first / "directory/new")
    expected_mtime_ns = (first / "directory").stat().st_mtime_ns
    names = cluster.list_node_names("metadata")
    with ThreadPoolExecutor() as executor:
        cluster.pause_nodes(*names)
        try:
            results = executor.map(os.stat, aliases)
            executor.submit(stat_descendants).result(DEFAULT_TIMEOUT_S)
            time.sleep(0.3)  # Lets a stat of an alias return, if it does not wait.
        finally:
            cluster.resume_nodes(*names)
    os.close(descriptor)
    assert {attributes.st_mtime_ns for attributes in results} == {expected_mtime_ns}


def test_blocked_threads_do_not_block_their_process(mounted_directories: tuple[Path, Path]) -> None:
    def read_under_lock() -> bytes:
        with path.open("rb") as file:
            opened_files.append(file)
            fcntl.flock(file, fcntl.LOCK_SH)
            return file.read()

    waiter_count = 300  # More than a process may have running requests.
    path = mounted_directories[0] / "file"
    opened_files: list[object] = []
    with ThreadPoolExecutor(waiter_count) as executor, path.open("wb", buffering=0) as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        readers = [executor.submit(read_under_lock) for _ in range(waiter_count)]
        wait_until(lambda: len(opened_files) == waiter_count, "every thread has opened the file")
        holder.write(b"data")
    assert [reader.result() for reader in readers] == [b"data"] * waiter_count


def test_concurrent_cached_reads_return_their_own_data(
    mounted_directories: tuple[Path, Path]
) -> None:
    def read_ranges(seed: int) -> None:
        generator = random.Random(seed)
        with (mounted_directories[1] / "file").open("rb") as file:
            for _ in range(200):
                offset, size = generator.randrange(len(content)), generator.randrange(1, 1 << 17)
                assert os.pread(file.fileno(), size, offset) == content[offset:offset + size]

    content = random.Random(0).randbytes(48 << 20)  # Both levels of the cache hold a part.
    (mounted_directories[0] / "file").write_bytes(content)
    with ThreadPoolExecutor(4 * THREAD_COUNT) as executor:
        list(executor.map(read_ranges, range(4 * THREAD_COUNT)))
