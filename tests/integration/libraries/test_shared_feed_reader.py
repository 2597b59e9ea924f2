"""One thread closes a reader or its feed while another one reads."""

import subprocess
import sys

import pytest

from harness import Cluster
from harness.program import REPOSITORY_DIRECTORY
from harness.waiting import DEFAULT_TIMEOUT_S

SCRIPT = """
import sys, time
from concurrent.futures import ThreadPoolExecutor
from epochfs import Feed
for _ in range(5):
    with Feed(sys.argv[1]) as feed, ThreadPoolExecutor() as executor:
        reader = feed.open_reader("consumer")
        iteration = executor.submit(list, reader)
        while reader._handle.is_idle():
            time.sleep(0.01)
        (feed if sys.argv[2] == "feed" else reader).close()
        assert isinstance(iteration.exception(), ValueError)
        assert reader.closed
"""


@pytest.mark.parametrize("closed_object", ["feed", "reader"])
def test_close_ends_the_iteration_of_another_thread(cluster: Cluster, closed_object: str) -> None:
    cluster.run("feed", "register", "consumer")
    subprocess.run(
        [sys.executable, "-c", SCRIPT, cluster.config_path, closed_object],
        cwd=REPOSITORY_DIRECTORY / "python",
        timeout=DEFAULT_TIMEOUT_S,
        check=True,
    )
