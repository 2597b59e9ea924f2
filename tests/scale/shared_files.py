"""The cost of files that the mounts of all hosts use at the same time."""

import os
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median

from checker.history import JsonObject
from harness import wait_until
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


def time_program_start(path: Path) -> float:
    """`path` is a copy of the Python interpreter."""
    start_time = time.perf_counter()
    output = subprocess.check_output([path, "-Sc", "print(6 * 7)"], env={"PYTHONHOME": "/usr"})
    assert output == b"42\n", f"{path} printed {output!r}"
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
    """--mounts mounts read --count MiB, start a program and follow a log, for --seconds each."""
    options = host.options
    content = make_content(options.count or 1)
    read_s, program_s, log_s, end_s = (options.warmup + n * options.seconds for n in range(4))
    end_time = options.start_time + end_s

    def run_writer(directory: Path, unrelated_directory: Path) -> None:
        def time_phase(name: str, phase_end_s: float) -> None:
            phase_end_time = options.start_time + phase_end_s
            host.report[f"unrelated_{name}"] = time_creations(unrelated_directory, phase_end_time)

        host.sleep_until(read_s - 2)
        time_phase("when_idle", read_s - 1)
        host.sleep_until(read_s)
        time_phase("beside_reads", program_s)
        time_phase("beside_program_starts", log_s)
        host.sleep_until(log_s + FOLLOW_INTERVAL_S)
        appends = host.start_thread(time_appends, directory / "log", end_time - 1)
        time_phase("beside_log", end_s)
        host.report["log_appends"] = appends.result()
        owner_changes = host.start_thread(time_owner_changes, directory)
        time_phase("beside_chown", end_s + 2)
        host.report["directory_chown"] = owner_changes.result()
        (directory / "finished").touch()

    if host.is_coordinator:
        directories = [host.mount() / host.run_name for _ in range(2)]
        directories[0].mkdir()
        (directories[0] / "reference").write_bytes(content)
        shutil.copy(sys.executable, directories[0] / "program")
        (directories[0] / "log").touch()
        host.start_thread(run_writer, *directories)
    if host.is_client:
        paths = [host.mount() / host.run_name for _ in range(options.mounts // host.part_count)]
        phases: dict[str, tuple[float, Callable[[Path], float]]] = {
            "reads": (read_s, lambda path: time_read(path / "reference", content)),
            "program_starts": (program_s, lambda path: time_program_start(path / "program")),
            "slowest_log_polls": (log_s, lambda path: follow_log(path / "log", end_time)),
        }
        with ThreadPoolExecutor(len(paths)) as executor:
            for name, (start_s, time_mount) in phases.items():
                host.sleep_until(start_s)
                host.report[name] = describe_durations(list(executor.map(time_mount, paths)))
        # The mounts keep their sessions until the owner has changed.
        host.sleep_until(end_s + 2)
        wait_until((paths[0] / "finished").exists, "the coordinator has finished")
