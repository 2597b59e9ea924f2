"""The reports of all hosts of one run of `main-job --time-table`."""

import gzip
import json
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from checker.history import JsonObject


def interpolate(times: list[float], values: list[float], time: float) -> float:
    index = min(max(bisect_left(times, time), 1), len(times) - 1)
    fraction = (time - times[index - 1]) / (times[index] - times[index - 1])
    return values[index - 1] + min(max(fraction, 0), 1) * (values[index] - values[index - 1])


def get_quantile(values: Sequence[float], quantile: float) -> float:
    return sorted(values)[min(int(quantile * len(values)), len(values) - 1)]


class HostReport:
    def __init__(self, path: Path) -> None:
        data = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
        self.report: JsonObject = json.loads(data)
        self.name: str = self.report["host"]["name"]
        self.hardware: JsonObject = self.report["hardware"]
        self.bench: Any = self.report.get("library") or self.report.get("mounts")
        roles = self.report["host"]["roles"]
        main_roles = [role for role in ("client", "metadata", "storage") if role in roles]
        self.role = "all" if len(main_roles) > 1 else (main_roles or ["other"])[0]

    def get_rates(self, start_time: float, end_time: float) -> dict[str, float]:
        """Return each counter's increase per second. An unknown counter has the rate 0."""
        rates: dict[str, float] = defaultdict(float)
        for series in (self.report["machine_timeline"], self.report["process_timeline"]):
            times = series["time"]
            sampled_seconds = min(end_time, times[-1]) - max(start_time, times[0])
            for name, values in series.items() if sampled_seconds > 0 else ():
                first, last = (interpolate(times, values, time) for time in (start_time, end_time))
                rates[name] = (last - first) / sampled_seconds
        rates["busy_cores"] = sum(
            rates[f"cpu.{state}"] for state in ("user", "nice", "system", "irq", "softirq")
        )
        rates["busy"] = rates["busy_cores"] / self.hardware["core_count"]
        rates["steal"] = rates["cpu.steal"] / self.hardware["core_count"]
        return rates


class Run:
    def __init__(self, paths: Sequence[Path]) -> None:
        self.hosts = [HostReport(path) for path in paths]
        self.clients = [host for host in self.hosts if host.role in ("client", "all")]
        # Part 0 reports the sum of all parts.
        (self.total,) = (
            host.bench for host in self.hosts if host.bench and not host.bench["parameters"]["part"]
        )
        self.start_time: float = self.total["milestones"]["started"]
        window_start_time = self.start_time + self.total["parameters"]["warmup_seconds"]
        self.window = (window_start_time, window_start_time + self.total["parameters"]["seconds"])
        self.files_per_s: float = self.total["files_per_s"]
        self.rates = {host.name: host.get_rates(*self.window) for host in self.hosts}
        self.hosts_by_role: dict[str, list[HostReport]] = defaultdict(list)
        for host in sorted(self.hosts, key=lambda host: host.role):
            self.hosts_by_role[host.role].append(host)

    def sum_rates(self, hosts: Sequence[HostReport]) -> dict[str, float]:
        """Sum the window's rates. All metadata servers share the prefix "node.metadata"."""
        sums: dict[str, float] = defaultdict(float)
        for host in hosts:
            for name, rate in self.rates[host.name].items():
                if name.startswith("node.metadata-"):
                    name = "node.metadata." + name.split(".", 2)[2]
                sums[name] += rate
        return sums
