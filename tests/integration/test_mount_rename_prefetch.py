"""A mount looks up the final name of a temporary file ahead of its rename."""

import os
import re

from harness import Cluster, fetch_url

FILE_COUNT = 20


def test_prefetched_name_shows_the_file_of_another_mount(cluster: Cluster) -> None:
    def read_revocation_count() -> int:
        metrics = fetch_url(f"http://{address}/metrics")
        return int(re.findall(r"^epochfs_client_revocations_total (\d+)", metrics, re.M)[0])

    address = cluster.get_node("map-0").address.partition(":")[0] + ":19998"
    first, second = cluster.mount("--metrics-address", address), cluster.mount()
    (second / "other").touch()
    (first / "example.part").touch()
    os.rename(first / "example.part", first / "example")
    initial_revocation_count = read_revocation_count()
    for index in range(FILE_COUNT):
        (first / f"{index}.part").write_text("first")
        (first / f"{index}.log").touch()  # The shard answers it after the prefetch.
        (second / str(index)).write_text("second")
        assert (first / str(index)).read_text() == "second"
    # Only the prefetch gave the first mount a grant on each final name.
    assert read_revocation_count() >= initial_revocation_count + FILE_COUNT
    os.rename(first / "0.part", first / "0")
    assert (second / "0").read_text() == "first"
