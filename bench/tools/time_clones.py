#!/usr/bin/python3
"""Times copies of large files with and without clones, on a new local cluster. Needs root.

Usage: time_clones.py DIRECTORY, which needs 14 GiB.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

PROGRAM = Path(__file__).parents[2] / "build/release/bin/epochfs"
GIB = 1 << 30
SEGMENT_SIZE = 16 << 20
RUN_COUNT = 3


def run_epochfs(*arguments: str | Path) -> bytes:
    return subprocess.run([PROGRAM, *arguments], check=True, stdout=subprocess.PIPE).stdout


def run_cp(source: Path, target: Path) -> None:
    subprocess.run(["cp", source, target], check=True)


def copy_ranges(source: Path, target: Path) -> None:
    """Unlike cp, it makes no call for each hole."""
    with open(source, "rb") as source_file, open(target, "wb") as target_file:
        while os.copy_file_range(source_file.fileno(), target_file.fileno(), 1 << 40):
            pass


def create_sources(directory: Path) -> None:
    with open(directory / "2GiB", "wb") as file:
        for _ in range(2 * GIB // SEGMENT_SIZE):
            file.write(os.urandom(1 << 20) * (SEGMENT_SIZE >> 20))
    # These two have the extent count of 100 GiB. The second also has its segment count.
    with open(directory / "100GiB-repeated", "wb") as file:
        subprocess.run(["cat", *50 * ["2GiB"]], cwd=directory, stdout=file, check=True)
    (directory / "100GiB-sparse").touch()
    for offset in range(SEGMENT_SIZE - 4096, 100 * GIB, SEGMENT_SIZE):
        with open(directory / "100GiB-sparse", "r+b") as file:
            os.pwrite(file.fileno(), bytes(4096), offset)


def print_times(label: str, copy: Callable[[Path, Path], None], source: Path, target: Path) -> None:
    durations = []
    for _ in range(RUN_COUNT):
        start_time = time.monotonic()
        copy(source, target)
        durations.append(f"{time.monotonic() - start_time:.3f}")
        assert target.stat().st_size == source.stat().st_size
        target.unlink()
        time.sleep(3)  # The next run finds no token of this one.
    print(f"{source.name:16} {label:24} {' '.join(durations)} s", flush=True)


def main() -> None:
    with ExitStack() as cleanup:
        root = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir=sys.argv[1])))
        os.environ["EPOCHFS_CONFIG"] = str(root / "cluster/epochfs.toml")
        run_epochfs("cluster", "up", root / "cluster", "--storage-quota", "8GiB")
        cleanup.callback(run_epochfs, "cluster", "down", root / "cluster")
        for option in "clones", "noclones":
            (root / option).mkdir()
            run_epochfs("mount", root / option, "-d", "-o", option)
            cleanup.callback(subprocess.call, ["umount", root / option])
        names_by_shard: dict[int, str] = {}
        for name in map(str, range(16)):
            (root / "clones" / name).mkdir()
            names_by_shard[json.loads(run_epochfs("info", name, "--json"))["shard"]] = name
        first, second, *_ = (root / "clones" / name for name in names_by_shard.values())
        create_sources(first)
        run_epochfs("snapshot", "create", "source")
        copied = root / "noclones" / first.name
        print_times("without clones", run_cp, copied / "2GiB", copied / "copy")
        for name in "2GiB", "100GiB-repeated", "100GiB-sparse":
            copy = copy_ranges if "sparse" in name else run_cp
            print_times("same shard", copy, first / name, first / "copy")
            print_times("other shard", copy, first / name, second / "copy")
            snapshot = first / ".snapshots/source"
            print_times("snapshot, other shard", copy, snapshot / name, second / "copy")


if __name__ == "__main__":
    main()
