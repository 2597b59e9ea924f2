#!/usr/bin/python3
"""Time everyday jobs on mounts and on the local disk alternately, and print each run's seconds.

Fails if a job's result, read through the second client, differs from that on the local disk.
Needs `scripts/install-packages.sh tools`. The jobs micromamba, import and import-16 also need
micromamba and access to conda-forge.
"""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from everyday_jobs import INPUT_COMMANDS, JOBS, Job, write_common_inputs

DEFAULT_PROGRAM = Path(__file__).resolve().parents[2] / "build/release/bin/epochfs"


@dataclass(frozen=True)
class FileSystem:
    """One directory on two clients."""

    name: str
    first: Path
    second: Path


def run_script(script: str, directory: Path, **variables: Path) -> bytes:
    """Return the standard output. Exit if the script fails."""
    variables["EPOCHFS"] = DEFAULT_PROGRAM
    # `set -f` and an empty IFS make unquoted variables safe for any path.
    result = subprocess.run(
        ["bash", "-efuo", "pipefail", "-c", f"IFS=\n{script}"],
        cwd=directory,
        env=os.environ | {name: str(value) for name, value in variables.items()},
        stdin=subprocess.DEVNULL,
        capture_output=True,
    )
    if result.returncode != 0:
        errors = result.stderr[-2000:].decode(errors="replace")
        sys.exit(f"{script!r} exited with {result.returncode} in {directory}:\n{errors}")
    return result.stdout


def start_cluster(program: Path, parent: Path, cleanup: ExitStack) -> FileSystem:
    directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir=parent)))
    variables = {"PROGRAM": program.resolve(), "EPOCHFS_CONFIG": directory / "cluster/epochfs.toml"}
    run_script("$PROGRAM cluster up cluster --storage-quota 8GiB", directory, **variables)
    cleanup.callback(lambda: run_script("$PROGRAM cluster down cluster", directory, **variables))
    for name in ("first", "second"):
        run_script(f"mkdir {name}; $PROGRAM mount -d {name}", directory, **variables)
        cleanup.callback(run_script, f"fusermount3 -uz {name}", directory)
    return FileSystem(str(program), directory / "first", directory / "second")


def prepare_inputs(jobs: list[Job], input_directory: Path) -> None:
    if not (input_directory / "genome.fa").exists():
        write_common_inputs(input_directory)
    for name in sorted({job.input_name for job in jobs}):
        directory = input_directory / name
        if not (directory / "complete").exists():
            shutil.rmtree(directory, ignore_errors=True)
            directory.mkdir()
            run_script(INPUT_COMMANDS[name], directory, INPUT=input_directory)
            (directory / "complete").touch()


def time_job(job: Job, file_system: FileSystem, input_directory: Path) -> tuple[float, bytes]:
    """Return the seconds that the job's command took, and the job's result."""
    with tempfile.TemporaryDirectory(dir=file_system.first) as name:
        first = Path(name)
        second = file_system.second / first.name
        run_script(job.setup_command, first, INPUT=input_directory, SECOND=second)
        # The writeback of an earlier job would delay this job's synced writes.
        run_script("sync -f .", input_directory)
        start_time = time.monotonic()
        run_script(job.command, first, INPUT=input_directory, SECOND=second)
        duration = time.monotonic() - start_time
        result = run_script(job.result_command, second)
        run_script(f"$EPOCHFS remove-tree {first.name}", file_system.first)
        return duration, result


def compare_file_systems(
    job: Job, file_systems: list[FileSystem], input_directory: Path, run_count: int
) -> None:
    durations: list[list[str]] = [[] for _ in file_systems]
    expected_result = None
    for _ in range(run_count):
        for file_system, column in zip(file_systems, durations):
            duration, result = time_job(job, file_system, input_directory)
            column.append(f"{duration:.3f}")
            if expected_result is None:
                expected_result = result
            if result != expected_result:
                sys.exit(f"{job.name} on {file_system.name}: {result=}, but {expected_result=}")
    print_row(job.name, *map("; ".join, durations))


def print_row(*cells: str) -> None:
    print(f"| {' | '.join(cells)} |", flush=True)


def parse_mounts(text: str) -> FileSystem:
    paths = [Path(path).resolve() for path in text.split(",")]
    if len(paths) != 2 or not all(path.is_dir() for path in paths):
        raise argparse.ArgumentTypeError(f"expected two directories, comma-separated: {text!r}")
    return FileSystem(text, *paths)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_option = parser.add_argument
    add_option("directory", type=Path, help="on the local disk; keeps the inputs for later runs")
    add_option(
        "--program",
        type=Path,
        action="append",
        default=[],
        help="an `epochfs` that gets a new cluster in DIRECTORY; repeatable; default: this build",
    )
    add_option(
        "--mounts",
        type=parse_mounts,
        action="append",
        default=[],
        metavar="FIRST,SECOND",
        help="one directory on two clients of a running file system; repeatable",
    )
    add_option("--jobs", nargs="+", choices=[job.name for job in JOBS], help="default: all")
    add_option("--run-count", type=int, default=3, help="default: 3")
    options = parser.parse_args()
    jobs = [job for job in JOBS if options.jobs is None or job.name in options.jobs]
    directory = options.directory.resolve()
    input_directory = directory / "inputs"
    input_directory.mkdir(parents=True, exist_ok=True)
    prepare_inputs(jobs, input_directory)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the clusters are stopped.
    with ExitStack() as cleanup:
        file_systems = [FileSystem("Local disk", directory, directory), *options.mounts]
        for program in options.program or ([] if options.mounts else [DEFAULT_PROGRAM]):
            file_systems.append(start_cluster(program, directory, cleanup))
        print_row("Job", *(file_system.name for file_system in file_systems))
        print_row(*["---"] * (len(file_systems) + 1))
        for job in jobs:
            compare_file_systems(job, file_systems, input_directory, options.run_count)


if __name__ == "__main__":
    main()
