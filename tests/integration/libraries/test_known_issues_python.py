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
    def __del__(self):
        self.write("text")
report = Report()
event = threading.Event()
steps = map(operator.call, [functools.partial(client.stat, "/"), event.set, threading.Event().wait])
threading.Thread(target=list, args=[steps], daemon=True).start()
event.wait()
"""


@pytest.mark.xfail(reason="the files are closed before the destructors", raises=AssertionError)
def test_destructor_of_a_global_object_can_write_beside_a_daemon_thread(
    unstarted_cluster: Cluster,
) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    run_python(PROGRAM, cluster)
    with Client(cluster.config_path) as client:
        assert read_file(client, "/report") == b"text"
