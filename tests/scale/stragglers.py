"""Measure the main job with slow, stalling and lost storage nodes, on a new local cluster."""

import argparse
import json
import os
import random
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path

from harness import Cluster
from harness.cluster import Node
from harness.disk_faults import DiskFault, DiskFaultInjector
from scale.sampling import read_metrics, sum_metrics

CASES = ("none", "slow-disks", "stalls", "kill", "pause")
NORMAL_DISK = DiskFault(write_delay_ms=1, max_jitter_ms=1)
SLOW_DISK = DiskFault(write_delay_ms=2, max_jitter_ms=28)
SLOW_NODE_STRIDE = 6
STALL_RANGE_S = (0.1, 0.4)


def stall_random_nodes(nodes: Sequence[Node], main_job: subprocess.Popen[str]) -> None:
    """Keep exactly one of `nodes` paused until `main_job` exits."""
    generator = random.Random(1)
    pids = [node.pid for node in nodes if node.pid is not None]
    while main_job.poll() is None:
        pid = generator.choice(pids)
        os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(generator.uniform(*STALL_RANGE_S))
        finally:
            os.kill(pid, signal.SIGCONT)


def measure_case(
    cluster: Cluster, disk_faults: DiskFaultInjector, case: str, options: argparse.Namespace
) -> str:
    cluster.start_all(f"--storage-nodes={options.node_count}", environment=disk_faults.environment)
    nodes = cluster.list_nodes("storage")
    for index, node in enumerate(nodes):
        is_slow = case == "slow-disks" and index % SLOW_NODE_STRIDE == 0
        disk_faults.set_fault(node.name, SLOW_DISK if is_slow else NORMAL_DISK)
    mounts = [cluster.mount("--cache-size=128MiB") for _ in range(options.mount_count)]
    lost_nodes = [nodes.pop() for _ in range(options.lost_node_count) if case in ("kill", "pause")]
    pids = [node.pid for node in cluster.list_nodes() if node not in lost_nodes]
    pids += [mount.process.pid for mount in mounts]
    main_job = cluster.spawn(
        "bench",
        "--json",
        f"--mounts={','.join(str(mount.path) for mount in mounts)}",
        f"--server-pids={','.join(map(str, pids))}",
        *(f"--{name}={getattr(options, name)}" for name in ("rate", "warmup", "seconds")),
    )
    if case == "stalls":
        stall_random_nodes(nodes, main_job)
    elif lost_nodes:
        time.sleep(options.warmup + options.seconds / 2)
        signal_nodes = cluster.kill_nodes if case == "kill" else cluster.pause_nodes
        signal_nodes(*(node.name for node in lost_nodes))
    report = json.loads(main_job.communicate()[0])
    assert main_job.returncode == 0, f"the main job failed: {report}"

    node_bytes = [read_metrics(node)["storage_appended_bytes_total"] for node in nodes]
    figures = {key: report[key] for key in ("files_per_s", "p50_ms", "p99_ms", "max_ms")}
    figures["cpu_ms"] = report["write"]["server_cpu_ms_per_file"]
    figures["appended_mib"] = sum(node_bytes) / 2**20
    figures["append_count"] = sum_metrics(nodes, "storage")["storage_append_seconds_count"]
    figures["max_node_share"] = max(node_bytes) / statistics.mean(node_bytes)
    figures["min_node_share"] = min(node_bytes) / statistics.mean(node_bytes)
    return " ".join([case, *(f"{key}={round(value, 2)}" for key, value in figures.items())])


def main() -> None:
    parser = argparse.ArgumentParser(prog="scale.stragglers", description=__doc__)
    add_option = parser.add_argument
    add_option("directory", type=Path, help="on tmpfs, so that only the injected delays count")
    add_option("--cases", nargs="+", choices=CASES, default=CASES)
    add_option("--node-count", type=int, default=24, help="every sixth is slow in slow-disks")
    add_option("--lost-node-count", type=int, default=1, help="in the cases kill and pause")
    add_option("--mount-count", type=int, default=32)
    add_option("--rate", type=int, default=556, help="of the main job, in files/s")
    add_option("--warmup", type=int, default=12, help="in seconds")
    add_option("--seconds", type=int, default=60)
    options = parser.parse_args()
    for case in options.cases:
        with (
            tempfile.TemporaryDirectory(dir=options.directory.resolve()) as directory,
            closing(Cluster(Path(directory) / "cluster")) as cluster,
        ):
            disk_faults = DiskFaultInjector(Path(directory))
            print(measure_case(cluster, disk_faults, case, options), flush=True)


if __name__ == "__main__":
    main()
