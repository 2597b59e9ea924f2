#!/usr/bin/python3
"""Run cases of `epochfs bench` as docs/performance.md does, and print one line for each."""

import argparse
import json
import subprocess
import sys

MAIN_JOB_OPTIONS = "--warmup 11 --seconds 8"
OTHER_CASE_OPTIONS = "--seconds 3 --max-bytes 2GiB"


def run_case(program: str, case: str, bench_options: list[str]) -> bool:
    """Print the figures of `case`, and return whether it had no failure."""
    name, _, rate = case.partition("@")
    command = [program, "bench", "--json", "--case", name, *bench_options]
    command += (MAIN_JOB_OPTIONS if name == "main" else OTHER_CASE_OPTIONS).split()
    if rate:
        command += ["--rate", rate]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        print(f"{case} failed: {result.stderr[-200:]}", flush=True)
        return False
    report = json.loads(result.stdout)
    has_many_files = name not in ("appends", "streams")
    rate_key = "mib_per_s" if name == "streams" else "files_per_s"
    write_rate = report["write"]["operations_per_s" if name == "appends" else rate_key]
    print(
        f"{case} write={write_rate:.0f} read={report['read'][rate_key]:.0f}",
        *(f"{key}={report[key]:.1f}" for key in ("p50_ms", "p99_ms", "p999_ms")),
        f"cpu_ms={report['write'].get('server_cpu_ms_per_file', 0):.2f}" if has_many_files else "",
        flush=True,
    )
    return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="epochfs", help="or libcephfs_benchmark")
    parser.add_argument("cases", help="comma-separated; main@N is the main job at N files/s")
    parser.add_argument("bench_options", nargs=argparse.REMAINDER, help="such as --mounts A,B")
    arguments = parser.parse_args()
    results = [
        run_case(arguments.program, case, arguments.bench_options)
        for case in arguments.cases.split(",")
    ]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
