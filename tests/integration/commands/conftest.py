"""Fixtures of the command tests."""

import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster


@pytest.fixture
def local_directory(shared_cluster: Cluster, request: pytest.FixtureRequest) -> Iterator[Path]:
    """A directory outside the mounts that every user can reach."""
    path = shared_cluster.directory / f"local-{id(request)}"
    path.mkdir()
    yield path
    subprocess.run(["rm", "-rf", path], check=True)
