"""Run cases of `epochfs bench` as docs/performance.md does, and print one line for each."""

import argparse
import json
import os
import shlex
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path

from checker.history import JsonObject
from harness import EPOCHFS, Cluster
from harness.program import Argument
from scale.disk_usage import DiskUsage, measure_file_rate_limit
from scale.sampling import MachineUsage

WARMUP_S = 12
MAIN_JOB_OPTIONS = ("--warmup", str(WARMUP_S), "--interval", "10")
OTHER_CASE_OPTIONS = ("--seconds", "10", "--max-bytes", "10GiB")
PHASES = ("write", "read")
RATE_KEYS = {"appends": "operations_per_s", "streams": "mib_per_s"}


def format_report(name: str, report: JsonObject) -> str:
    rate_key = RATE_KEYS.get(name, "files_per_s")
    fields = [f"{phase}={report[phase][rate_key]:.0f}" for phase in PHASES]
    fields += [f"{key}={report[key]:.1f}" for key in ("p50_ms", "p99_ms")]
    fields += [f"{phase}_max_ms={report[phase]['max_ms']:.0f}" for phase in PHASES]
    if intervals := report.get("intervals"):
        fields[1] = f"worst_rate={min(row['files_per_s'] for row in intervals):.0f}"
        fields.append(f"worst_p99_ms={max(row['p99_ms'] for row in intervals):.1f}")
    if name not in RATE_KEYS:
        fields.append(f"cpu_ms={report['write'].get('server_cpu_ms_per_file', 0):.2f}")
    return " ".join(fields)


def run_case(options: argparse.Namespace, case: str, target: Sequence[Argument]) -> bool:
    """Print the figures of `case`, and return whether it had no failure."""
    name, _, rate = case.partition("@")
    command = [options.program, "bench", "--json", "--case", name, *target]
    if name == "main":
        command += [*MAIN_JOB_OPTIONS, "--seconds", options.seconds]
    else:
        command += OTHER_CASE_OPTIONS
    if rate:
        command += ["--rate", rate]
    command += shlex.split(options.bench_options)
    disk_usage = None
    if options.disk_limit and name == "main":
        # The benchmark first creates its directories and reference files.
        disk_usage = DiskUsage(Path(options.directory), WARMUP_S + 1, options.seconds - 1)
        disk_usage.start()
    machine_usage = MachineUsage()
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    if result.returncode != 0:
        print(f"{case} failed: {result.stderr[-300:]}", flush=True)
        return False
    usage = "busy={busy_percent}% steal={steal_percent}%".format(**machine_usage.take_sample())
    report = json.loads(result.stdout)
    if disk_usage:
        files_per_s = report["write"]["files_per_s"]
        limit = measure_file_rate_limit(Path(options.directory))
        usage += f" {disk_usage.format_per_file(files_per_s)}"
        usage += f" disk_limit={limit:.0f} disk_share={files_per_s / limit:.0%}"
    print(case, format_report(name, report), usage, flush=True)
    return True


def run_on_new_cluster(options: argparse.Namespace, cases: Sequence[str]) -> list[bool]:
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as directory,
        closing(Cluster(Path(directory) / "cluster")) as cluster,
    ):
        cluster.start_all(*shlex.split(options.cluster_options))
        # As with `mount --detach`, each mount gets its own session, and so its own autogroup.
        # Otherwise it would share one scheduler weight with all threads of the load generator.
        mounts = [cluster.mount(command_prefix=["setsid"]) for _ in range(options.mount_count)]
        if options.setup_command:
            environment = os.environ | {"EPOCHFS_CONFIG": str(cluster.config_path)}
            root = mounts[0].path if mounts else None
            subprocess.run(options.setup_command, shell=True, check=True, cwd=root, env=environment)
        pids = [node.pid for node in cluster.list_nodes()] + [m.process.pid for m in mounts]
        target = [f"--config={cluster.config_path}", f"--server-pids={','.join(map(str, pids))}"]
        if mounts:
            target.append(f"--mounts={','.join(str(mount.path) for mount in mounts)}")
        results = [run_case(options, case, target) for case in cases]
        if all(results):
            for mount in mounts:
                mount.unmount()  # An instrumented program writes its profile only when it exits.
        return results


def main() -> int:
    parser = argparse.ArgumentParser(prog="scale.one_machine", description=__doc__)
    add_option = parser.add_argument
    add_option("directory", help="the parent of the clusters, or `none` to start no cluster")
    add_option(
        "cases",
        nargs="+",
        help="each gets a new cluster, which comma-separated ones share; main@N offers N files/s",
    )
    add_option("--seconds", type=int, default=60, help="of the main job")
    add_option("--mount-count", type=int, default=8, help="0 selects library clients")
    add_option("--cluster-options", default="--storage-quota 8GiB", help="of `cluster up`")
    add_option("--bench-options", default="", help="such as another file system's --mounts")
    add_option("--setup-command", help="a shell command to run first, in the first mount")
    add_option(
        "--disk-limit",
        action="store_true",
        help="report the main job's disk requests per file, and its share of fio's bandwidth",
    )
    add_option("--program", default=EPOCHFS, help="the load generator, or libcephfs_benchmark")
    options = parser.parse_args()
    results = []
    for cases in (argument.split(",") for argument in options.cases):
        if options.directory == "none":
            results += [run_case(options, case, []) for case in cases]
        else:
            results += run_on_new_cluster(options, cases)
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
