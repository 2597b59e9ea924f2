"""fsspec's own tests for implementations. Debian 12's version has none; see docs/development.md."""

from collections.abc import Iterator
from typing import Any

import pytest

from epochfs.fsspec_adapter import EpochFileSystem
from harness import Cluster

suite: Any = pytest.importorskip("fsspec.tests.abstract")


class TestFileSystem(
    suite.AbstractCopyTests,  # type: ignore[misc]
    suite.AbstractGetTests,  # type: ignore[misc]
    suite.AbstractOpenTests,  # type: ignore[misc]
    suite.AbstractPipeTests,  # type: ignore[misc]
    suite.AbstractPutTests,  # type: ignore[misc]
    suite.AbstractFixtures,  # type: ignore[misc]
):
    @pytest.fixture
    def fs(self, shared_cluster: Cluster) -> EpochFileSystem:
        return EpochFileSystem(str(shared_cluster.config_path), auto_mkdir=True)

    @pytest.fixture
    def fs_path(self, fs: EpochFileSystem) -> Iterator[str]:
        fs.mkdir("/suite")
        yield "/suite"
        fs.rm("/suite", recursive=True)
