"""Measure what snapshots cost the main job, in alternating periods on one default local cluster."""

import argparse
import tempfile
from contextlib import closing
from pathlib import Path

from harness import Cluster
from harness.program import Argument
from scale.periods import format_periods, measure_periods, select_periods

PERIOD_S = 4
# A snapshot costs most while the job deletes the files that it has, which takes 10 s. So the
# periods after "none" have all the costs of one snapshot, in 16 s instead of a minute.
CYCLE = ["none"] * 2 + ["create", "exists", "exists", "delete"]
COUNTS_PER_FILE = (
    "metadata_cpu_us",
    "storage_cpu_us",
    "shard_journal_bytes_total",
    "shard_transactions_total",
    "rpc_requests_total",
)


def measure_job(cluster: Cluster, job_options: list[Argument], cycle_count: int) -> None:
    def start_period(index: int) -> None:
        phase = CYCLE[index % len(CYCLE)]
        if phase in ("create", "delete"):
            cluster.run("snapshot", phase, f"cycle-{index // len(CYCLE)}")

    period_count = cycle_count * len(CYCLE) + CYCLE.index("create")
    periods = measure_periods(cluster, job_options, PERIOD_S, period_count, start_period)
    for phase in dict.fromkeys(CYCLE):
        selected = select_periods(periods, CYCLE, phase)
        file_count = sum(period.report["files_per_s"] for period in selected) * PERIOD_S
        counts = [
            f"{name}={sum(period.increases[name] for period in selected) / file_count:.1f}"
            for name in COUNTS_PER_FILE
        ]
        print(phase, format_periods(selected, ("files_per_s", "p99_ms")), "per_file:", *counts)


def main() -> None:
    parser = argparse.ArgumentParser(prog="scale.snapshots", description=__doc__)
    parser.add_argument("directory", type=Path, help="the parent of the cluster")
    parser.add_argument("--rate", type=int, help="of the main job, in files/s (default: saturate)")
    parser.add_argument("--cycle-count", type=int, default=6, help="of 24 s each")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=options.directory.resolve()) as directory,
        closing(Cluster(Path(directory))) as cluster,
    ):
        cluster.start_all("--storage-quota", "16GiB")
        measure_job(cluster, ["--rate", options.rate] if options.rate else [], options.cycle_count)


if __name__ == "__main__":
    main()
