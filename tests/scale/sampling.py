"""Samples this host's processes, and the metrics of every node."""

import os
import subprocess
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from checker.history import JsonObject
from harness import Node, fetch_url
from scale.host import Host

SAMPLE_INTERVAL_S = 10


def read_metrics(node: Node) -> Counter[str]:
    """Return each metric summed over its labels, or nothing if the node is down."""
    values: Counter[str] = Counter()
    with suppress(OSError):
        for line in fetch_url(f"http://{node.metrics_address}/metrics", timeout_s=5).splitlines():
            series, _, value = line.rpartition(" ")
            name = series.partition("{")[0]
            if name.startswith("epochfs_") and not name.endswith("_bucket"):
                values[name.removeprefix("epochfs_")] += round(float(value))
    return values


def sum_metrics(nodes: Sequence[Node], role: str) -> Counter[str]:
    with ThreadPoolExecutor(max_workers=32) as executor:
        return sum(executor.map(read_metrics, [n for n in nodes if n.role == role]), Counter())


@contextmanager
def count_events(host: Host, key: str, *roles: str) -> Iterator[None]:
    """Report the increase of each counter during the body. A restart resets a node's counters."""
    before = {role: sum_metrics(host.all_nodes, role) for role in roles}
    start_time = time.time()
    yield
    host.report[key] = {"start_time": start_time, "end_time": time.time()}
    for role in roles:
        increases = sum_metrics(host.all_nodes, role) - before[role]
        host.report[key][role] = {
            name: value for name, value in increases.items() if name.endswith("_total")
        }


def read_process_usage(pid: int) -> JsonObject:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return {
        "cpu_s": (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"),
        "memory_mib": int(fields[21]) * os.sysconf("SC_PAGE_SIZE") / 2**20,
        "descriptors": len(os.listdir(f"/proc/{pid}/fd")),
    }


class MachineUsage:
    """Measures the whole machine's processors."""

    def __init__(self) -> None:
        self._counters = self._read_counters()

    def take_sample(self) -> JsonObject:
        """Return the usage since the previous call, or since the construction."""
        previous, self._counters = self._counters, self._read_counters()
        change = self._counters - previous
        tick_count = max(change["total"], 1)
        return {
            "busy_percent": round(100 - 100 * (change["idle"] + change["steal"]) / tick_count, 1),
            "steal_percent": round(100 * change["steal"] / tick_count, 1),
        }

    @staticmethod
    def _read_counters() -> Counter[str]:
        ticks = [int(field) for field in Path("/proc/stat").read_text().split(maxsplit=9)[1:9]]
        return Counter(total=sum(ticks), idle=ticks[3] + ticks[4], steal=ticks[7])


def list_client_pids() -> list[int]:
    pids = []
    for path in Path("/proc/self/task").glob("*/children"):
        with suppress(OSError):  # The thread or its child has ended.
            for pid in path.read_text().split():
                if Path(f"/proc/{pid}/comm").read_text().startswith(("epochfs", "scale_")):
                    pids.append(int(pid))
    return pids


def measure_disk_mib(nodes: Sequence[Node]) -> int:
    command = ["du", "-smc", *(str(node.data_directory) for node in nodes)]
    return int(subprocess.run(command, capture_output=True, text=True).stdout.split()[-2])


def sample_processes(host: Host, stop_event: threading.Event) -> None:
    """Append each role's totals to `report["samples"]` until `stop_event` is set."""
    samples = host.report["samples"] = []
    previous_cpu_s: dict[int, float] = {}
    previous_time = time.time()
    machine_usage = MachineUsage()
    machine_samples = host.report["machine_samples"] = []
    while True:
        nodes_by_role = defaultdict(list)
        for node in filter(host.is_local, host.cluster.list_nodes()):
            nodes_by_role[node.role].append(node)
        pids = {role: [n.pid for n in nodes if n.pid] for role, nodes in nodes_by_role.items()}
        now = time.time()
        for role, role_pids in (pids | {"client": list_client_pids()}).items():
            rows = []
            for pid in role_pids:
                with suppress(OSError):  # The process has ended.
                    usage = read_process_usage(pid)
                    cpu_s = usage.pop("cpu_s")
                    cores = (cpu_s - previous_cpu_s.get(pid, cpu_s)) / (now - previous_time)
                    previous_cpu_s[pid] = cpu_s
                    rows.append({**usage, "cores": cores})
            if rows:
                sample = {name: round(sum(row[name] for row in rows), 3) for name in rows[0]}
                sample["max_cores"] = round(max(row["cores"] for row in rows), 3)
                if role in nodes_by_role:
                    sample["disk_mib"] = measure_disk_mib(nodes_by_role[role])
                samples.append({"time": now, "role": role, **sample})
        previous_time = now
        if stop_event.wait(SAMPLE_INTERVAL_S):
            return
        machine_samples.append({"time": time.time(), **machine_usage.take_sample()})
