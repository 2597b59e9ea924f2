"""Recovery of streams and journals whose records have copies in several groups."""

import itertools
import os
import random
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from harness import Cluster, fetch_url, wait_until

WRITER_COUNT = 8
MIN_HEDGE_COUNT = 100


def make_record(index: int) -> bytes:
    return b"%015d\n" % index


def append_until_error(path: Path) -> int:
    """Return the number of acknowledged records."""
    record_count = 0
    with suppress(OSError), open(path, "wb", 0) as file:
        for record_count in itertools.count():
            file.write(make_record(record_count))
    return record_count


@pytest.mark.long_scenario
@pytest.mark.parametrize("seed", range(3))
def test_writers_killed_during_hedges_with_two_nodes_erased(cluster: Cluster, seed: int) -> None:
    generator = random.Random(seed)
    address = cluster.get_node("map-0").address.partition(":")[0] + ":19998"
    mount = cluster.mount("--metrics-address", address)
    pids = {node.name: node.pid for node in cluster.list_nodes("storage") if node.pid}

    def has_enough_hedges_after_a_pause() -> bool:
        pid = generator.choice(list(pids.values()))
        os.kill(pid, signal.SIGSTOP)
        time.sleep(generator.uniform(0.01, 0.1))
        os.kill(pid, signal.SIGCONT)
        metrics = fetch_url(f"http://{address}/metrics")
        counts = re.findall(r"^epochfs_stream_hedged_appends_total (\d+)", metrics, re.MULTILINE)
        return sum(map(int, counts)) >= MIN_HEDGE_COUNT

    erased_names = generator.sample(list(pids), 2)
    paths = [mount / str(index) for index in range(WRITER_COUNT)]
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        record_counts = executor.map(append_until_error, paths)
        try:
            wait_until(has_enough_hedges_after_a_pause, f"{MIN_HEDGE_COUNT} appends are hedged")
            for name in erased_names:
                os.kill(pids[name], signal.SIGSTOP)
            time.sleep(generator.uniform(0.01, 0.1))
        finally:
            mount.process.kill()
    metadata_names = cluster.list_node_names("metadata")
    cluster.kill_nodes(*erased_names, *metadata_names)
    cluster.erase_nodes(*erased_names, *metadata_names)
    cluster.start_nodes(*metadata_names)

    reader = cluster.mount()
    for path, record_count in zip(paths, record_counts):
        expected = b"".join(map(make_record, range(record_count)))
        assert record_count > 0
        assert (reader / path.name).read_bytes() in (expected, expected + make_record(record_count))
    cluster.start_nodes(*erased_names)
    cluster.wait_until_healthy()
    cluster.run("fsck")
