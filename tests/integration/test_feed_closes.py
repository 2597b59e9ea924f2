"""Each open that changes a file ends with one close_reason, even without a write."""

import os
from contextlib import suppress

from epochfs import Client
from harness import Cluster, wait_until


def list_closes(cluster: Cluster) -> list[tuple[str, str, int]]:
    return [
        (record["path"], record["close_reason"], record["attributes"]["size"])
        for record in cluster.read_feed("closes", "--paths")
        if "close_reason" in record
    ]


def test_creation_and_truncation_each_report_one_close(cluster: Cluster) -> None:
    cluster.run("feed", "register", "closes")
    path = cluster.mount() / "file"
    expected_closes = []

    def expect_close(size: int) -> None:
        expected_closes.append(("/file", "closed", size))
        wait_until(lambda: len(list_closes(cluster)) >= len(expected_closes), "the close arrives")
        assert list_closes(cluster) == expected_closes

    path.open("x").close()
    expect_close(0)
    path.write_text("content")
    expect_close(7)
    path.open("w").close()
    expect_close(0)
    path.open("r+").close()  # No change, and so no record.
    with path.open("r+b", buffering=0) as file:
        file.truncate(5)
        assert list_closes(cluster) == expected_closes
        file.write(b"x")
        file.truncate(3)
    expect_close(3)
    with Client(cluster.config_path) as client:
        client.open_raw("/file", os.O_RDONLY | os.O_TRUNC).close()
        expect_close(0)


def test_creation_and_truncation_report_an_eviction(cluster: Cluster) -> None:
    mount = cluster.mount()
    os.mknod(mount / "truncated")
    cluster.run("feed", "register", "closes")
    descriptors = [
        os.open(mount / "created", os.O_WRONLY | os.O_CREAT),
        os.open(mount / "truncated", os.O_WRONLY | os.O_TRUNC),
    ]
    cluster.run("client", "evict", *cluster.list_instance_ids(mount.path))
    wait_until(lambda: len(list_closes(cluster)) == 2, "both closes arrive")
    closes = sorted(list_closes(cluster))
    for descriptor in descriptors:
        with suppress(OSError):
            os.close(descriptor)
    assert closes == [("/created", "evicted", 0), ("/truncated", "evicted", 0)]
