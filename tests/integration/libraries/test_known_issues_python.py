"""An open bug of a Python program's exit. The test asserts the correct behavior."""

import pytest

from cluster_map.test_cluster_identity import MINIMAL_CLUSTER_OPTIONS
from epochfs import Client
from harness import Cluster
from libraries.test_library_process_events import run_python
from storage.test_space_reclamation import read_file

PROGRAM = """
import epochfs, functools, operator, sys, threading
client = epochfs.Client(sys.argv[1])
class Report:
    def __init__(self):
        self.write = client.open("/report", "w").write
        self.write_nothing = functools.partial(self.write, "")
    def __del__(self):
        self.write("text")
report = Report()
event = threading.Event()
steps = map(operator.call, [report.write_nothing, event.set, threading.Event().wait])
threading.Thread(target=list, args=[steps], daemon=True).start()
event.wait()
"""


@pytest.mark.xfail(reason="the file is closed before the destructors", raises=AssertionError)
def test_destructor_can_write_to_a_file_that_a_daemon_thread_has_used(
    unstarted_cluster: Cluster,
) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    run_python(PROGRAM, cluster)
    with Client(cluster.config_path) as client:
        assert read_file(client, "/report") == b"text"
