"""Changes fail instead of waiting if a feed backlog fills the nodes and some of them die."""

import errno
import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from epochfs import Client
from harness import Cluster
from quotas.test_quotas import MIB, expect_errno

WRITER_COUNT = 16
ANSWER_TIMEOUT_S = 25


@pytest.mark.long_scenario
def test_truncation_is_refused_beside_a_backlog_and_dead_nodes(unstarted_cluster: Cluster) -> None:
    def rename_until_refused(index: int) -> None:
        with expect_errno(errno.ENOSPC):
            for _ in range(100_000):
                new_path = f"{os.path.dirname(paths[index])}/{os.urandom(120).hex()}"
                client.rename(paths[index], new_path)
                paths[index] = new_path

    def truncate_until_refused(path: str) -> None:
        with client.open_raw(path, os.O_WRONLY) as file, expect_errno(errno.ENOSPC):
            for size in range(client.stat(path).size - 1, 0, -1):
                file.truncate(size)

    cluster = unstarted_cluster
    cluster.start_all("--metadata-servers", 4, "--storage-nodes", 6, "--storage-quota", "16MiB")
    cluster.run("feed", "register", "stopped")
    with Client(cluster.config_path) as client, ThreadPoolExecutor(WRITER_COUNT) as executor:
        paths = [f"/{os.urandom(100).hex()}/file" for _ in range(WRITER_COUNT)]
        for path in paths:
            client.mkdir(os.path.dirname(path))
            with client.open(path, "wb") as file:
                file.write(bytes(60_000))
        for _ in range(3):
            with expect_errno(errno.ENOSPC):
                while True:
                    with client.open(f"/{os.urandom(8).hex()}", "wb") as file:
                        file.write(os.urandom(MIB // 2))
            time.sleep(1)
        list(executor.map(rename_until_refused, range(WRITER_COUNT)))
        list(executor.map(truncate_until_refused, paths))
        for dead_names in itertools.pairwise(cluster.list_node_names("storage")):
            cluster.restart_nodes(*cluster.list_node_names("metadata"))
            time.sleep(3)  # The shards are rebalanced.
            for path in paths:
                client.stat(path)
            cluster.kill_nodes(*dead_names)
            calls = [executor.submit(truncate_until_refused, path) for path in paths]
            pending_count = len(wait(calls, ANSWER_TIMEOUT_S).not_done)
            cluster.start_nodes(*dead_names)
            if pending_count > 0:
                raise TimeoutError(f"{pending_count=} after {ANSWER_TIMEOUT_S} s")
            for call in calls:
                call.result()
