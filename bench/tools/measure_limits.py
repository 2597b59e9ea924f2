#!/usr/bin/python3
"""Measure the costs that bound the figures of docs/performance.md, and print them on one line.

Needs `scripts/build.sh mount_benchmark commit_benchmark`. A file system with no back end gives the
cost of a kernel request, and three threads that only write give the cost of a commit.
"""

import argparse
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from everyday_jobs import READ_DATA, repeat_in_parallel
from time_jobs import DEFAULT_PROGRAM, run_script

MOUNT_BENCHMARK = DEFAULT_PROGRAM.with_name("mount_benchmark")
COMMIT_BENCHMARK = DEFAULT_PROGRAM.with_name("commit_benchmark")
DURATION_S = 1
COMMIT_OPTIONS = {
    "commit_4k_us": "--size-kib 4",
    "commit_8k_us": "--size-kib 8",
    "commit_128k_us": "--size-kib 128",
    "commit_128k_extend_us": "--size-kib 128 --extend",
}


@dataclass(frozen=True)
class NullMount:
    path: Path
    pid: int

    def read_cpu_seconds(self) -> float:
        fields = Path(f"/proc/{self.pid}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


@contextmanager
def mount_null(options: str) -> Iterator[NullMount]:
    with tempfile.TemporaryDirectory() as directory:
        command = [str(MOUNT_BENCHMARK), "serve-null", directory, *options.split()]
        with subprocess.Popen(command) as server:
            while not os.path.ismount(directory):
                if server.poll() is not None:
                    raise RuntimeError(f"serve-null exited with {server.returncode}")
                time.sleep(0.05)
            try:
                yield NullMount(Path(directory), server.pid)
            finally:
                subprocess.run(["fusermount3", "-u", directory], check=True)


def measure_request_rate(mounts: list[NullMount], process_count: int) -> float:
    """Return the requests/s of all `mounts`, each with `process_count` callers."""
    options = ["getattrs", f"--processes={process_count}", f"--seconds={DURATION_S}"]
    callers = [
        subprocess.Popen([MOUNT_BENCHMARK, *options, mount.path], stdout=subprocess.PIPE)
        for mount in mounts
    ]
    return sum(float(caller.communicate()[0].split()[0]) for caller in callers)


def time_script(script: str, directory: Path) -> float:
    start_time = time.monotonic()
    run_script(script, directory)
    return time.monotonic() - start_time


def measure_single_mount() -> Iterator[tuple[str, float]]:
    for mode, option in (("blocking", ""), ("polling", "--poll")):
        with mount_null(f"--threads=1 {option}") as mount:
            yield f"request_{mode}_us", 1e6 / measure_request_rate([mount], 1)
            yield f"read_4k_{mode}_s", time_script(f"{READ_DATA} bs=4K count=8K", mount.path)
        with mount_null(f"--threads=6 {option}") as mount:
            script = repeat_in_parallel(f"{READ_DATA} bs=128K", 6)
            yield f"reread_{mode}_s", time_script(script, mount.path)
            yield f"requests_16_callers_{mode}_per_s", measure_request_rate([mount], 16)


def measure_shared_core() -> Iterator[tuple[str, float]]:
    """With the caller and the server pinned to one core, a request wakes no idle core."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(cores)})
    with mount_null("--threads=1") as mount:
        rate = measure_request_rate([mount], 1)
    os.sched_setaffinity(0, cores)
    yield "request_shared_core_us", 1e6 / rate


def measure_concurrent_mounts(mount_count: int) -> Iterator[tuple[str, float]]:
    """Use the main job's 128 callers, and one blocking thread for each mount."""
    with ExitStack() as cleanup:
        mounts = [cleanup.enter_context(mount_null("--threads=1")) for _ in range(mount_count)]
        start_cpu_s = sum(mount.read_cpu_seconds() for mount in mounts)
        rate = measure_request_rate(mounts, 128 // mount_count)
        cpu_s = sum(mount.read_cpu_seconds() for mount in mounts) - start_cpu_s
    yield f"requests_{mount_count}_mounts_per_s", rate
    yield f"request_{mount_count}_mounts_cpu_us", 1e6 * cpu_s / (rate * DURATION_S)


def measure_commits(directory: Path) -> Iterator[tuple[str, float]]:
    for name, options in COMMIT_OPTIONS.items():
        output = subprocess.check_output([COMMIT_BENCHMARK, "run", directory, *options.split()])
        yield name, float(output.split()[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="on the disk to measure")
    parser.add_argument("--mount-count", type=int, help="measure only this many concurrent mounts")
    options = parser.parse_args()
    limits = list(measure_concurrent_mounts(options.mount_count or 8))
    if not options.mount_count:
        limits += [*measure_single_mount(), *measure_shared_core()]
        limits += measure_commits(options.directory)
    print(*(f"{name}={float(f'{value:.3g}'):g}" for name, value in limits))


if __name__ == "__main__":
    main()
