"""The library at a server's limit on descriptors."""

import resource

import pytest

from harness import Cluster
from libraries.test_library_resources import run_program

WRITERS_PROGRAM = """
import epochfs, os, resource, sys, threading, time
resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
def write_file(index):
    client = epochfs.Client(sys.argv[1])
    client.mkdir(f"/{index}")
    file = client.open_raw(f"/{index}/file", os.O_WRONLY | os.O_CREAT)
    try:
        while file.write(bytes(10_000)):
            time.sleep(3)
    except OSError as error:
        print(error, flush=True)
        os._exit(0)
for index in range(180):
    threading.Thread(target=write_file, args=(index,)).start()
    time.sleep(0.03)
time.sleep(40)
os._exit(0)
"""


@pytest.mark.long_scenario
def test_server_at_its_bound_on_connections_evicts_no_client(cluster: Cluster) -> None:
    for server in cluster.list_nodes("metadata"):
        assert server.pid is not None
        resource.prlimit(server.pid, resource.RLIMIT_NOFILE, (256, 256))
    assert run_program(cluster, WRITERS_PROGRAM) == ""
