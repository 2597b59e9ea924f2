"""Measure what a snapshot a minute costs the main job, in alternating periods on one machine."""

import argparse
import statistics
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

from harness import Cluster
from harness.program import Argument
from scale.periods import Period, format_periods, measure_periods, select_periods

PERIOD_S = 4
# A snapshot costs most while the job deletes the files that it has, which takes 10 s.
HALF_CYCLE = ["create", "exists", "exists", "exists", "delete"]
CYCLE = ["none"] * len(HALF_CYCLE) + HALF_CYCLE
COUNTS_PER_FILE = (
    "metadata_cpu_us",
    "storage_cpu_us",
    "shard_journal_bytes_total",
    "shard_transactions_total",
    "rpc_requests_total",
)


def measure_job(cluster: Cluster, options: argparse.Namespace, phases: list[str]) -> list[Period]:
    def start_period(index: int) -> None:
        phase = phases[index % len(phases)]
        if phase in ("create", "delete"):
            cluster.run("snapshot", phase, f"cycle-{index // len(phases)}")

    job_options: list[Argument] = ["--concurrency", options.concurrency]
    if options.rate:
        job_options = ["--rate", options.rate]
    period_count = options.cycle_count * len(phases)
    return measure_periods(cluster, job_options, PERIOD_S, period_count, start_period)


def print_phase(phase: str, periods: list[Period]) -> None:
    file_count = sum(period.report["files_per_s"] for period in periods) * PERIOD_S
    counts = [
        f"{name}={sum(period.increases[name] for period in periods) / file_count:.1f}"
        for name in COUNTS_PER_FILE
    ]
    print(phase, format_periods(periods, ("files_per_s", "p99_ms")), "per_file:", *counts)


def print_loss(runs: list[list[Period]], phase_lists: list[list[str]]) -> None:
    """For each cycle, compare the files of the two halves, and scale the loss to a minute."""
    loss_percents = []
    for first_index in range(0, len(runs[0]), len(CYCLE)):
        rate_sums = {True: 0.0, False: 0.0}
        for periods, phases in zip(runs, phase_lists):
            for period, phase in zip(periods[first_index:], phases):
                rate_sums[phase != "none"] += period.report["files_per_s"]
        loss = 1 - rate_sums[True] / rate_sums[False]
        loss_percents.append(round(100 * loss * len(HALF_CYCLE) * PERIOD_S / 60, 1))
    print(f"one_a_minute {loss_percents=} mean={statistics.mean(loss_percents):.1f}")


def main() -> None:
    parser = argparse.ArgumentParser(prog="scale.snapshots", description=__doc__)
    parser.add_argument("directory", type=Path, help="the parent of the clusters")
    parser.add_argument("--rate", type=int, help="of the main job, in files/s (default: saturate)")
    parser.add_argument("--concurrency", type=int, default=128, help="of a saturating job")
    parser.add_argument("--cycle-count", type=int, default=4, help="of 40 s each")
    parser.add_argument(
        "--paired",
        action="store_true",
        help="run a second cluster in the opposite phase, which cancels the machine's noise",
    )
    options = parser.parse_args()
    phase_lists = [CYCLE, HALF_CYCLE + CYCLE[: len(HALF_CYCLE)]][: 2 if options.paired else 1]
    with ExitStack() as stack, ThreadPoolExecutor() as executor:
        clusters = []
        for _ in phase_lists:
            directory = stack.enter_context(tempfile.TemporaryDirectory(dir=options.directory))
            clusters.append(stack.enter_context(closing(Cluster(Path(directory).resolve()))))
            clusters[-1].start_all("--storage-quota", "8GiB")
        runs = list(executor.map(measure_job, clusters, [options] * len(clusters), phase_lists))
    for phase in dict.fromkeys(CYCLE):
        selections = map(select_periods, runs, phase_lists, [phase] * len(runs))
        print_phase(phase, [period for periods in selections for period in periods])
    print_loss(runs, phase_lists)


if __name__ == "__main__":
    main()
