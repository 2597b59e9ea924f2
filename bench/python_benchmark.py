"""Times the Python package on small and large inputs, on the cluster of $EPOCHFS_CONFIG."""

import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from epochfs import Client, Feed
from epochfs.fsspec_adapter import EpochFileSystem

MIB = 1024 * 1024
SMALL_FILE_COUNT = 3000
LARGE_FILE_MIB = 256
ROOT = f"/python-benchmark-{os.getpid()}"


@contextmanager
def report_rate(label: str, count: int, unit: str) -> Iterator[None]:
    start_time, start_cpu_time = time.monotonic(), time.process_time()
    yield
    rate = count / (time.monotonic() - start_time)
    cpu_rate = count / (time.process_time() - start_cpu_time)
    print(f"{label:<40}{rate:>10,.0f} {unit}/s ({cpu_rate:,.0f} per CPU second)", flush=True)


def time_small_files(writer: Client) -> None:
    content = os.urandom(4096)
    paths = [f"{ROOT}/{index}" for index in range(SMALL_FILE_COUNT)]
    with report_rate("Create, write and close 4 KiB", len(paths), "files"):
        for path in paths:
            with writer.open(path, "wb") as file:
                file.write(content)
    with Client() as reader:
        with report_rate("Open, read and close 4 KiB", len(paths), "files"):
            for path in paths:
                with reader.open(path, "rb") as file:
                    assert file.read() == content
        with report_rate("Cached stat", len(paths), "calls"):
            for path in paths:
                assert reader.stat(path).size == len(content)
    file_system = EpochFileSystem(skip_instance_cache=True)
    with report_rate("fsspec ls with details", len(paths), "entries"):
        assert len(file_system.ls(ROOT)) == len(paths)


def time_tree_operations() -> None:
    file_system = EpochFileSystem(skip_instance_cache=True)
    with tempfile.TemporaryDirectory() as local_directory:
        for index in range(SMALL_FILE_COUNT):
            path = Path(local_directory, str(index % 40), str(index))
            path.parent.mkdir(exist_ok=True)
            path.write_bytes(os.urandom(4096))
        with report_rate("fsspec put of a tree", SMALL_FILE_COUNT, "files"):
            file_system.put(local_directory, f"{ROOT}/tree", recursive=True)
    with report_rate("fsspec copy of a tree", SMALL_FILE_COUNT, "files"):
        file_system.copy(f"{ROOT}/tree", f"{ROOT}/copy", recursive=True)
    assert file_system.du(f"{ROOT}/copy") == SMALL_FILE_COUNT * 4096
    with report_rate("fsspec rm of a tree", SMALL_FILE_COUNT, "files"):
        file_system.rm(f"{ROOT}/copy", recursive=True)


def time_large_file(writer: Client) -> None:
    block = os.urandom(MIB)
    content = block * LARGE_FILE_MIB
    with report_rate("Write in 1 MiB calls", LARGE_FILE_MIB, "MiB"):
        with writer.open(f"{ROOT}/large", "wb") as file:
            for _ in range(LARGE_FILE_MIB):
                file.write(block)
    with report_rate("fsspec copy", LARGE_FILE_MIB, "MiB"):
        EpochFileSystem().copy(f"{ROOT}/large", f"{ROOT}/large-copy")
    with report_rate("Write in one call", LARGE_FILE_MIB, "MiB"):
        with writer.open(f"{ROOT}/large", "wb") as file:
            file.write(content)
    with Client() as reader, reader.open(f"{ROOT}/large", "rb") as file:
        with report_rate("Read in 1 MiB calls", LARGE_FILE_MIB, "MiB"):
            assert all(file.read(MIB) == block for _ in range(LARGE_FILE_MIB))
    with Client() as reader, reader.open(f"{ROOT}/large", "rb") as file:
        with report_rate("Read in one call", LARGE_FILE_MIB, "MiB"):
            data = file.read()
    assert data == content


def time_feed_iterator(feed: Feed) -> None:
    consumer = ROOT.lstrip("/")
    feed.register_consumer(consumer)
    cursors = feed.get_last_records()
    command = ["epochfs", "bench", "--seconds", "10", "--rate", "2000", "--consumers", "0"]
    subprocess.run(command, check=True, capture_output=True)
    remaining_count = sum(feed.get_last_records()) - sum(cursors)
    with report_rate(f"Iterate over {remaining_count:,} feed records", remaining_count, "records"):
        with feed.open_reader(consumer, cursors) as reader:
            for batch in reader:
                for record in batch:
                    cursors[batch.shard] += 1
                    assert record["record"] == cursors[batch.shard], (record, cursors)
                reader.acknowledge_batch(batch)
                remaining_count -= len(batch)
                if remaining_count <= 0:
                    break
    feed.deregister_consumer(consumer)


if __name__ == "__main__":
    with Client() as client, Feed() as connected_feed:
        client.mkdir(ROOT)
        time_small_files(client)
        time_tree_operations()
        time_large_file(client)
        EpochFileSystem().rm(ROOT, recursive=True)
        time_feed_iterator(connected_feed)
