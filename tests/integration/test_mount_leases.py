"""Changes of a directory whose entry and attributes another mount's kernel has cached."""

import os
import re
import stat
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

from harness import Cluster, fetch_url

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

    address = cluster.get_node("map-0").address.partition(":")[0] + ":19999"
    first, second = cluster.mount(), cluster.mount("--metrics-address", address)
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
    metrics = fetch_url(f"http://{address}/metrics")
    assert re.search(r"^epochfs_mount_expired_leases_total [1-9]", metrics, re.MULTILINE)
