"""The fsspec adapter on trees with symbolic links, compared with fsspec's LocalFileSystem."""

import os
import random
import shutil
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from fsspec.implementations.local import LocalFileSystem

from epochfs.fsspec_adapter import EpochFileSystem
from harness import Cluster

DIRECTORIES = ["raw", "raw/nested", "task", "empty"]
FILES = ["raw/reads", "raw/nested/index", "task/log", "file"]
LINKS = {"task/input": "../raw", "task/alias": "../file", "link": "raw", "dangling": "missing"}
PATHS = [*DIRECTORIES, *FILES, *LINKS, "link/reads", "task/input/nested", "new", "link/new"]

OPERATIONS: dict[str, Callable[[Any, str, str], object]] = {
    "exists": lambda system, path, _: system.exists(path),
    "lexists": lambda system, path, _: system.lexists(path),
    "info": lambda system, path, _: [system.info(path)[key] for key in ("type", "islink")],
    "find": lambda system, path, _: system.find(path, withdirs=True),
    "glob": lambda system, path, _: system.glob(f"{path}/*"),
    "cat_file": lambda system, path, _: system.cat_file(path),
    "pipe_file": lambda system, path, _: system.pipe_file(path, b"written"),
    "makedirs": lambda system, path, _: system.makedirs(path, exist_ok=True),
    "rmdir": lambda system, path, _: system.rmdir(path),
    "rm": lambda system, path, _: system.rm(path, recursive=True),
    "rm_with_slash": lambda system, path, _: system.rm(f"{path}/", recursive=True),
    "cp_file": lambda system, path, target: system.cp_file(path, target),
    "copy": lambda system, path, _: system.copy(path, f"{path}.copy", recursive=True),
    "mv": lambda system, path, target: system.mv(path, target),
}


class ReferenceFileSystem(LocalFileSystem):  # type: ignore[misc]  # fsspec has no type hints.
    """LocalFileSystem with the documented differences: `rm` unlinks a link, and `mv` renames."""

    def rm(self, path: str, recursive: bool) -> None:
        super().rm(path, recursive and not self.islink(path))

    def mv(self, source: str, target: str) -> None:
        if source != target and self.isdir(target):
            target = os.path.join(target, os.path.basename(source))
        if self.islink(source) and self.isfile(source) and not self.islink(target):
            if os.path.realpath(source) == os.path.realpath(target):
                raise shutil.SameFileError(source, target)
        os.rename(source, target)


@pytest.fixture
def file_system(shared_cluster: Cluster) -> Iterator[EpochFileSystem]:
    file_system = EpochFileSystem(str(shared_cluster.config_path), skip_instance_cache=True)
    yield file_system
    file_system.client.close()


@pytest.fixture
def tree(mounted_directories: tuple[Path, Path]) -> Path:
    """The mounted path of a new tree, which the adapter reaches as /`tree.name`."""
    create_tree(mounted_directories[0])
    return mounted_directories[0]


def create_tree(root: Path) -> None:
    for name in DIRECTORIES:
        (root / name).mkdir(parents=True)
    for name in FILES:
        (root / name).write_text(name)
    for name, target in LINKS.items():
        (root / name).symlink_to(target)


def read_tree(path: Path) -> object:
    if path.is_symlink():
        return path.readlink()
    if path.is_dir():
        return {child.name: read_tree(child) for child in path.iterdir()}
    return path.read_bytes()


def run_operation(system: Any, root: str, name: str, paths: list[str]) -> str:
    try:
        result = OPERATIONS[name](system, f"{root}/{paths[0]}", f"{root}/{paths[1]}")
    except OSError:
        return "OSError"
    return repr(result).replace(root, "")


@pytest.mark.parametrize("seed", range(4))
def test_random_operations_match_the_local_file_system(
    file_system: EpochFileSystem, tree: Path, tmp_path: Path, seed: int
) -> None:
    generator = random.Random(seed)
    for round_index in range(8):
        root = f"{round_index}/root"  # A moved link may point to the parent of the root.
        create_tree(tree / root)
        create_tree(tmp_path / root)
        for name in generator.choices(list(OPERATIONS), k=20):
            paths = generator.choices(PATHS, k=2)
            expected = run_operation(ReferenceFileSystem(), str(tmp_path / root), name, paths)
            actual = run_operation(file_system, f"/{tree.name}/{root}", name, paths)
            assert actual == expected, (name, paths)
            assert read_tree(tree / root) == read_tree(tmp_path / root), (name, paths)


@pytest.mark.parametrize("pattern", ["task/input", "task/input/", "task/*", "task/**", "task"])
def test_rm_keeps_the_target_of_a_link(
    file_system: EpochFileSystem, tree: Path, pattern: str
) -> None:
    expected = read_tree(tree / "raw")
    file_system.rm(f"/{tree.name}/{pattern}", recursive=True)
    assert not (tree / "task/input").is_symlink()
    assert read_tree(tree / "raw") == expected


@pytest.mark.parametrize("pattern", ["fil[e]", "fil?e?"])
def test_rm_does_not_expand_an_existing_name(
    file_system: EpochFileSystem, tree: Path, pattern: str
) -> None:
    expected = read_tree(tree)
    (tree / "fil[e]").touch()
    file_system.rm(f"/{tree.name}/{pattern}", recursive=True)
    assert read_tree(tree) == expected


def test_rm_removes_a_link_after_the_paths_through_it(
    file_system: EpochFileSystem, tree: Path
) -> None:
    file_system.rm([f"/{tree.name}/link", f"/{tree.name}/link/nested"], recursive=True)
    assert os.listdir(tree / "raw") == ["reads"]


def test_mv_moves_into_a_linked_directory(file_system: EpochFileSystem, tree: Path) -> None:
    file_system.mv(f"/{tree.name}/file", f"/{tree.name}/link/")
    assert (tree / "link").is_symlink()
    assert (tree / "raw/file").read_text() == "file"


def test_invalid_removals_and_moves_have_no_effect(
    file_system: EpochFileSystem, tree: Path
) -> None:
    root, expected = f"/{tree.name}", read_tree(tree)
    for path in f"{root}/link/.", f"{root}/raw/..", "":
        with pytest.raises(ValueError, match="cannot remove"):
            file_system.rm(path, recursive=True)
    with pytest.raises(FileNotFoundError):
        file_system.rm([f"{root}/file", f"{root}/missing"])
    for target in "missing/", "task/log/":
        with pytest.raises(NotADirectoryError):
            file_system.mv(f"{root}/file", f"{root}/{target}")
    with pytest.raises(shutil.SameFileError):
        file_system.mv(f"{root}/task/alias", f"{root}/file")
    assert read_tree(tree) == expected


def test_threads_share_one_client(file_system: EpochFileSystem, shared_cluster: Cluster) -> None:
    with ThreadPoolExecutor(1) as executor:
        other = executor.submit(EpochFileSystem, str(shared_cluster.config_path)).result()
    assert other is not file_system and other.client is file_system.client
    other.client.close()
    assert file_system.info("/")["type"] == "directory"
