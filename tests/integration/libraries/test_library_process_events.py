"""The libraries at a process's exit, fork and signals."""

import errno
import gzip
import os
import signal
import subprocess
import sys
import threading
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest

from epochfs import Client
from epochfs.file import RawFile
from epochfs.fsspec_adapter import EpochFileSystem
from harness import BUILD_DIRECTORY, Cluster, wait_until
from harness.delayed_replies import wait_until_stopped
from harness.program import REPOSITORY_DIRECTORY
from harness.sanitizers import require_threads_after_fork
from libraries.test_libraries import build_c_program, run_c_program

LATE_CALL_PROGRAM = """
import atexit, sys, threading
from epochfs.fsspec_adapter import EpochFileSystem
file_system = EpochFileSystem(sys.argv[1])
file_system.pipe_file("/removed", b"")
atexit.register(file_system.rm, "/removed")
def upload_file():
    threading.main_thread().join()
    file_system.put(sys.argv[1], "/uploaded")
threading.Thread(target=upload_file).start()
"""
INHERITED_FILE_PROGRAM = """
import epochfs, logging, os, signal, sys, threading
file = epochfs.Client(sys.argv[1]).open("/inherited", "w")
logging.basicConfig(stream=file)
is_writing, has_forked = threading.Event(), threading.Event()
def write_after_fork(data):
    is_writing.set()
    has_forked.wait()
    return len(data)
file.buffer.raw.write = write_after_fork
threading.Thread(target=logging.error, args=["text"]).start()
is_writing.wait()
if os.fork() == 0:
    signal.alarm(15)
    sys.exit()
has_forked.set()
assert os.wait()[1] == 0
"""
WORKER_PROGRAM = """
import epochfs, multiprocessing, sys, threading
files = []
def write_file(client):
    threading.main_thread().join()
    files.append(client.open("/worker", "w"))
    files[0].write("text")
def run_worker():
    client = epochfs.Client(sys.argv[1])
    print(client.get_instance_id())
    threading.Thread(target=write_file, args=[client]).start()
multiprocessing.get_context("fork").Process(target=run_worker).start()
"""
LATE_WORKER_PROGRAM = """
import epochfs, multiprocessing, sys, threading
files = []
def write_file():
    threading.main_thread().join()
    epochfs.Client(sys.argv[1]).close()
    files.append(epochfs.Client(sys.argv[1]).open("/late-worker", "w"))
    files[0].write("text")
multiprocessing.get_context("fork").Process(
    target=lambda: threading.Thread(target=write_file).start()
).start()
"""

FORKSERVER_PROGRAM = """
import multiprocessing, sys
from epochfs.fsspec_adapter import EpochFileSystem
source = "sys.open_file = file_system.open('/forkserver', 'w'); sys.open_file.write('text')"
arguments = "import sys;" + source, {"file_system": EpochFileSystem(sys.argv[1])}
multiprocessing.get_context("forkserver").Process(target=exec, args=arguments).start()
"""

BUFFERED_LOG_PROGRAM = """
import epochfs, logging.handlers, sys
target = logging.StreamHandler(epochfs.Client(sys.argv[1]).open("/buffered-log", "w"))
logging.getLogger().addHandler(logging.handlers.MemoryHandler(100, target=target))
logging.warning("text")
"""

DESTRUCTOR_PROGRAM = """
import epochfs, sys
class Report:
    def __init__(self):
        self.write = epochfs.Client(sys.argv[1]).open("/destructor", "w").write
    def __del__(self):
        self.write("text")
report = Report()
"""

# The thread's frames refer to no global object, whose destructor would otherwise never run.
DESTRUCTOR_AND_DAEMON_PROGRAM = """
import epochfs, functools, itertools, operator, sys, threading
client = epochfs.Client(sys.argv[1])
class Report:
    def __init__(self):
        self.write = client.open("/destructor-and-daemon", "w").write
    def __del__(self):
        self.write("text")
report = Report()
event, log = threading.Event(), client.open("/daemon-log", "w")
stat = functools.partial(client.stat, "/")
steps = itertools.chain([stat, functools.partial(log.write, "text"), event.set], {later_steps})
threading.Thread(target=list, args=[map(operator.call, steps)], daemon=True).start()
event.wait()
"""

