"""Threads that share a file share its position, as with a descriptor."""

import os
from concurrent.futures import ThreadPoolExecutor

from epochfs import Client
from harness import Cluster


def test_threads_write_and_read_each_record_once(shared_cluster: Cluster) -> None:
    records = [b"%04d" % index for index in range(200)]
    with (
        Client(shared_cluster.config_path) as client,
        client.open_raw("shared-position", os.O_RDWR | os.O_CREAT) as file,
        ThreadPoolExecutor(4) as executor,
    ):
        list(executor.map(file.write, records))
        file.seek(0)
        assert sorted(executor.map(lambda _: file.read(4) or b"", records)) == records


def test_threads_write_and_read_each_text_line_once(shared_cluster: Cluster) -> None:
    lines = [f"{index:099}\n" for index in range(200_000)]
    with Client(shared_cluster.config_path) as client, ThreadPoolExecutor(8) as executor:
        with client.open("shared-text", "w") as file:
            list(executor.map(file.writelines, (lines[index::8] for index in range(8))))
        with client.open("shared-text") as file:
            parts = executor.map(lambda _: list(file), range(8))
            is_equal = sorted(line for part in parts for line in part) == lines
        client.unlink("shared-text")
    assert is_equal
