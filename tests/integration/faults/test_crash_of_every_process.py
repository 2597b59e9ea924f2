"""SIGKILL of every server and client under load loses no acknowledged write or feed record."""

import os
import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness import Cluster, wait_until

WRITER_COUNT = 8
MIN_FILE_COUNT_PER_WRITER = 20
MAX_WRITE_SIZE = 20_000


class Writer:
    """Appends to a log that it never closes and produces renamed files, until a call fails."""

    def __init__(self, name: str) -> None:
        self.name = name
        self.append_count = 0  # Both count only acknowledged operations.
        self.file_count = 0

    def generate_content(self, index: int) -> bytes:
        generator = random.Random(f"{self.name}-{index}")
        return generator.randbytes(generator.randint(1, MAX_WRITE_SIZE))

    def write_until_error(self, mount_point: Path) -> None:
        directory = mount_point / self.name
        directory.mkdir()
        with open(directory / f"{self.name}.log", "xb", buffering=0) as log:
            while True:
                content = self.generate_content(self.file_count)
                assert log.write(content) == len(content)
                self.append_count += 1
                temporary_path = directory / f"{self.name}-{self.file_count}.tmp"
                temporary_path.write_bytes(content)
                temporary_path.rename(temporary_path.with_suffix(".out"))
                self.file_count += 1

    def verify_files(self, mount_point: Path) -> None:
        directory = mount_point / self.name
        contents = [self.generate_content(index) for index in range(self.append_count + 1)]
        for index in range(self.file_count):
            assert (directory / f"{self.name}-{index}.out").read_bytes() == contents[index]
        # The append that was in flight is either whole or absent.
        log = (directory / f"{self.name}.log").read_bytes()
        assert log in (b"".join(contents[:-1]), b"".join(contents))


def replay_feed(records: list[dict[str, Any]]) -> dict[str, int]:
    """Return the size of each file by its name, which is unique in this test."""
    names: dict[int, str] = {}
    sizes: dict[int, int] = {}
    for record in records:
        inode = record["inode"]
        if record["type"] == "create":
            assert inode not in names
            names[inode], sizes[inode] = record["name"], 0
        elif record["type"] == "rename":
            assert names[inode] == record["name"]
            names[inode] = record["new_name"]
        elif record["type"] == "write":
            sizes[inode] = record["attributes"]["size"]
    return {name: sizes[inode] for inode, name in names.items()}


def test_acknowledged_writes_and_feed_records_survive(cluster: Cluster) -> None:
    cluster.run("feed", "register", "indexer")
    mounts = [cluster.mount(), cluster.mount()]
    writers = [Writer(f"writer{index}") for index in range(WRITER_COUNT)]
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        futures = [
            executor.submit(writer.write_until_error, mounts[index % len(mounts)].path)
            for index, writer in enumerate(writers)
        ]

        def has_enough_files() -> bool:
            for future in futures:
                assert not future.done(), future.exception()
            return all(writer.file_count >= MIN_FILE_COUNT_PER_WRITER for writer in writers)

        try:
            wait_until(has_enough_files, "every writer has produced files")
            records_before_crash = cluster.read_feed("indexer")
            cluster.kill_nodes(*cluster.list_node_names())
        finally:
            for mount in mounts:
                mount.kill()
    for future in futures:
        assert isinstance(future.exception(), OSError)

    cluster.start_all()
    mount_point = cluster.mount().path
    for writer in writers:
        writer.verify_files(mount_point)
    sizes = {path.name: os.path.getsize(path) for path in mount_point.glob("*/*")}

    records = cluster.read_feed("indexer")
    assert replay_feed(records) == sizes
    assert Counter(record["type"] for record in records)["mkdir"] == WRITER_COUNT
    for shard in {record["shard"] for record in records_before_crash + records}:
        before = [record for record in records_before_crash if record["shard"] == shard]
        after = [record for record in records if record["shard"] == shard]
        assert after[: len(before)] == before
        numbers = [record["record"] for record in after]
        assert numbers == list(range(numbers[0], numbers[0] + len(numbers)))
