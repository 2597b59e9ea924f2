"""Times snapshots on the cluster of $EPOCHFS_CONFIG, which must have none.

`cut` creates them while many files have uncommitted writes and other clients rename files across
shards. `count` creates many, each with changes of its own, and prints the servers' memory.
"""

import argparse
import json
import multiprocessing
import os
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path

from epochfs import Client, RawFile

ROOT = f"/snapshot-benchmark-{os.getpid()}"
THREAD_COUNT = 16
RENAMER_COUNT = 4

Interval = tuple[float, float]


def run_command(options: argparse.Namespace, *arguments: str) -> str:
    return subprocess.check_output([options.program, *arguments], text=True)


def time_creation(options: argparse.Namespace, name: str) -> Interval:
    start_time = time.monotonic()
    run_command(options, "snapshot", "create", name)
    return start_time, time.monotonic()


def format_durations(label: str, intervals: list[Interval]) -> str:
    durations = sorted(1000 * (end - start) for start, end in intervals)
    return (
        f"{label}: count={len(durations)} median_ms={statistics.median(durations):.1f} "
        f"p99_ms={durations[len(durations) * 99 // 100]:.1f} max_ms={durations[-1]:.1f}"
    )


def run_writer(directory: str, file_count: int, connection: Connection) -> None:
    """Keep `file_count` files open, and write once to each for every true message."""
    with Client() as client, ThreadPoolExecutor(THREAD_COUNT) as pool:
        client.mkdir(directory)
        paths = [f"{directory}/{index}" for index in range(file_count)]
        files = list(pool.map(partial(client.open_raw, flags=os.O_RDWR | os.O_CREAT), paths))
        while connection.recv():
            list(pool.map(partial(RawFile.append, buffer=b"x" * 100), files))
            connection.send(None)


def run_renamer(directory: str, connection: Connection) -> None:
    """Move a file among directories until a message arrives, and reply with each call's times."""
    intervals = []
    with Client() as client:
        paths = []
        for index in range(4):
            client.mkdir(f"{directory}-{index}")
            paths.append(f"{directory}-{index}/file")
        client.open(paths[0], "wb").close()
        while not connection.poll(0.001):
            start_time = time.monotonic()
            client.rename(paths[0], paths[1])
            intervals.append((start_time, time.monotonic()))
            paths.append(paths.pop(0))
    connection.send(intervals)


def measure_cut(options: argparse.Namespace) -> None:
    writers = [multiprocessing.Pipe() for _ in range(options.client_count)]
    renamers = [multiprocessing.Pipe() for _ in range(RENAMER_COUNT)]
    file_count = options.stream_count // options.client_count
    for index, (_, connection) in enumerate(writers):
        arguments = (f"{ROOT}-writer-{index}", file_count, connection)
        multiprocessing.Process(target=run_writer, args=arguments).start()
    for index, (_, connection) in enumerate(renamers):
        directory = f"{ROOT}-renamer-{index}"
        multiprocessing.Process(target=run_renamer, args=(directory, connection)).start()
    creations = []
    for index in range(options.snapshot_count):
        for connection, _ in writers:
            connection.send(True)
        for connection, _ in writers:
            connection.recv()
        creations.append(time_creation(options, f"cut-{index}"))
        time.sleep(1)
    for connection, _ in writers + renamers:
        connection.send(False)
    renames = [interval for connection, _ in renamers for interval in connection.recv()]
    print(format_durations("creation", creations))
    print(format_durations("all renames", renames))
    concurrent_renames = [
        (start, end) for start, end in renames if any(start < b and a < end for a, b in creations)
    ]
    print(format_durations("renames during a creation", concurrent_renames))


def print_server_memory(options: argparse.Namespace, snapshot_count: int) -> None:
    directory = str(Path(os.environ["EPOCHFS_CONFIG"]).parent)
    nodes = json.loads(run_command(options, "cluster", "ps", directory, "--json"))
    resident_mib = [
        int(Path(f"/proc/{node['pid']}/statm").read_text().split()[1]) // 256
        for node in nodes
        if node["role"] == "metadata"
    ]
    print(f"{snapshot_count=} {resident_mib=}", flush=True)


def measure_count(options: argparse.Namespace) -> None:
    paths = [f"{ROOT}-{index % 4}/{index}" for index in range(options.file_count)]
    creations: list[Interval] = []
    with Client() as client, ThreadPoolExecutor(THREAD_COUNT) as pool:

        def write_version(path: str) -> None:
            with client.open(path, "w") as file:
                file.write(str(len(creations)))

        for index in range(4):
            client.mkdir(f"{ROOT}-{index}")
        for index in range(options.snapshot_count):
            list(pool.map(write_version, paths))
            creations.append(time_creation(options, f"count-{index}"))
            if index % 500 == 0:
                print_server_memory(options, index + 1)
        for index in (0, options.snapshot_count // 2, options.snapshot_count - 1):
            with client.open(f"/.snapshots/count-{index}{paths[0]}") as file:
                assert file.read() == str(index)
    print_server_memory(options, options.snapshot_count)
    print(format_durations("creation", creations))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="epochfs")
    cases = parser.add_subparsers(required=True)
    cut = cases.add_parser("cut")
    cut.add_argument("--snapshot-count", type=int, default=10)
    cut.add_argument("--stream-count", type=int, default=30000)
    cut.add_argument("--client-count", type=int, default=10)
    cut.set_defaults(measure=measure_cut)
    count = cases.add_parser("count")
    count.add_argument("--snapshot-count", type=int, default=2000)
    count.add_argument("--file-count", type=int, default=100, help="rewritten before each")
    count.set_defaults(measure=measure_count)
    options = parser.parse_args()
    options.measure(options)


if __name__ == "__main__":
    main()
