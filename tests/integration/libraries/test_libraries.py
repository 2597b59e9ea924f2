"""The C API and the Python package."""

import errno
import fcntl
import json
import os
import random
import signal
import stat
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest

from epochfs import Client, Feed, _library
from epochfs.fsspec_adapter import EpochFileSystem
from harness import BUILD_DIRECTORY, Cluster
from harness.program import REPOSITORY_DIRECTORY
from harness.sanitizers import read_sanitizers


@pytest.fixture
def client(shared_cluster: Cluster) -> Iterator[Client]:
    with Client(shared_cluster.config_path) as client:
        yield client


def build_c_program(source_path: str, output_directory: Path) -> Path:
    program = output_directory / "program"
    library_directory = BUILD_DIRECTORY / "lib"
    sanitizers = read_sanitizers()
    sanitizer_flags = [f"-fsanitize={sanitizers}", "-fsanitize-link-c++-runtime", "-lstdc++"]
    subprocess.run(
        ["clang-19", "-std=c11", "-Wall", "-Wextra", "-Werror", "-Iinclude", source_path]
        + [f"-L{library_directory}", f"-Wl,-rpath,{library_directory}", "-lepochfs"]
        + (sanitizer_flags if sanitizers else [])
        + ["-o", str(program)],
        cwd=REPOSITORY_DIRECTORY,
        check=True,
    )
    return program


def run_c_program(source_path: str, cluster: Cluster, output_directory: Path) -> str:
    program = build_c_program(source_path, output_directory)
    return subprocess.check_output([program, cluster.config_path], text=True)


def test_c_example_prints_content_and_record(shared_cluster: Cluster, tmp_path: Path) -> None:
    lines = run_c_program("examples/write_and_follow.c", shared_cluster, tmp_path).splitlines()
    assert lines[0] == "ACGT"
    assert "example.txt" in [json.loads(line).get("name") for line in lines[1:]]


def test_c_program_uses_acls_a_quota_and_feed_selection(
    shared_cluster: Cluster, client: Client, tmp_path: Path
) -> None:
    client.mkdir("/limited")
    shared_cluster.run("quota", "set", "/limited", "--bytes", 1000, "--files", 1)
    output = run_c_program("tests/integration/libraries/sharing_calls.c", shared_cluster, tmp_path)
    records = [json.loads(line) for line in output.splitlines()]
    assert {record["path"] for record in records} == {"/limited/file"}
    events = [record.get("close_reason", record["type"]) for record in records]
    assert [event for event in events if event != "write"] == ["create", "closed"]


def test_disconnect_waits_for_asynchronous_writes(
    shared_cluster: Cluster, client: Client, tmp_path: Path
) -> None:
    run_c_program("tests/integration/libraries/asynchronous_appends.c", shared_cluster, tmp_path)
    with client.open("/appends", "rb") as file:
        assert sorted(memoryview(file.read()).cast("i")) == list(range(1000))


@pytest.mark.parametrize("size", [0, 1, 20_000_000])
def test_other_client_reads_content(shared_cluster: Cluster, client: Client, size: int) -> None:
    content = random.Random(size).randbytes(size)
    with client.open("/content", "wb") as file:
        file.write(content)
    with Client(shared_cluster.config_path) as reader, reader.open("/content", "rb") as file:
        assert file.read() == content


def test_exit_flushes_files_and_disconnects(shared_cluster: Cluster, client: Client) -> None:
    script = "import epochfs, sys; client = epochfs.Client(sys.argv[1]); " + (
        "file = client.open('/unclosed', 'w'); file.write('text'); print(client.get_instance_id())"
    )
    output = subprocess.check_output(
        [sys.executable, "-c", script, shared_cluster.config_path],
        cwd=REPOSITORY_DIRECTORY / "python",
    )
    with client.open("/unclosed") as file:
        assert file.read() == "text"
    evictions = shared_cluster.get_status()["recent_evictions"]
    assert int(output) not in [eviction["instance_id"] for eviction in evictions]


def test_file_modes(client: Client) -> None:
    for mode in "xa":
        with client.open("/text", mode) as file:
            file.write(f"é{mode}\n")
    with client.open("/text", "r+b") as file:
        assert file.seek(-2, os.SEEK_END) == 6
        file.write(b"z")
        file.truncate()
    with client.open("/text") as file:
        assert list(file) == ["éx\n", "éz"]


