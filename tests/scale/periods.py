"""Runs the main job once, and reports each of its periods, so that variants can alternate."""

import json
import statistics
import time
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from checker.history import JsonObject
from harness import Cluster, Node
from harness.program import Argument
from scale.sampling import read_process_usage, sum_metrics

WARMUP_S = 12  # The job's deletions start after 10 s.


@dataclass
class Period:
    report: JsonObject  # An element of the job's `intervals`.
    increases: Counter[str]  # Of the servers' metrics, and `ROLE_cpu_ms` of their processes.


def read_totals(nodes: Sequence[Node]) -> Counter[str]:
    totals = sum_metrics(nodes, "storage") + sum_metrics(nodes, "metadata")
    for node in nodes:
        if node.pid:
            totals[f"{node.role}_cpu_ms"] += round(1000 * read_process_usage(node.pid)["cpu_s"])
    return totals


def measure_periods(
    cluster: Cluster,
    job_options: Sequence[Argument],
    period_s: int,
    period_count: int,
    start_period: Callable[[int], object],
) -> list[Period]:
    """`start_period` is called with the index of each period, and must return within it."""
    nodes = cluster.list_nodes()
    timing = ("--warmup", WARMUP_S, "--interval", period_s, "--seconds", period_s * period_count)
    main_job = cluster.spawn("bench", "--json", *job_options, *timing)
    start_time = time.monotonic() + WARMUP_S
    totals = []
    for index in range(period_count + 1):
        time.sleep(max(0, start_time + index * period_s - time.monotonic()))
        totals.append(read_totals(nodes))
        if index < period_count:
            start_period(index)
    report = json.loads(main_job.communicate()[0])
    assert main_job.returncode == 0, f"the main job failed: {report}"
    return [
        Period(interval, after - before)
        for interval, before, after in zip(report["intervals"], totals, totals[1:])
    ]


def format_median(name: str, values: Sequence[float]) -> str:
    return f"{name}={statistics.median(values):.1f} ({min(values):.1f} to {max(values):.1f})"
