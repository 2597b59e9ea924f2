"""Buffered data, whole-file reads and cached connections of the Python package."""

import bz2
import gzip
import importlib
import io
import itertools
import lzma
import os
import subprocess
import sys
import zipfile
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from epochfs import Client
from epochfs.file import RawFile
from epochfs.fsspec_adapter import EpochFileSystem
from harness import Cluster
from harness.program import REPOSITORY_DIRECTORY

DECOMPRESSORS: dict[str, Callable[[bytes], bytes]] = {
    "txt": bytes,
    "gz": gzip.decompress,
    "bz2": bz2.decompress,
    "xz": lzma.decompress,
    "zip": lambda data: zipfile.ZipFile(io.BytesIO(data)).read("file"),
}
WRITER_PROGRAM = """
import fcntl, gc, gzip, io, os, sys, threading, time, fsspec
from epochfs.fsspec_adapter import EpochFileSystem
fsspec.register_implementation("epochfs", EpochFileSystem)
directory, ending, *extensions = sys.argv[1:]
file_system = EpochFileSystem()
client = file_system.client
files = [
    gzip.open(client.open(f"{directory}/client.gz", "wb"), "wt"),
    io.TextIOWrapper(client.open_raw(f"{directory}/raw.txt", os.O_WRONLY | os.O_CREAT)),
]
for extension in extensions:
    files.append(file_system.open(f"{directory}/method.{extension}", "w", compression="infer"))
    url = f"epochfs://{directory}/function.{extension}"
    files.append(fsspec.open(url, "w", compression="infer").open())
for file in files:
    file.write("text")
if ending == "freeze":
    gc.freeze()
if ending == "busy_thread":
    holder = client.open_raw("/lock", os.O_RDONLY | os.O_CREAT)
    holder.set_lock(fcntl.F_RDLCK)
    waiter = client.open_raw("/lock", os.O_WRONLY)
    threading.Thread(target=lambda: waiter.set_lock(fcntl.F_WRLCK), daemon=True).start()
    while client._handle.is_idle():
        time.sleep(0.001)
if ending == "close":
    client.close()
    os._exit(0)
"""


@pytest.fixture
def file_system(shared_cluster: Cluster) -> Iterator[EpochFileSystem]:
    file_system = EpochFileSystem(str(shared_cluster.config_path))
    with file_system.client:
        yield file_system


@pytest.mark.parametrize("ending", ["exit", "close", "freeze", "busy_thread"])
def test_wrappers_of_open_files_are_flushed(
    shared_cluster: Cluster, file_system: EpochFileSystem, ending: str
) -> None:
    file_system.mkdir(ending)
    subprocess.run(
        [sys.executable, "-c", WRITER_PROGRAM, ending, ending, *DECOMPRESSORS],
        cwd=REPOSITORY_DIRECTORY / "python",
        env=os.environ | {"EPOCHFS_CONFIG": str(shared_cluster.config_path)},
        check=True,
    )
    contents = file_system.cat(f"{ending}/*")
    assert len(contents) == 2 + 2 * len(DECOMPRESSORS)
    for path, content in contents.items():
        assert DECOMPRESSORS[path.rpartition(".")[2]](content) == b"text", path


def test_wrapper_may_close_its_client(
    shared_cluster: Cluster, file_system: EpochFileSystem
) -> None:
    class ClientOwner(io.TextIOWrapper):
        def close(self) -> None:
            client.close()
            super().close()

    client = Client(shared_cluster.config_path)
    file = ClientOwner(client.open("/owner", "wb"))
    file.write("text")
    client.close()
    assert client.closed and file_system.cat_file("/owner") == b"text"


def test_close_does_not_break_a_tuple_that_another_thread_builds(shared_cluster: Cluster) -> None:
    def close_clients() -> None:
        for _ in range(10):
            with Client(shared_cluster.config_path) as client:
                file = client.open("/left-open", "w")
            assert file.closed

    with ThreadPoolExecutor(1) as executor:
        closing = executor.submit(close_clients)
        while not closing.done():
            assert len(tuple(str(index) for index in range(1000))) == 1000
        closing.result()


