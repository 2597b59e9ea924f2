"""Measure erasure coding on one machine: space, encoding, reads, repair and the main job's p99."""

import argparse
import math
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path

from checker.faults import has_problem
from harness import Cluster, wait_until
from scale.periods import Period, format_periods, measure_periods, select_periods

MIB = 1 << 20
STREAM_COUNT = 8
REPEAT_COUNT = 3
RANGE_SIZE = 4 * MIB
# The share and the largest size of each class of the main job's files.
SIZE_CLASSES = [(0.5, 4096), (0.4, 65536), (0.095, MIB), (0.005, 16 * MIB)]
MIN_FILE_SIZE = 256
TIMEOUT_S = 600
PERIOD_S = 4
# The phase of each period. Replicas are released up to 12 s after their encoding.
CYCLE = ["off"] * 3 + ["start"] * 2 + ["on"] * 4 + ["stop"] * 3


@contextmanager
def start_cluster(options: argparse.Namespace) -> Iterator[Cluster]:
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as directory,
        closing(Cluster(Path(directory) / "cluster")) as cluster,
    ):
        cluster.start_all("--storage-nodes", options.node_count, "--storage-quota", "8GiB")
        yield cluster


def get_pool_bytes(cluster: Cluster, key: str) -> int:
    return int(cluster.get_status()["pools"][0][key])


def wait_until_reported(cluster: Cluster, size: int) -> None:
    wait_until(lambda: get_pool_bytes(cluster, "used_bytes") >= size, "the usage is reported")


def wait_until_released(cluster: Cluster, size: int) -> None:
    wait_until(lambda: get_pool_bytes(cluster, "used_bytes") < size + MIB, "the replicas are gone")


def format_space(cluster: Cluster, logical_bytes: int) -> str:
    """`node_ratio` also has the headers and index rows, and the other pools."""
    status = cluster.get_status()
    node_bytes = sum(node["used_bytes"] for node in status["nodes"])
    raw_bytes = status["pools"][0]["raw_bytes"]
    return f"raw_ratio={raw_bytes / logical_bytes:.3f} node_ratio={node_bytes / logical_bytes:.3f}"


