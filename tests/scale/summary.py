"""Merge the report.json files of all hosts of one run."""

import argparse
import json
from collections import defaultdict
from pathlib import Path
from statistics import median
from typing import Any

from checker.history import JsonObject
from scale.sampling import SAMPLE_INTERVAL_S
from scale.time_table.run import get_quantile

MAX_ROW_COUNT = 10


def merge_values(name: str, values: list[Any]) -> Any:
    """Sum counts and rates, and take the maximum of any other number, such as a quantile."""
    if isinstance(values[0], dict):
        names = dict.fromkeys(name for value in values for name in value)
        return {key: merge_values(key, [v[key] for v in values if key in v]) for key in names}
    if isinstance(values[0], list):
        return [item for value in values for item in value]
    return sum(values) if name.endswith(("_count", "_bytes", "_per_s")) else max(values)


def summarize_samples(reports: list[JsonObject]) -> JsonObject:
    """Return the totals of each role over all hosts, at up to MAX_ROW_COUNT times."""
    samples: dict[str, dict[int, dict[int, JsonObject]]] = defaultdict(lambda: defaultdict(dict))
    for host_index, report in enumerate(reports):
        for sample in report.pop("samples"):
            index = int(max(0, sample.pop("time") - report["start_time"]) / SAMPLE_INTERVAL_S)
            samples[sample.pop("role")][index][host_index] = sample
    tables = {}
    for role, rows in samples.items():
        host_count = max(map(len, rows.values()))
        indexes = sorted(index for index, row in rows.items() if len(row) == host_count)
        tables[role] = {
            f"{index * SAMPLE_INTERVAL_S} s": format_totals(list(rows[index].values()))
            for index in indexes[:: -(-len(indexes) // MAX_ROW_COUNT)]
        }
    return tables


def format_totals(samples: list[JsonObject]) -> str:
    totals = {name: sum(row[name] for row in samples) for name in samples[0]}
    totals["max_cores"] = max(row["max_cores"] for row in samples)
    return " ".join(f"{name}={value:.6g}" for name, value in totals.items())


def summarize_machines(reports: list[JsonObject]) -> JsonObject:
    """Return the distribution over the hosts of each one's median usage."""
    host_samples = [samples for report in reports if (samples := report.pop("machine_samples"))]
    summary = {}
    for name in ("busy_percent", "steal_percent") if host_samples else ():
        values = [median(sample[name] for sample in samples) for samples in host_samples]
        summary[name] = {"min": min(values), "median": median(values), "max": max(values)}
    return summary


def main() -> None:
    parser = argparse.ArgumentParser(prog="scale.summary", description=__doc__)
    parser.add_argument("reports", type=Path, nargs="+")
    reports = [json.loads(path.read_text()) for path in parser.parse_args().reports]
    usage = summarize_samples(reports) | {"machines": summarize_machines(reports)}
    for report in reports:
        for key in ("machine_timeline", "process_timeline", "packets", "profile", "host"):
            report.pop(key, None)
        for key, value in list(report.items()):
            # Part 0 of `epochfs bench` reports the sum of all parts.
            if isinstance(value, dict) and value.get("parameters", {}).get("part"):
                del report[key]
    summary = merge_values("", reports)
    if durations_ms := summary.pop("network_floor_ms", None):
        quantiles = {f"p{n}_ms": get_quantile(durations_ms, n / 100) for n in (50, 99)}
        summary["network_floor"] = quantiles
    print(json.dumps({**summary, "usage": usage}, indent=1))


if __name__ == "__main__":
    main()