COMPRESSING_DAEMON_PROGRAM = """
import bz2, epochfs, gzip, sys, threading
client, event = epochfs.Client(sys.argv[1]), threading.Event()
result = gzip.open(client.open("/result.gz", "wb"), "wb")
result.write(b"text")
log = bz2.open(client.open("/log.bz2", "wb"), "wb")
def write_log():
    client.stat("/")
    while True:
        log.write(bytes(100_000))
        event.set()
threading.Thread(target=write_log, daemon=True).start()
event.wait()
"""

REUSED_THREAD_ID_PROGRAM = """
import epochfs, sys, threading, time
class Report:
    def __init__(self):
        self.write = epochfs.Client(sys.argv[1]).open("/reused-id", "w").write
    def __del__(self):
        self.write("xt")
report = Report()
worker = threading.Thread(target=report.write, args=["te"])
worker.start()
worker.join()
time.sleep(0.1)  # The C library reuses an id only after its thread has exited.
threading.Thread(target=time.sleep, args=[60], daemon=True).start()
"""

LATE_FILES_PROGRAM = """
import epochfs, gzip, sys, threading, time
client = epochfs.Client(sys.argv[1])
print(client.get_instance_id())
files = [client.open("/binary", "wb"), gzip.open(client.open("/compressed", "wb"), "wb")]
class Report:
    def __del__(self):
        with client.open("/late", "wb") as late_file:
            for file in [*files, late_file]:
                file.write(b"text")
report = Report()
threading.Thread(target=time.sleep, args=[60], daemon=True).start()
"""

DAEMON_WRITER_PROGRAM = """
import epochfs, itertools, sys, threading, time
file = epochfs.Client(sys.argv[1]).open("/daemon-writer", "w")
file.write("text")
writes = map(file.write, itertools.repeat(""))
threading.Thread(target=any, args=[writes], daemon=True).start()
time.sleep(0.1)
"""

OBJECT_LIST_PROGRAM = """
import epochfs, gc, sys, threading, time
file = epochfs.Client(sys.argv[1]).open("/object-list", "w")
file.write("text")
threading.Thread(target=lambda _: time.sleep(60), args=[gc.get_objects()], daemon=True).start()
"""


@pytest.fixture
def client(shared_cluster: Cluster) -> Iterator[Client]:
    with Client(shared_cluster.config_path) as client:
        yield client


def run_python(source: str, cluster: Cluster) -> bytes:
    command = [sys.executable, "-c", source, str(cluster.config_path)]
    return subprocess.check_output(command, cwd=REPOSITORY_DIRECTORY / "python", timeout=120)


def test_c_library_works_after_exit_handlers(shared_cluster: Cluster, tmp_path: Path) -> None:
    run_c_program("tests/integration/libraries/calls_during_exit.c", shared_cluster, tmp_path)


def test_library_imports_no_openssl_function_with_process_wide_state() -> None:
    command = ["nm", "--dynamic", "--undefined-only", str(BUILD_DIRECTORY / "lib/libepochfs.so")]
    symbols = subprocess.check_output(command, text=True).split()
    assert [name for name in symbols if name.startswith(("EVP_", "RAND_", "SSL_", "HMAC"))] == []


def test_forked_child_inherits_no_held_lock(cluster: Cluster, tmp_path: Path) -> None:
    require_threads_after_fork()
    cluster.stop_all()
    program = build_c_program("tests/integration/libraries/fork_during_logging.c", tmp_path)
    environment = os.environ | {"EPOCHFS_LOG_LEVEL": "debug"}
    subprocess.run([program, cluster.config_path], env=environment, check=True, timeout=60)


