"""The cost of files that the mounts of all hosts use at the same time."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median

from checker.history import JsonObject
from scale.host import Host

READ_SIZE = 128 * 1024
WRITE_INTERVAL_S = 0.05
FOLLOW_INTERVAL_S = 1  # As `tail -f` polls.
LINE = b"x" * 99 + b"\n"


def make_content(size_mib: int) -> bytes:
    return b"".join(index.to_bytes(4) * 2**10 for index in range(size_mib * 2**8))


def describe_durations(durations: list[float]) -> JsonObject:
    return {
        "call_count": len(durations),
        "p50_ms": 1000 * median(durations),
        "max_ms": 1000 * max(durations),
    }


def time_appends(path: Path, end_time: float) -> JsonObject:
    durations: list[float] = []
    with open(path, "ab", buffering=0) as file:
        while not durations or time.time() < end_time:
            start_time = time.perf_counter()
            file.write(LINE)
            durations.append(time.perf_counter() - start_time)
            time.sleep(WRITE_INTERVAL_S)
    return describe_durations(durations)


def time_creations(directory: Path, end_time: float) -> JsonObject:
    """An unrelated client creates small files on the shard of `directory`."""
    durations: list[float] = []
    while not durations or time.time() < end_time:
        start_time = time.perf_counter()
        (directory / f"unrelated-{time.time_ns()}").write_bytes(LINE)
        durations.append(time.perf_counter() - start_time)
        time.sleep(WRITE_INTERVAL_S)
    return describe_durations(durations)


def time_read(path: Path, expected_content: bytes) -> float:
    start_time = time.perf_counter()
    with open(path, "rb", buffering=0) as file:
        for offset in range(0, len(expected_content) + 1, READ_SIZE):
            expected_block = expected_content[offset:offset + READ_SIZE]
            assert file.read(READ_SIZE) == expected_block, f"{path} differs at offset={offset}"
    return time.perf_counter() - start_time


def follow_log(path: Path, end_time: float) -> float:
    """Return the duration of the slowest poll."""
    max_duration_s = 0.0
    with open(path, "rb", buffering=0) as file:
        while time.time() < end_time:
            start_time = time.perf_counter()
            data = file.read()
            assert data == len(data) // len(LINE) * LINE, f"{path} has a partial line"
            max_duration_s = max(max_duration_s, time.perf_counter() - start_time)
            time.sleep(FOLLOW_INTERVAL_S)
    return max_duration_s


def time_owner_changes(directory: Path) -> JsonObject:
    durations = []
    for user_id in (1, 2, 3, 4, 0):
        start_time = time.perf_counter()
        os.chown(directory, user_id, user_id)
        durations.append(time.perf_counter() - start_time)
    return describe_durations(durations)


def run_shared_files(host: Host) -> None:
    """--mounts mounts read one file of --count MiB, and then follow a log, for --seconds each."""
    options = host.options
    content = make_content(options.count or 1)
    read_end_time = options.start_time + options.warmup + options.seconds
    follow_end_time = read_end_time + options.seconds

    def run_writer(directory: Path, unrelated_directory: Path) -> None:
        host.sleep_until(options.warmup - 2)
        host.report["unrelated_when_idle"] = time_creations(unrelated_directory, time.time() + 1)
        host.sleep_until(options.warmup)
        host.report["unrelated_beside_reads"] = time_creations(unrelated_directory, read_end_time)
        host.sleep_until(options.warmup + options.seconds + FOLLOW_INTERVAL_S)
        appends = host.start_thread(time_appends, directory / "log", follow_end_time - 1)
        host.report["unrelated_beside_log"] = time_creations(unrelated_directory, follow_end_time)
        host.report["log_appends"] = appends.result()
        host.report["directory_chown"] = time_owner_changes(directory)

    if host.is_coordinator:
        directories = [host.mount() / host.run_name for _ in range(2)]
        directories[0].mkdir()
        (directories[0] / "reference").write_bytes(content)
        (directories[0] / "log").touch()
        host.start_thread(run_writer, *directories)
    if host.is_client:
        paths = [host.mount() / host.run_name for _ in range(options.mounts // host.part_count)]
        with ThreadPoolExecutor(len(paths)) as executor:
            host.sleep_until(options.warmup)
            durations = executor.map(lambda path: time_read(path / "reference", content), paths)
            host.report["reads"] = describe_durations(list(durations))
            host.sleep_until(options.warmup + options.seconds)
            durations = executor.map(lambda path: follow_log(path / "log", follow_end_time), paths)
            host.report["slowest_log_polls"] = describe_durations(list(durations))
    # The mounts keep their sessions until the owner has changed.
    host.sleep_until(options.warmup + 2 * options.seconds + 5)