@pytest.mark.parametrize("new_size", [3, 1000])
@pytest.mark.parametrize("start, end", [(None, None), (-5, None), (1, -1), (-8, -2)])
def test_read_returns_one_version_of_a_file_that_changes_after_stat(
    file_system: EpochFileSystem,
    monkeypatch: pytest.MonkeyPatch,
    new_size: int,
    start: int | None,
    end: int | None,
) -> None:
    new_content = (bytes(range(250)) * 4)[:new_size]
    file_system.pipe_file("/changing", b"0123456789")
    read_into_buffer = RawFile._read_into_buffer

    def replace_and_read(*arguments: Any) -> int:
        monkeypatch.undo()
        file_system.pipe_file("/changing", new_content)
        return read_into_buffer(*arguments)

    monkeypatch.setattr(RawFile, "_read_into_buffer", replace_and_read)
    if start is None:
        with file_system.client.open("/changing", "rb") as file:
            assert file.read() == new_content
    else:
        assert file_system.cat_file("/changing", start, end) == new_content[start:end]


def test_cat_file_returns_a_slice(file_system: EpochFileSystem) -> None:
    content = b"0123456789"
    file_system.pipe_file("/sliced", content)
    for start, end in itertools.product([None, -20, -10, -3, 0, 3, 10, 20], repeat=2):
        assert file_system.cat_file("/sliced", start, end) == content[start:end], (start, end)


@pytest.mark.skipif(os.geteuid() != 0, reason="changing credentials requires root")
def test_new_file_system_object_has_the_current_credentials(shared_cluster: Cluster) -> None:
    config_path, group_id = str(shared_cluster.config_path), os.getegid()
    with EpochFileSystem(config_path).client:
        os.setegid(1234)
        try:
            file_system = EpochFileSystem(config_path)
        finally:
            os.setegid(group_id)
        with file_system.client as client:
            file_system.touch("/credentials")
            assert client.stat("/credentials").gid == 1234


def test_new_file_system_object_uses_the_current_configuration(
    shared_cluster: Cluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    monkeypatch.setenv("EPOCHFS_CONFIG", str(shared_cluster.config_path))
    with EpochFileSystem().client:
        monkeypatch.setenv("EPOCHFS_CONFIG", str(tmp_path / "missing.toml"))
        with pytest.raises(FileNotFoundError, match="missing.toml"):
            EpochFileSystem()


BLOCKED_WRITER_PROGRAM = """
import epochfs, atexit, signal, sys, threading, time
client = epochfs.Client(sys.argv[1])
file = client.open("/file", "wb")
print(flush=True)
input()
threading.Thread(target=file.truncate, args=(1,), daemon=True).start()
while client._handle.is_idle():
    time.sleep(0.01)
signal.signal(signal.SIGALRM, signal.default_int_handler)
atexit.register(signal.setitimer, signal.ITIMER_REAL, 0.5, 0.5)
"""


def test_interrupt_ends_an_exit_that_waits_for_a_daemon_thread(cluster: Cluster) -> None:
    with subprocess.Popen(
        [sys.executable, "-c", BLOCKED_WRITER_PROGRAM, cluster.config_path],
        cwd=REPOSITORY_DIRECTORY / "python",
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    ) as process:
        try:
            assert process.stdout and process.stdout.readline()
            cluster.pause_nodes(*cluster.list_node_names("metadata"))
            assert b"KeyboardInterrupt" in process.communicate(b"\n", timeout=30)[1]
        finally:
            process.kill()
            cluster.resume_nodes(*cluster.list_node_names("metadata"))


def test_numpy_saves_and_loads_an_array(shared_cluster: Cluster) -> None:
    numpy = importlib.import_module("numpy")
    expected = numpy.arange(1000)
    file_system = EpochFileSystem(
        config_path=str(shared_cluster.config_path), skip_instance_cache=True
    )
    open_functions: list[Callable[..., Any]] = [file_system.open, file_system.client.open]
    for open_file in open_functions:
        with open_file("/array.npy", "wb") as file:
            numpy.save(file, expected)
        with open_file("/array.npy", "rb") as file:
            assert numpy.array_equal(numpy.load(file), expected)
        file_system.rm("/array.npy")