def test_forked_child_inherits_no_resolver_lock(shared_cluster: Cluster, tmp_path: Path) -> None:
    host = shared_cluster.get_node("map-0").address.partition(":")[0]
    config_path = shared_cluster.config_path.with_name("host-names.toml")
    config_path.write_text(shared_cluster.config_path.read_text().replace(host, "localhost"))
    program = build_c_program("tests/integration/libraries/fork_during_lookup.c", tmp_path)
    subprocess.run([program, config_path], check=True, timeout=120)


def test_bulk_calls_work_after_the_main_thread(shared_cluster: Cluster, client: Client) -> None:
    run_python(LATE_CALL_PROGRAM, shared_cluster)
    assert {"uploaded", "removed"} & set(client.listdir("/")) == {"uploaded"}


def test_earlier_exit_handler_can_write(shared_cluster: Cluster, client: Client) -> None:
    run_python(BUFFERED_LOG_PROGRAM, shared_cluster)
    with client.open("/buffered-log") as file:
        assert file.read() == "text\n"


def test_destructor_of_a_global_object_can_write(shared_cluster: Cluster, client: Client) -> None:
    run_python(DESTRUCTOR_PROGRAM, shared_cluster)
    with client.open("/destructor") as file:
        assert file.read() == "text"


@pytest.mark.parametrize("later_steps", ["[threading.Event().wait]", "itertools.repeat(stat)"])
def test_destructor_of_a_global_object_can_write_beside_a_daemon_thread(
    shared_cluster: Cluster, client: Client, later_steps: str
) -> None:
    run_python(DESTRUCTOR_AND_DAEMON_PROGRAM.format(later_steps=later_steps), shared_cluster)
    for path in "/destructor-and-daemon", "/daemon-log":
        with client.open(path) as file:
            assert file.read() == "text", path


def test_exit_flushes_beside_a_daemon_thread_that_compresses(
    shared_cluster: Cluster, client: Client
) -> None:
    run_python(COMPRESSING_DAEMON_PROGRAM, shared_cluster)
    with client.open("/result.gz", "rb") as file:
        assert gzip.decompress(file.read()) == b"text"


def test_destructor_can_write_beside_a_daemon_thread_with_a_reused_id(
    shared_cluster: Cluster, client: Client
) -> None:
    run_python(REUSED_THREAD_ID_PROGRAM, shared_cluster)
    with client.open("/reused-id") as file:
        assert file.read() == "text"


def test_client_disconnects_after_the_destructors(shared_cluster: Cluster, client: Client) -> None:
    instance_id = int(run_python(LATE_FILES_PROGRAM, shared_cluster))
    for path in ("/binary", "/compressed", "/late"):
        with client.open(path, "rb") as file:
            data = file.read()
        assert (gzip.decompress(data) if path == "/compressed" else data) == b"text", path
    wait_until(
        lambda: instance_id
        not in [row["instance_id"] for row in shared_cluster.run_json("client", "list")],
        "the instance has ended",
    )
    evictions = shared_cluster.get_status()["recent_evictions"]
    assert instance_id not in [eviction["instance_id"] for eviction in evictions]


def test_exit_flushes_beside_a_daemon_thread_that_writes(
    shared_cluster: Cluster, client: Client
) -> None:
    run_python(DAEMON_WRITER_PROGRAM, shared_cluster)
    with client.open("/daemon-writer") as file:
        assert file.read() == "text"


def test_exit_flushes_while_a_thread_holds_every_object(
    shared_cluster: Cluster, client: Client
) -> None:
    run_python(OBJECT_LIST_PROGRAM, shared_cluster)
    with client.open("/object-list") as file:
        assert file.read() == "text"


def test_multiprocessing_worker_disconnects(shared_cluster: Cluster, client: Client) -> None:
    instance_id = int(run_python(WORKER_PROGRAM, shared_cluster))
    with client.open("/worker") as file:
        assert file.read() == "text"
    evictions = shared_cluster.get_status()["recent_evictions"]
    assert instance_id not in [eviction["instance_id"] for eviction in evictions]


