"""The adapter under the signatures and the caching file systems of the installed fsspec."""

import contextlib
import errno
import inspect
import random
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fsspec
import pytest

from epochfs.fsspec_adapter import EpochFileSystem
from harness import Cluster


@pytest.fixture
def file_system(shared_cluster: Cluster) -> Iterator[EpochFileSystem]:
    file_system = EpochFileSystem(str(shared_cluster.config_path))
    with file_system.client:
        file_system.makedirs("/tree/source/directory")
        file_system.pipe({"/tree/source/file": b"1", "/tree/source/directory/file": b"2"})
        yield file_system
        file_system.rm("/tree", recursive=True)


def test_copy_takes_the_positional_arguments_of_fsspec(file_system: EpochFileSystem) -> None:
    if "maxdepth" in inspect.signature(fsspec.AbstractFileSystem.copy).parameters:
        file_system.pipe_file("/tree/source/other", b"3")
        file_system.copy("/tree/source", "/tree/target", True, 1)
        assert file_system.find("/tree/target") == ["/tree/target/file", "/tree/target/other"]
        on_error_arguments: tuple[object, ...] = (False, None, "ignore")
    else:
        on_error_arguments = (False, "ignore")
    file_system.copy("/tree/missing", "/tree/copy", *on_error_arguments)
    with pytest.raises(FileNotFoundError):
        file_system.copy("/tree/missing", "/tree/copy")


def test_mv_takes_recursive_and_refuses_maxdepth(file_system: EpochFileSystem) -> None:
    with pytest.raises(ValueError, match="maxdepth=1"):
        file_system.mv("/tree/source", "/tree/target", maxdepth=1)
    file_system.mv("/tree/source", "/tree/target", True)
    assert file_system.find("/tree") == ["/tree/target/directory/file", "/tree/target/file"]


@pytest.mark.parametrize("protocol", ["blockcache", "filecache", "simplecache"])
def test_caching_file_system_reads_a_file(
    file_system: EpochFileSystem, tmp_path: Path, protocol: str
) -> None:
    content = random.Random(1).randbytes(100_000)
    file_system.pipe_file("/tree/large", content)
    cache = fsspec.filesystem(protocol, fs=file_system, cache_storage=str(tmp_path))
    for offset in (70_000, 0, 99_000):
        with cache.open("/tree/large", block_size=16384) as file:
            file.seek(offset)
            assert file.read(20_000) == content[offset:offset + 20_000]
    with pytest.raises(FileNotFoundError):
        cache.open("/tree/missing")


@pytest.mark.parametrize("mode", ["wb", "wt", "ab"])
@pytest.mark.parametrize("compression", ["gzip", "bz2", "xz", "zip"])
def test_compressed_file_is_stored_or_its_close_fails(
    file_system: EpochFileSystem, shared_cluster: Cluster, compression: str, mode: str
) -> None:
    text = random.Random(1).randbytes(200_000).hex()
    content = text if mode == "wt" else text.encode()
    if (compression, mode) == ("zip", "ab"):
        mode = "xb"  # An archive is read before an append.
    with file_system.open("/tree/stored", mode, compression=compression) as file:
        file.write(content)
    with file_system.open("/tree/stored", "rb", compression=compression) as reader:
        assert reader.read() == text.encode()
    file_system.mkdir("/tree/limited")
    shared_cluster.run("quota", "set", "tree/limited", "--bytes", "64KiB")
    with pytest.raises(OSError) as error:
        with file_system.open("/tree/limited/lost", mode, compression=compression) as file:
            file.write(content)
    assert error.value.errno == errno.EDQUOT


def test_rm_follows_no_link_that_replaces_a_directory(file_system: EpochFileSystem) -> None:
    client = file_system.client
    names = [f"{index:03}" for index in range(200)]
    directories = [f"/tree/job/{index}" for index in range(5)]
    for directory in [*directories, "/tree/shared"]:
        file_system.makedirs(directory)
    with ThreadPoolExecutor(16) as executor:
        paths = [f"{parent}/{name}" for parent in [*directories, "/tree/shared"] for name in names]
        list(executor.map(file_system.touch, paths))
        for index in range(len(directories)):
            client.symlink("/tree/shared", f"/tree/link-{index}")
        removal = executor.submit(file_system.rm, "/tree/job", recursive=True)
        with contextlib.suppress(FileNotFoundError):
            while all(len(client.listdir(directory)) == len(names) for directory in directories):
                assert not removal.done() or not removal.exception()
        for index, directory in enumerate(directories):
            with contextlib.suppress(FileNotFoundError):
                client.exchange(directory, f"/tree/link-{index}")
        assert isinstance(removal.exception(), OSError | None)
    assert sorted(client.listdir("/tree/shared")) == names


def test_rm_stops_at_maxdepth(file_system: EpochFileSystem) -> None:
    file_system.makedirs("/tree/source/empty")
    with pytest.raises(OSError) as error:
        file_system.rm("/tree/source", recursive=True, maxdepth=1)
    assert error.value.errno == errno.ENOTEMPTY
    assert file_system.ls("/tree/source", detail=False) == ["/tree/source/directory"]
    file_system.rm("/tree/source", recursive=True, maxdepth=2)
    assert not file_system.exists("/tree/source")