def write_streams(cluster: Cluster, size: int) -> list[str]:
    """Write `size` bytes in STREAM_COUNT files, and return their names."""
    root, block = cluster.mount().path, os.urandom(MIB)

    def write_stream(index: int) -> str:
        (root / f"stream-{index}").mkdir()
        with open(root / f"stream-{index}/file", "wb", buffering=0) as file:
            for _ in range(size // STREAM_COUNT // MIB):
                file.write(block)
        return f"stream-{index}/file"

    with ThreadPoolExecutor(STREAM_COUNT) as executor:
        return list(executor.map(write_stream, range(STREAM_COUNT)))


def code_data(cluster: Cluster, coded_bytes: int) -> float:
    """Return the seconds until stripes hold `coded_bytes`. Also wait for the replicas' deletion."""
    used_bytes = get_pool_bytes(cluster, "used_bytes")
    start_time = time.monotonic()
    cluster.run("pool", "set-coding", "data", "--delay", 0)
    wait_until(lambda: get_pool_bytes(cluster, "coded_bytes") >= coded_bytes, "coding", TIMEOUT_S)
    duration_s = time.monotonic() - start_time
    wait_until_released(cluster, used_bytes)
    return duration_s


def measure_reads(cluster: Cluster, names: list[str], stream_count: int) -> str:
    """Read each file through a mount that has not read it before."""
    rates = []
    for _ in range(REPEAT_COUNT):
        mount = cluster.mount()
        paths = [mount.path / name for name in names[: max(stream_count, 2)]]

        def read_stream(path: Path) -> int:
            buffer = bytearray(MIB)
            with open(path, "rb", buffering=0) as file:
                return sum(iter(lambda: file.readinto(buffer) or 0, 0))

        start_time = time.monotonic()
        with ThreadPoolExecutor(stream_count) as executor:
            size = sum(executor.map(read_stream, paths))
        rates.append(f"{size / MIB / (time.monotonic() - start_time):.0f}")
        mount.kill()
    return f"streams_{stream_count}_mib_per_s={','.join(rates)}"


def list_ranges_on_node(cluster: Cluster, names: list[str], node: str) -> list[tuple[str, int]]:
    """Return a range of RANGE_SIZE bytes in each segment whose first fragment is on `node`."""
    return [
        (name, extent["offset"])
        for name in names
        for extent in cluster.run_json("info", name)["extents"]
        if extent["nodes"][0] == node and extent["length"] > RANGE_SIZE and extent["offset"] > 0
    ]


def measure_ranges(cluster: Cluster, ranges: list[tuple[str, int]]) -> float:
    """Return the median milliseconds of a read."""
    durations = []
    for _ in range(REPEAT_COUNT):
        mount = cluster.mount()
        for name, offset in ranges:
            with open(mount.path / name, "rb", buffering=0) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
                start_time = time.monotonic()
                assert len(os.pread(file.fileno(), RANGE_SIZE, offset)) == RANGE_SIZE
                durations.append(time.monotonic() - start_time)
        mount.kill()
    return 1000 * statistics.median(durations)


def measure_disk(directory: str) -> float:
    """Return the MiB/s of direct, synced writes by STREAM_COUNT writers."""
    with tempfile.TemporaryDirectory(dir=directory) as name:
        command = "dd if=/dev/zero bs=1M count=256 oflag=direct,dsync status=none".split()
        start_time = time.monotonic()
        writers = [subprocess.Popen([*command, f"of={name}/{n}"]) for n in range(STREAM_COUNT)]
        is_complete = all([writer.wait() == 0 for writer in writers])
        return 256 * STREAM_COUNT / (time.monotonic() - start_time) if is_complete else math.nan


def run_large_files(options: argparse.Namespace) -> None:
    size = options.size_mib * MIB
    print(f"disk write_mib_per_s={measure_disk(options.directory):.0f}")
    with start_cluster(options) as cluster:
        names = write_streams(cluster, size)
        wait_until_reported(cluster, size)
        print("replicated", *(measure_reads(cluster, names, n) for n in (1, STREAM_COUNT)))
        rate = size / MIB / code_data(cluster, size)
        print(f"encoding mib_per_s={rate:.0f}", format_space(cluster, size))
        print("coded", *(measure_reads(cluster, names, n) for n in (1, STREAM_COUNT)))
        node_name = cluster.run_json("info", names[0])["extents"][1]["nodes"][0]
        node = next(row for row in cluster.get_status()["nodes"] if row["name"] == node_name)
        ranges = list_ranges_on_node(cluster, names, node["name"])
        direct_ms = measure_ranges(cluster, ranges)
        cluster.kill_nodes(node["name"])
        wait_until(lambda: has_problem(cluster, "node_down"), "the node is down")
        print("degraded", *(measure_reads(cluster, names, n) for n in (1, STREAM_COUNT)))
        print(f"4_mib direct_ms={direct_ms:.1f} degraded_ms={measure_ranges(cluster, ranges):.1f}")
        start_time = time.monotonic()
        cluster.run("node", "lost", node["name"])
        cluster.run("status", "--wait")
        print(f"repair mib_per_s={node['used_bytes'] / MIB / (time.monotonic() - start_time):.0f}")


def draw_file_size() -> int:
    index = random.choices(range(len(SIZE_CLASSES)), [share for share, _ in SIZE_CLASSES])[0]
    min_size = SIZE_CLASSES[index - 1][1] if index > 0 else MIN_FILE_SIZE
    return int(math.exp(random.uniform(math.log(min_size), math.log(SIZE_CLASSES[index][1]))))


def run_file_sizes(options: argparse.Namespace) -> None:
    sizes = [draw_file_size() for _ in range(options.size_mib * 4)]
    content = memoryview(os.urandom(max(sizes)))
    with start_cluster(options) as cluster:
        root = cluster.mount().path
        with ThreadPoolExecutor(32) as executor:
            paths = [root / str(index) for index in range(len(sizes))]
            list(executor.map(Path.write_bytes, paths, [content[:size] for size in sizes]))
        wait_until_reported(cluster, sum(sizes))
        code_data(cluster, sum(size for size in sizes if size >= MIB))
        print(f"main_job_sizes file_count={len(sizes)}", format_space(cluster, sum(sizes)))


def run_main_job(options: argparse.Namespace) -> None:
    """Alternate periods in which a backlog of large files is coded with periods without coding."""
    with start_cluster(options) as cluster:
        write_streams(cluster, options.size_mib * MIB)
        cluster.run("pool", "set-coding", "data", "--delay", 86400)  # Creates the coded groups.

        def start_period(index: int) -> None:
            if index % len(CYCLE) == CYCLE.index("start"):
                cluster.run("pool", "set-coding", "data", "--delay", 0)
            elif index % len(CYCLE) == CYCLE.index("stop"):
                cluster.run("pool", "set-coding", "data", "--off")

        period_count = options.cycle_count * len(CYCLE) + CYCLE.index("start")
        job_options = ("--rate", options.rate)
        periods = measure_periods(cluster, job_options, PERIOD_S, period_count, start_period)
    selections: dict[str, list[Period]] = {"off": [], "compacting": []}
    selections["on"] = select_periods(periods, CYCLE, "on")
    # The compaction that coding has postponed must not raise the baseline.
    for period in select_periods(periods, CYCLE, "off"):
        is_compacting = period.increases["storage_compacted_bytes_total"] > MIB
        selections["compacting" if is_compacting else "off"].append(period)
    for phase, selected in selections.items():
        totals = sum((period.increases for period in selected), Counter[str]())
        duration_s = PERIOD_S * max(len(selected), 1)
        print(
            f"main_job coding={phase}",
            format_periods(selected, ("p50_ms", "p99_ms", "p999_ms")),
            *(
                f"{name}_mib_per_s={totals[f'storage_{name}_bytes_total'] / MIB / duration_s:.1f}"
                for name in ("encoded", "disk_read", "disk_written", "compacted")
            ),
        )


def main() -> int:
    cases = {"large-files": run_large_files, "file-sizes": run_file_sizes, "main": run_main_job}
    parser = argparse.ArgumentParser(prog="scale.coding", description=__doc__)
    parser.add_argument("directory", help="the parent of the clusters")
    parser.add_argument("cases", nargs="+", choices=cases, help="each gets a new cluster")
    parser.add_argument("--node-count", type=int, default=18)
    parser.add_argument("--size-mib", type=int, default=4096, help="of the large files together")
    parser.add_argument("--rate", type=int, default=1000, help="of the main job, in files/s")
    parser.add_argument("--cycle-count", type=int, default=3, help="of 48 s each, in `main`")
    options = parser.parse_args()
    for case in options.cases:
        cases[case](options)
    return 0


if __name__ == "__main__":
    sys.exit(main())