def test_client_in_the_arguments_of_a_worker_flushes(
    shared_cluster: Cluster, client: Client
) -> None:
    run_python(FORKSERVER_PROGRAM, shared_cluster)
    with client.open("/forkserver") as file:
        assert file.read() == "text"


def test_client_that_connects_after_a_worker_has_returned_flushes(
    shared_cluster: Cluster, client: Client
) -> None:
    run_python(LATE_WORKER_PROGRAM, shared_cluster)
    with client.open("/late-worker") as file:
        assert file.read() == "text"


def test_handler_error_with_errno_does_not_repeat_an_append(cluster: Cluster) -> None:
    names = cluster.list_node_names("storage")

    def raise_timeout(*arguments: object) -> None:
        cluster.resume_nodes(*names)
        raise TimeoutError(errno.ETIMEDOUT, "timeout")

    def interrupt_call(client: Client) -> None:
        wait_until(lambda: stop.is_set() or not client._handle.is_idle(), "the flush has started")
        if not stop.is_set():
            os.kill(os.getpid(), signal.SIGUSR1)

    stop = threading.Event()
    previous_handler = signal.signal(signal.SIGUSR1, raise_timeout)
    try:
        with Client(cluster.config_path) as client:
            with pytest.raises(TimeoutError), client.open("/log", "ab") as file:
                file.write(b"1")
                file.flush()
                file.write(b"2")
                cluster.pause_nodes(*names)
                for node in cluster.list_nodes("storage"):
                    assert node.pid
                    wait_until_stopped(node.pid)
                with ExitStack() as stack:
                    thread = threading.Thread(target=interrupt_call, args=[client])
                    thread.start()
                    stack.callback(thread.join)
                    stack.callback(stop.set)
                    file.flush()
            with client.open("/log", "rb") as file:
                assert file.read() in (b"1", b"12")
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)


def test_exception_at_the_lock_release_does_not_repeat_an_append(client: Client) -> None:
    class InterruptedLock(threading.Semaphore):
        def __exit__(self, *exception: object) -> None:
            file.raw._position_lock = threading.RLock()
            raise TimeoutError

    file: Any = client.open("/released", "ab")
    file.raw._position_lock = InterruptedLock()
    with pytest.raises(TimeoutError), file:
        file.write(b"1")
        file.flush()
    assert client.stat("/released").size == 1


def test_close_flushes_beside_an_open(
    shared_cluster: Cluster, client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    file = client.open("/flushed", "wb")
    file.write(b"text")
    other_files = []

    def open_other_file(raw_file: RawFile) -> bool:
        other_files.append(client.open_raw("/flushed", os.O_RDONLY))
        return True

    monkeypatch.setattr(RawFile, "writable", open_other_file)
    client.close()
    monkeypatch.undo()
    assert file.closed
    with Client(shared_cluster.config_path) as reader, reader.open("/flushed", "rb") as file:
        assert file.read() == b"text"


def test_empty_append_returns_the_size(client: Client) -> None:
    with client.open_raw("/appended", os.O_WRONLY | os.O_CREAT) as file:
        assert [file.append(data) for data in (b"", b"text", b"")] == [0, 0, 4]


def test_child_exits_beside_a_write_to_an_inherited_text_file(shared_cluster: Cluster) -> None:
    run_python(INHERITED_FILE_PROGRAM, shared_cluster)


def test_fsspec_does_not_hide_files_after_a_key_revocation(cluster: Cluster) -> None:
    file_system = EpochFileSystem(str(cluster.create_key("revoked")))
    with file_system.client:
        file_system.pipe_file("/file", b"")
        cluster.run("key", "revoke", "revoked")
        with pytest.raises(PermissionError):
            wait_until(lambda: is_missing(file_system, "/file"), "the revocation takes effect")


def is_missing(file_system: EpochFileSystem, path: str) -> bool:
    try:
        return not file_system.exists(path)
    except OSError as error:
        if error.errno != errno.EIO:
            raise
        return False
