"""An open bug of a mount's polls. See journal/bugs/idle-open-files-flooded-a-shard.md."""

import mmap
import re
import resource
import time
from contextlib import ExitStack

import pytest

from cluster_map.test_cluster_identity import MINIMAL_CLUSTER_OPTIONS
from epochfs import Client
from harness import Cluster, fetch_url
from harness.kernel import requires_shared_mappings
from metadata.test_bounded_memory import set_memory_budget

FILE_COUNT = 800
SESSION_COUNT = 64  # With the memory budget, each session has fewer than FILE_COUNT grants.


@requires_shared_mappings
# Not strict: an overloaded mount makes fewer polls.
@pytest.mark.xfail(reason="each poll recalls another grant", raises=AssertionError, strict=False)
def test_idle_mapped_files_cause_few_queries(unstarted_cluster: Cluster) -> None:
    def count_queries() -> float:
        metrics = fetch_url(f"http://{cluster.get_node('metadata-0').metrics_address}/metrics")
        return sum(map(float, re.findall(r"(?m)^epochfs_metadata_queries_total\S* (.*)", metrics)))

    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    set_memory_budget(cluster, 16)
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    mount = cluster.mount()
    for index in range(FILE_COUNT):
        (mount / str(index)).write_bytes(b"x")
    with ExitStack() as stack:
        for _ in range(SESSION_COUNT):
            stack.enter_context(Client(cluster.config_path)).stat("/")
        for index in range(FILE_COUNT):
            with open(mount / str(index), "rb") as file:
                stack.enter_context(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)).read(1)
        time.sleep(1)
        old_count = count_queries()
        time.sleep(3)
        assert count_queries() - old_count < FILE_COUNT / 4