def test_names_and_attributes(client: Client) -> None:
    client.mkdir("/names")
    client.open("/names/a", "x").close()
    client.link("/names/a", b"/names/\xff")
    client.rename("/names/a", "/names/b")
    client.symlink("b", "/names/link")
    client.chmod("/names/link", 0o600)
    client.chown("/names/b", -1, os.getegid())
    client.utime("/names/b", ns=(1, 2))
    client.setxattr("/names/b", "user.key", b"\0value")
    assert sorted(client.listdir("/names")) == ["b", "link", os.fsdecode(b"\xff")]
    link_counts = {name: item.link_count for name, item in client.scandir("/names").items()}
    assert link_counts == {"b": 2, "link": 1, os.fsdecode(b"\xff"): 2}
    assert client.readlink("/names/link") == "b"
    assert stat.S_ISLNK(client.stat("/names/link", follow_symlinks=False).mode)
    attributes = client.stat("/names/link")
    assert (attributes.mode, attributes.link_count, attributes.mtime_ns) == (0o100600, 2, 2)
    assert client.getxattr("/names/b", "user.key") == b"\0value"
    assert client.listxattr("/names/b") == ["user.key"]
    client.removexattr("/names/b", "user.key")
    assert client.listxattr("/names/b") == []
    total_bytes, available_bytes = client.get_space_usage()
    assert 0 < available_bytes <= total_bytes


def test_invalid_calls_raise_specific_errors(client: Client) -> None:
    client.open("/errors", "x").close()
    with pytest.raises(FileNotFoundError, match="missing"):
        client.stat("/missing")
    with pytest.raises(FileExistsError):
        client.open("/errors", "x")
    with pytest.raises(NotADirectoryError):
        client.listdir("/errors")
    with pytest.raises(IsADirectoryError):
        client.open("/")
    with pytest.raises(ValueError, match="NUL"):
        client.unlink("/errors\0suffix")
    with client.open_raw("/errors", os.O_RDWR) as file, pytest.raises(OSError, match="offset=-1"):
        file.pwrite(b"x", -1)
    with pytest.raises(ValueError, match="closed file '/errors'"):
        file.read(1)
    with pytest.raises(OSError, match="uid=4294967301"):
        client.chown("/errors", 2**32 + 5, -1)
    with pytest.raises(ValueError, match="mode"):
        client.open("/errors", "rbt")
    with pytest.raises(FileNotFoundError, match="missing.toml"):
        Client("missing.toml")
    client.close()
    with pytest.raises(ValueError, match="closed"):
        client.stat("/")


def test_threads_append_through_one_client(client: Client) -> None:
    with client.open_raw("/threads", os.O_RDWR | os.O_CREAT) as file, ThreadPoolExecutor(8) as pool:
        offsets = list(pool.map(lambda value: file.append(bytearray([value])), range(256)))
        content = file.pread(1000, 0)
    assert [content[offset] for offset in offsets] == list(range(256))


def test_close_releases_locks(client: Client) -> None:
    with client.open_raw("/locked", os.O_RDWR | os.O_CREAT) as waiter:
        with client.open_raw("/locked", os.O_RDWR) as holder:
            holder.set_lock(fcntl.F_WRLCK, 0, 10)
            waiter.set_lock(fcntl.F_WRLCK, 10, wait=False)
            with pytest.raises(BlockingIOError):
                waiter.set_lock(fcntl.F_RDLCK, wait=False)
        waiter.set_lock(fcntl.F_WRLCK, wait=False)


def test_fsspec_file_system(shared_cluster: Cluster) -> None:
    file_system = EpochFileSystem(str(shared_cluster.config_path))
    with file_system.client as client:
        file_system.makedirs("epochfs://fsspec/a/b")
        file_system.pipe("/fsspec/a/b/x.txt", b"content")
        file_system.copy("/fsspec/a/b/x.txt", "/fsspec/copy")
        with pytest.raises(OSError, match="same file"):
            file_system.copy("/fsspec/copy", "/fsspec/copy")
        file_system.mv("/fsspec/copy", "/fsspec/a/y.txt")
        file_system.mv("/fsspec/a/y.txt", "/fsspec")
        assert file_system.modified("/fsspec/y.txt") >= file_system.modified("/fsspec/a/b/x.txt")
        assert file_system.find("/fsspec") == ["/fsspec/a/b/x.txt", "/fsspec/y.txt"]
        client.symlink("/fsspec", "/fsspec/a/link")
        file_system.rm("/fsspec/a", recursive=True)
        assert file_system.ls("/fsspec", detail=False) == ["/fsspec/y.txt"]
        assert file_system.cat("/fsspec/y.txt") == b"content"
        assert file_system.cat_file("/fsspec/y.txt", start=-4, end=-1) == b"ten"


