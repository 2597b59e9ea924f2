"""Runs the main job once, and reports each of its periods, so that variants can alternate."""

import json
import statistics
import time
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import cycle

from checker.history import JsonObject
from harness import Cluster, Node
from harness.program import Argument
from scale.sampling import MachineUsage, read_process_usage, sum_metrics

WARMUP_S = 12  # The job's deletions start after 10 s.
MAX_STEAL_PERCENT = 3  # Above it, the host of a virtual machine determines the latency.


@dataclass
class Period:
    report: JsonObject  # An element of the job's `intervals`.
    increases: Counter[str]  # Of the servers' metrics, and `ROLE_cpu_us` of their processes.
    steal_percent: float


def read_totals(nodes: Sequence[Node]) -> Counter[str]:
    totals = sum_metrics(nodes, "storage") + sum_metrics(nodes, "metadata")
    for node in nodes:
        if node.pid:
            totals[f"{node.role}_cpu_us"] += round(1e6 * read_process_usage(node.pid)["cpu_s"])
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
    machine_usage = MachineUsage()
    totals, steal_percents = [], []
    for index in range(period_count + 1):
        time.sleep(max(0, start_time + index * period_s - time.monotonic()))
        totals.append(read_totals(nodes))
        steal_percents.append(machine_usage.take_sample()["steal_percent"])
        if index < period_count:
            start_period(index)
    report = json.loads(main_job.communicate()[0])
    assert main_job.returncode == 0, f"the main job failed: {report}"
    return [
        Period(interval, totals[index + 1] - totals[index], steal_percents[index + 1])
        for index, interval in enumerate(report["intervals"])
    ]


def select_periods(periods: list[Period], phases: list[str], phase: str) -> list[Period]:
    """`phases` has the phase of each period of a cycle."""
    return [period for period, name in zip(periods, cycle(phases)) if name == phase]


def format_periods(periods: list[Period], keys: Sequence[str]) -> str:
    """Return each key's median and range, and the same without the periods with much steal time."""
    words = []
    quiet_periods = [period for period in periods if period.steal_percent <= MAX_STEAL_PERCENT]
    for label, rows in {"period_count": periods, "without_steal": quiet_periods}.items():
        words.append(f"{label}={len(rows)}")
        for key in keys if rows and (rows is periods or rows != periods) else ():
            values = sorted(period.report[key] for period in rows)
            words.append(f"{key}={statistics.median(values):.1f}({values[0]:.1f}-{values[-1]:.1f})")
    return " ".join(words)
