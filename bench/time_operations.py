#!/usr/bin/python3
"""Time single-threaded tools and operations on two or more mounts of any file system.

Each line has an operation and its microseconds per item, for a small and a large item count.
"""

import argparse
import os
import random
import shutil
import subprocess
import tarfile
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from io import BytesIO
from pathlib import Path

KIB = 1024
MIB = 1024 * KIB
FILES_PER_DIRECTORY = 20

# A name, an item count, and the function to time. The generator prepares the next one untimed.
Operations = Iterator[tuple[str, int, Callable[[], object]]]


def run_tool(*arguments: str | Path) -> None:
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


def write_archive(archive_path: Path, file_count: int) -> None:
    with tarfile.open(archive_path, "w") as archive:
        for index in range(file_count):
            member = tarfile.TarInfo(f"tree/{index // FILES_PER_DIRECTORY}/{index}")
            member.size = 8 * KIB
            archive.addfile(member, BytesIO(os.urandom(member.size)))


def list_tree_operations(roots: list[Path], file_count: int) -> Operations:
    with tempfile.NamedTemporaryFile() as archive:
        write_archive(Path(archive.name), file_count)
        yield "tar x", file_count, partial(run_tool, "tar", "xf", archive.name, "-C", roots[0])
    yield "find", file_count, partial(run_tool, "find", roots[1] / "tree", "-size", "+1")
    yield "cp -a", file_count, partial(run_tool, "cp", "-a", roots[1] / "tree", roots[1] / "copy")
    yield "rm -r", file_count, partial(run_tool, "rm", "-r", roots[1] / "copy")
    # The second mount has the tree cached.
    yield "rm -r, cached elsewhere", file_count, partial(run_tool, "rm", "-r", roots[0] / "tree")


def list_name_operations(roots: list[Path], file_count: int) -> Operations:
    # EpochFS puts consecutive directories of this depth on different shards.
    source, target = roots[0] / "source", roots[0] / "target"
    source.mkdir()
    target.mkdir()
    names = [str(index) for index in range(file_count)]
    for name in names:
        os.mknod(source / name)

    def apply_to_names(operation: Callable[[Path, Path], None], old: Path, new: Path) -> None:
        for name in names:
            operation(old / name, new / name)

    yield "rename", file_count, partial(apply_to_names, os.rename, source, target)
    yield "link", file_count, partial(apply_to_names, os.link, target, source)
    yield "ls -l", file_count, partial(run_tool, "ls", "-l", roots[1] / "source")

    directory_names = [f"directory-{name}" for name in names[::100]]
    for name in directory_names:
        (target / name).mkdir()

    def remove_used_directories() -> None:
        for name in directory_names:
            (roots[1] / "target" / name).stat()
            (target / name).rmdir()

    yield "stat elsewhere and rmdir", len(directory_names), remove_used_directories


def write_file(path: Path, call_size: int, call_count: int) -> None:
    data = os.urandom(call_size)
    with open(path, "wb", buffering=0) as file:
        for _ in range(call_count):
            file.write(data)
        os.fsync(file.fileno())


def read_blocks(path: Path, block_size: int, offsets: list[int]) -> None:
    with open(path, "rb", buffering=0) as file:
        for offset in offsets:
            if len(os.pread(file.fileno(), block_size, offset)) != block_size:
                raise OSError(f"short read of {path} at offset={offset}")


def list_data_operations(roots: list[Path], call_count: int) -> Operations:
    for size_kib, count in [(4, call_count), (128, call_count), (1024, call_count // 8)]:
        path = roots[0] / f"{size_kib}k"
        yield f"write {size_kib} KiB", count, partial(write_file, path, size_kib * KIB, count)
    offsets = [4 * KIB * block for block in random.sample(range(32 * call_count), call_count)]
    yield "random read 4 KiB", call_count, partial(read_blocks, roots[1] / "128k", 4 * KIB, offsets)

    offsets = [index * MIB for index in range(call_count // 8)]
    paths = [root / "1024k" for root in roots]
    read_whole_file = partial(read_blocks, block_size=MIB, offsets=offsets)
    with ThreadPoolExecutor(len(roots)) as executor:
        yield "hot file, 1 MiB on every mount", len(offsets), lambda: list(
            executor.map(read_whole_file, paths)
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mounts", help="two or more mount points, comma-separated")
    parser.add_argument("--counts", type=int, nargs="+", default=[200, 2000], help="item counts")
    arguments = parser.parse_args()
    mount_points = arguments.mounts.split(",")
    if len(mount_points) < 2 or min(arguments.counts) < 8:
        parser.error("expected at least 2 mount points, and counts of at least 8")

    durations_us = defaultdict(list)
    for count in arguments.counts:
        directory = Path(tempfile.mkdtemp(dir=mount_points[0]))
        roots = [Path(mount_point) / directory.name for mount_point in mount_points]
        for list_operations in (list_tree_operations, list_name_operations, list_data_operations):
            for name, item_count, run_operation in list_operations(roots, count):
                start_time = time.monotonic()
                run_operation()
                durations_us[name].append((time.monotonic() - start_time) / item_count * 1e6)
        shutil.rmtree(directory)
    for name, durations in durations_us.items():
        print(f"{name}:", *(f"{duration:.0f}" for duration in durations))


if __name__ == "__main__":
    main()