def test_fsspec_bulk_operations_have_sequential_results(
    shared_cluster: Cluster, tmp_path: Path
) -> None:
    contents = {f"{index % 7}/{index}": bytes([index]) * index for index in range(200)}
    for name, content in contents.items():
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_bytes(content)
    file_system = EpochFileSystem(str(shared_cluster.config_path), skip_instance_cache=True)
    with file_system.client as client:
        file_system.put(str(tmp_path), "/uploaded", recursive=True)
        client.symlink("missing", "/uploaded/dangling")
        file_system.copy("/uploaded", "/copied", recursive=True)
        copies = file_system.cat(file_system.find("/copied"))
        assert copies == {f"/copied/{name}": content for name, content in contents.items()}
        file_system.copy(["/copied/1/1", "/copied/2/2"], ["/copied/2/2", "/copied/3/3"])
        assert file_system.cat("/copied/3/3") == contents["1/1"]
        with pytest.raises(FileNotFoundError):
            file_system.copy("/uploaded/dangling", "/copied/dangling")
        with pytest.raises(FileExistsError):
            file_system.put(str(tmp_path / "1/1"), "/copied/1/1/below-a-file")
        file_system.rm(["/uploaded", "/copied"], recursive=True)
        assert not {"uploaded", "copied"} & set(client.listdir("/"))


def test_feed_resumes_from_cursors(shared_cluster: Cluster, client: Client) -> None:
    expected_names = [f"resumed-{index}" for index in range(20)]
    names: list[str] = []
    with Feed(shared_cluster.config_path) as feed:
        feed.register_consumer("resuming")
        cursors = feed.get_last_records()
        for name in expected_names:
            client.symlink("target", name)
            while name not in names:
                with feed.open_reader("resuming", cursors) as reader:
                    batch = next(iter(reader))
                    names += [item["name"] for item in batch.records if item["type"] == "symlink"]
                    previous_cursors, cursors = cursors, reader.cursors
        assert names == expected_names
        reader.acknowledge_batch(batch)
        with pytest.raises(OSError) as error:
            list(feed.open_reader("resuming", previous_cursors))
        assert error.value.errno == errno.ERANGE
        feed.deregister_consumer("resuming")
        with pytest.raises(FileNotFoundError, match="resuming"):
            list(feed.open_reader("resuming"))


def test_feed_iterator_equals_feed_read(shared_cluster: Cluster, client: Client) -> None:
    with Feed(shared_cluster.config_path) as feed:
        feed.register_consumer("comparing")
        client.mkdir("/compared")
        for index in range(200):
            client.symlink("x" * (index * 20 + 1), f'/compared/"line\n{index}')
        expected_records = shared_cluster.read_feed("comparing")
        records: list[dict[str, Any]] = []
        with feed.open_reader("comparing") as reader:
            while any(record not in records for record in expected_records):
                batch = next(iter(reader))
                assert len(batch) == len(batch.records)
                assert batch.last_record == batch.records[-1]["record"]
                records += batch
        assert sum(record["type"] == "symlink" for record in records) == 200


def test_interrupted_read_loses_no_record(cluster: Cluster) -> None:
    def interrupt_and_write(client: Client) -> None:
        client.stat("/")  # The main thread enters the library meanwhile.
        os.kill(os.getpid(), signal.SIGUSR1)
        client.symlink("target", "/interrupted")

    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    with Feed(cluster.config_path) as feed, Client(cluster.config_path) as client:
        feed.register_consumer("interrupted")
        reader = feed.open_reader("interrupted")
        with ThreadPoolExecutor() as pool, pytest.raises(KeyboardInterrupt):
            pool.submit(interrupt_and_write, client)
            reader.read_batch(timeout=60)
        batch = reader.read_batch(timeout=60)
        assert batch is not None and batch.records[0]["name"] == "interrupted"
    signal.signal(signal.SIGUSR1, previous_handler)


@contextmanager
def handle_signal_after_delay(handler: Callable[[int, Any], object]) -> Iterator[None]:
    """Run `handler` as a signal handler, by which time the body waits in the library."""
    previous_handler = signal.signal(signal.SIGUSR1, handler)
    timer = threading.Timer(0.5, os.kill, (os.getpid(), signal.SIGUSR1))
    timer.start()
    try:
        yield
    finally:
        timer.cancel()
        signal.signal(signal.SIGUSR1, previous_handler)


