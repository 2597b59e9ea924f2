"""The adapter under the signatures and the caching file systems of the installed fsspec."""

import inspect
import random
from collections.abc import Iterator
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
