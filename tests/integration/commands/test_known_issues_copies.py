"""Open bugs of `copy-tree`."""

import subprocess
from pathlib import Path

import pytest

from harness.tree_commands import copy_tree


@pytest.mark.xfail(reason="it replaces a file that has more names", raises=AssertionError)
def test_repeated_copy_skips_the_files_of_a_linked_version(tmp_path: Path) -> None:
    source, destination = tmp_path / "source", tmp_path / "current"
    source.mkdir()
    (source / "file").write_text("content")
    copy_tree(source, destination)
    subprocess.run(["cp", "-al", destination, tmp_path / "yesterday"], check=True)
    assert copy_tree(source, destination)["unchanged_count"] == 1
