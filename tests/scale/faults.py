"""Fault schedules. Every host computes the same schedule and applies it to its own nodes."""

import random
import time
from collections.abc import Iterator

from harness import Node, wait_until
from scale.host import Fault, Host

STORAGE_RESTART_INTERVAL_S = 12
FULL_FLAG_INTERVAL_S = 20  # Each interval has two changes of the flag.
RANDOM_FAULT_INTERVAL_S = 15
MAX_RANDOM_FAULT_DURATION_S = 10


def schedule_events(host: Host, interval_s: float) -> Iterator[None]:
    """Yield every `interval_s` during the measured window."""
    for index in range(int(host.options.seconds / interval_s)):
        host.sleep_until(host.options.warmup + (index + 0.5) * interval_s)
        yield


def restart_storage_nodes(host: Host) -> None:
    generator = random.Random(host.options.seed)
    nodes = [node for node in host.all_nodes if node.role == "storage"]
    for _ in schedule_events(host, STORAGE_RESTART_INTERVAL_S):
        apply_fault(host, generator.choice(nodes), "kill", 0)


def toggle_full_flag(host: Host) -> None:
    for _ in schedule_events(host, FULL_FLAG_INTERVAL_S):
        try:
            host.cluster.run("pool", "set-quota", "data", "1")
            wait_until(host.cluster.is_data_pool_full, "the data pool is full")
        finally:
            host.cluster.run("pool", "set-quota", "data", "none")
        host.report.setdefault("faults", []).append("set and clear the full flag")


def apply_fault(host: Host, node: Node, kind: str, duration_s: float) -> None:
    """Call it on every host. It returns at once unless `node` is local."""
    host.faults.append(Fault(node.name, time.time(), time.time() + duration_s))
    if not host.is_local(node):
        return
    host.report.setdefault("faults", []).append(f"{kind} {node.name}")
    if kind == "pause":
        host.cluster.pause_nodes(node.name)
        time.sleep(duration_s)
        host.cluster.resume_nodes(node.name)
        return
    host.cluster.kill_nodes(node.name)
    if kind == "erase":
        host.cluster.erase_nodes(node.name)
    time.sleep(duration_s)
    host.cluster.start_nodes(node.name)


def inject_random_faults(host: Host) -> None:
    generator = random.Random(host.options.seed)
    for _ in schedule_events(host, RANDOM_FAULT_INTERVAL_S):
        role = generator.choice(("storage", "storage", "metadata", "metadata", "map", "etcd"))
        node = generator.choice([node for node in host.all_nodes if node.role == role])
        kind = generator.choice(("kill", "kill", "pause", "pause", "erase"))
        duration_s = generator.uniform(0, MAX_RANDOM_FAULT_DURATION_S)
        apply_fault(host, node, kind, duration_s)
