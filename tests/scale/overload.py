"""Offer half the main job's capacity, twice the capacity for 20 s, and half again."""

import argparse
import json
import subprocess
import tempfile
import time
from contextlib import closing
from pathlib import Path

from checker.history import JsonObject
from harness import EPOCHFS, Cluster
from harness.program import Argument
from scale.sampling import MachineUsage

MOUNT_COUNT = 3
INTERVAL_S = 5
BURST_START_S = 10
BURST_DURATION_S = 20


def start_bench(command: list[Argument], *options: object) -> subprocess.Popen[bytes]:
    arguments = list(map(str, [*command, *options]))
    return subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)


def read_report(bench: subprocess.Popen[bytes]) -> JsonObject:
    report: JsonObject = json.loads(bench.communicate()[0])
    return report


def get_mean_rate(report: JsonObject, end_time_s: int) -> float:
    """Return the files/s of the two intervals before `end_time_s`."""
    end_index = end_time_s // INTERVAL_S
    return float(sum(row["files_per_s"] for row in report["intervals"][:end_index][-2:])) / 2


def measure_overload(cluster: Cluster, options: argparse.Namespace) -> str:
    mounts = [
        cluster.mount("--cache-size=64MiB", command_prefix=["setsid"]) for _ in range(MOUNT_COUNT)
    ]
    instance_ids = [cluster.list_instance_ids(mount.path) for mount in mounts]
    command = [options.program, "bench", "--json", f"--config={cluster.config_path}"]
    command += ["--consumers=0", f"--mounts={','.join(str(mount.path) for mount in mounts)}"]
    saturated = read_report(start_bench(command, "--warmup=11", "--seconds=8", "--concurrency=48"))
    capacity = saturated["files_per_s"]

    command += [f"--interval={INTERVAL_S}", f"--drain-timeout={options.drain_timeout}"]
    base_bench = start_bench(command, "--rate", int(capacity / 2), "--seconds", options.seconds)
    time.sleep(BURST_START_S)
    burst_bench = start_bench(command, "--rate", int(1.5 * capacity), "--seconds", BURST_DURATION_S)
    base, burst = read_report(base_bench), read_report(burst_bench)

    goodput = get_mean_rate(base, BURST_START_S + BURST_DURATION_S)
    goodput += get_mean_rate(burst, BURST_DURATION_S)
    has_eviction = instance_ids != [cluster.list_instance_ids(mount.path) for mount in mounts]
    fields = [f"capacity={capacity:.0f} goodput={goodput / capacity:.0%} {has_eviction=}"]
    for key in ("error_count", "verify_failure_count", "abandoned_task_count"):
        fields.append(f"{key}={base.get(key, 0) + burst.get(key, 0)}")
    for name, report, key in (
        ("base", base, "files_per_s"),
        ("base", base, "p99_ms"),
        ("burst", burst, "files_per_s"),
    ):
        fields.append(f"{name}_{key}=" + ",".join(f"{row[key]:.0f}" for row in report["intervals"]))
    return " ".join(fields)


def main() -> None:
    parser = argparse.ArgumentParser(prog="scale.overload", description=__doc__)
    add_option = parser.add_argument
    add_option("directory", help="the parent of the cluster")
    add_option("--seconds", type=int, default=110, help="of the base load, at least 30")
    add_option("--drain-timeout", type=int, default=90, help="of `epochfs bench`")
    add_option("--program", default=EPOCHFS, help="the load generator")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as directory,
        closing(Cluster(Path(directory) / "cluster")) as cluster,
    ):
        cluster.start_all("--storage-quota", "8GiB")
        machine_usage = MachineUsage()
        result = measure_overload(cluster, options)
        print(result, f"steal={machine_usage.take_sample()['steal_percent']}%")


if __name__ == "__main__":
    main()