@contextmanager
def expect_keyboard_interrupt() -> Iterator[None]:
    with handle_signal_after_delay(signal.default_int_handler), pytest.raises(KeyboardInterrupt):
        yield


def test_interrupt_at_the_end_of_an_open_closes_the_file(client: Client) -> None:
    with client.open_raw("/interrupted-open", os.O_WRONLY | os.O_CREAT):
        pass
    # As if a handler had raised too late for the library to cancel the call.
    _library._get_signal_check().errors.append(KeyboardInterrupt())
    with pytest.raises(KeyboardInterrupt):
        client.open_raw("/interrupted-open", os.O_RDONLY)
    for descriptor in (1, 2):
        with pytest.raises(OSError) as error:
            client._handle.call_function("close", descriptor)
        assert error.value.errno == errno.EBADF


def test_only_a_raising_signal_handler_interrupts_a_lock_wait(client: Client) -> None:
    holder, waiter = (client.open_raw("/awaited", os.O_RDWR | os.O_CREAT) for _ in range(2))
    holder.set_lock(fcntl.F_WRLCK)
    with expect_keyboard_interrupt():
        waiter.set_lock(fcntl.F_WRLCK)
    with handle_signal_after_delay(lambda *_: client.close()), pytest.raises(RuntimeError):
        waiter.set_lock(fcntl.F_WRLCK)
    with handle_signal_after_delay(lambda *_: holder.close()):
        waiter.set_lock(fcntl.F_WRLCK)
    with client.open_raw("/awaited", os.O_RDWR) as file, pytest.raises(BlockingIOError):
        file.set_lock(fcntl.F_RDLCK, wait=False)


def test_keyboard_interrupt_ends_calls_while_servers_are_paused(cluster: Cluster) -> None:
    server_names = cluster.list_node_names("metadata") + cluster.list_node_names("storage")
    with Client(cluster.config_path) as client:
        other_client = Client(cluster.config_path)
        other_client.mkdir("/directory")
        locked_file = client.open_raw("/locked", os.O_RDWR | os.O_CREAT)
        locked_file.set_lock(fcntl.F_WRLCK)
        file = client.open("/log", "a")
        cluster.pause_nodes(*server_names)
        with expect_keyboard_interrupt(), file:
            file.write("line\n")
            file.flush()
        with expect_keyboard_interrupt():
            client.listdir("/directory")
        with expect_keyboard_interrupt():
            locked_file.close()
        with expect_keyboard_interrupt():
            other_client.close()
        cluster.resume_nodes(*server_names)
        with Client(cluster.config_path) as reader:
            reader.open_raw("/locked", os.O_RDWR).set_lock(fcntl.F_WRLCK)
            with reader.open("/log") as file:
                assert file.read() in ("", "line\n")


@pytest.mark.parametrize("error_type", [KeyboardInterrupt, TimeoutError])
def test_fsspec_raises_the_error_of_a_signal_handler(
    cluster: Cluster, tmp_path: Path, error_type: type[BaseException]
) -> None:
    def raise_error(*_: object) -> None:
        raise error_type()

    with Client(cluster.config_path) as writer, writer.open("/file", "wb") as file:
        file.write(b"content")
    (tmp_path / "source").touch()
    file_system = EpochFileSystem(str(cluster.config_path))
    calls: list[Callable[[str], object]] = [
        file_system.exists,
        file_system.isfile,
        file_system.isdir,
        lambda path: list(file_system.walk(path)),
        lambda path: file_system.touch(path, truncate=False),
        lambda path: file_system.put([str(tmp_path / "source")], [f"{path}.new"]),
    ]
    server_names = cluster.list_node_names("metadata")
    with file_system.client:
        cluster.pause_nodes(*server_names)
        try:
            for call in calls:
                with handle_signal_after_delay(raise_error), pytest.raises(error_type):
                    call("/file")
        finally:
            cluster.resume_nodes(*server_names)
        assert file_system.cat_file("/file") == b"content"


def test_listing_succeeds_while_the_directory_is_replaced(
    client: Client, shared_cluster: Cluster
) -> None:
    def replace_directory() -> None:
        with Client(shared_cluster.config_path) as writer:
            for _ in range(200):
                writer.mkdir("/replacement")
                writer.rename("/replacement", "/replaced")

    client.mkdir("/replaced")
    with ThreadPoolExecutor(1) as executor:
        replacement = executor.submit(replace_directory)
        while not replacement.done():
            assert client.listdir("/replaced") == []
        replacement.result()
