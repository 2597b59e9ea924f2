"""Records the cumulative counters of this machine, its processes and its nodes."""

import os
import socket
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from checker.history import JsonObject
from harness import Node, fetch_url
from scale.host import Host

Counters = dict[str, float]

MACHINE_INTERVAL_S = 1
MACHINE_SAMPLES_PER_PROCESS_SAMPLE = 5
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
KERNEL_THREAD_FLAG = 0x200000


def find_interface(host: Host) -> str:
    """Return the network interface that leads to the nodes of other hosts."""
    nodes = [node for node in host.all_nodes if not host.is_local(node)] or host.all_nodes
    address = socket.gethostbyname(nodes[0].address.rpartition(":")[0])
    words = subprocess.check_output(["ip", "route", "get", address], text=True).split()
    return words[words.index("dev") + 1]


def read_machine_counters(interface: str) -> Counters:
    ticks = Path("/proc/stat").read_text().split(maxsplit=9)[1:9]
    counters = {f"cpu.{name}": int(value) / TICKS_PER_S for name, value in zip(CPU_STATES, ticks)}
    for resource in ("cpu", "io", "memory"):
        total_us = Path(f"/proc/pressure/{resource}").read_text().split()[4].partition("=")[2]
        counters[f"pressure.{resource}"] = round(int(total_us) / 1e6, 3)
    for name in ("rx_packets", "tx_packets", "rx_bytes", "tx_bytes"):
        path = Path(f"/sys/class/net/{interface}/statistics/{name}")
        counters[f"network.{name}"] = int(path.read_text())
    disks = [path.with_name("stat") for path in Path("/sys/block").glob("*/device")]
    rows = [path.read_text().split() for path in disks]
    counters["disk.write_count"] = sum(int(row[4]) for row in rows)
    counters["disk.written_bytes"] = sum(int(row[6]) * 512 for row in rows)
    counters["disk.busy"] = sum(int(row[9]) for row in rows) / 1000
    return counters


def classify_processes(nodes: list[Node]) -> dict[int, str]:
    """Return a node's role, "mount", "load", "kernel" or "other" for each process id."""
    groups = {node.pid: node.role for node in nodes if node.pid}
    for path in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):  # The process has ended.
            fields = (path / "stat").read_text().rpartition(")")[2].split()
            if int(fields[6]) & KERNEL_THREAD_FLAG:
                group = "kernel"
            elif is_descendant(int(fields[1])):
                arguments = (path / "cmdline").read_bytes().split(b"\0")
                group = "mount" if arguments[1:2] == [b"mount"] else "load"
            else:
                group = "other"
            groups.setdefault(int(path.name), group)
    return groups | {os.getpid(): "load"}


def is_descendant(pid: int) -> bool:
    """Return whether `pid` is this process or one of its descendants."""
    while pid > 1 and pid != os.getpid():
        pid = int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])
    return pid == os.getpid()


def read_process_counters(pid: int) -> Iterator[tuple[str, Counters]]:
    """Yield the path and counters of the process, and then of each of its threads."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    yield str(pid), {"user": int(fields[11]) / TICKS_PER_S, "system": int(fields[12]) / TICKS_PER_S}
    for thread_id in os.listdir(f"/proc/{pid}/task"):
        with suppress(OSError):  # The thread has ended.
            _, delay_ns, count = Path(f"/proc/{pid}/task/{thread_id}/schedstat").read_text().split()
            yield f"{pid}/{thread_id}", {"runnable": int(delay_ns) / 1e9, "switches": int(count)}


def read_node_counters(node: Node) -> Counters:
    counters = {}
    for line in fetch_url(f"http://{node.metrics_address}/metrics", timeout_s=2).splitlines():
        series, _, value = line.rpartition(" ")
        is_counter = series.partition("{")[0].endswith(("_total", "_sum", "_count", "_bucket"))
        if series.startswith("epochfs_") and is_counter and float(value) > 0:
            counters[series.removeprefix("epochfs_")] = float(value)
    return counters


class Accumulator:
    """Sums the counters of sources that come and go, so that each sum never decreases."""

    def __init__(self) -> None:
        self.sums: Counters = defaultdict(float)
        self._previous_values: dict[str, Counters] = {}

    def add_source(self, group: str, source: str, counters: Counters) -> None:
        previous_values = self._previous_values.get(source, {})
        for name, value in counters.items():
            previous_value = previous_values.get(name, 0)
            self.sums[f"{group}.{name}"] += value - previous_value * (value >= previous_value)
        self._previous_values[source] = counters


def append_sample(series: JsonObject, counters: Counters) -> None:
    """`series` has a list for "time" and one for each counter, which is 0 until it appears."""
    sample_count = len(series.setdefault("time", []))
    for name, value in (counters | {"time": time.time()}).items():
        series.setdefault(name, [0] * sample_count).append(round(value, 3))


def record_timeline(host: Host, stop_event: threading.Event) -> None:
    """Append to `report["machine_timeline"]` and `report["process_timeline"]`."""
    machine_series = host.report["machine_timeline"] = {}
    process_series = host.report["process_timeline"] = {}
    interface = find_interface(host)
    nodes = list(filter(host.is_local, host.all_nodes))
    accumulator = Accumulator()
    while True:
        is_last = stop_event.is_set()
        append_sample(machine_series, read_machine_counters(interface))
        if is_last or len(machine_series["time"]) % MACHINE_SAMPLES_PER_PROCESS_SAMPLE == 1:
            for pid, group in classify_processes(nodes).items():
                with suppress(OSError):
                    for source, counters in read_process_counters(pid):
                        accumulator.add_source(f"process.{group}", source, counters)
            for node in nodes:
                if node.role != "etcd":
                    with suppress(OSError):  # The node is down.
                        group = node.name if node.role == "metadata" else node.role
                        accumulator.add_source(f"node.{group}", node.name, read_node_counters(node))
            append_sample(process_series, accumulator.sums)
        if is_last:
            return
        stop_event.wait(MACHINE_INTERVAL_S)
