"""The scale scenarios at a small size, on one host."""

import json
import os
import re
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import Any

from harness import Cluster, wait_until
from harness.program import REPOSITORY_DIRECTORY, Argument
from scale.__main__ import parse_arguments
from scale.failure_monitor import monitor_failures
from scale.host import Host

SCRIPT = REPOSITORY_DIRECTORY / "scripts" / "scale.sh"


def run_scenario(cluster: Cluster, output_directory: Path, name: str, *options: Argument) -> Any:
    """Return the summary. The script fails after a wrong answer or a violated promise."""
    arguments = [name, cluster.directory, output_directory, "--threads", 1, *options]
    subprocess.run([SCRIPT, *map(str, arguments)], check=True)
    reports = output_directory.glob("*/report.json")
    return json.loads(subprocess.check_output([SCRIPT, "summary", *reports]))


def test_eviction_storm_evicts_only_the_chosen_writers(cluster: Cluster, tmp_path: Path) -> None:
    options = ("--clients", 40, "--count", 10, "--seconds", 15)
    summary = run_scenario(cluster, tmp_path / "storm", "eviction-storm", *options)
    assert summary["writers"]["eviction_count"] == 10
    assert summary["histories"][0]["operation_count"] > 0
    assert summary["failure_monitor"]["automatic_eviction_count"] == 0


def test_recovery_accepts_the_takeovers_after_its_faults(cluster: Cluster, tmp_path: Path) -> None:
    options = ["--clients", "10", "--warmup", "3", "--seconds", "2", "--erase", "--nodes"]
    options += cluster.list_node_names("metadata")
    summary = run_scenario(cluster, tmp_path / "recovery", "recovery", *options)
    assert summary["failure_monitor"]["takeover_count"] >= len(cluster.get_status()["shards"])
    assert summary["histories"][0]["operation_count"] > 0


def test_calls_succeed_during_a_map_outage(cluster: Cluster, tmp_path: Path) -> None:
    options = ("--clients", 2, "--count", 100, "--warmup", 3, "--seconds", 4)
    summary = run_scenario(cluster, tmp_path / "outage", "map-outage", *options)
    assert len(summary["faults"]) == len(cluster.list_nodes("map"))
    assert summary["populate"]["file_count"] == 100


def test_monitor_reports_failures_outside_the_scenario(cluster: Cluster, tmp_path: Path) -> None:
    host = Host(parse_arguments(["populate", str(cluster.directory), str(tmp_path)]))
    mount = cluster.mount()
    with monitor_failures(host):
        descriptor = os.open(mount / "file", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"data")
        mount.kill()
        cluster.kill_nodes("storage-0", "metadata-0")
        wait_until(lambda: len(cluster.get_status()["recent_evictions"]), "the mount is evicted")
    with suppress(OSError):
        os.close(descriptor)
    failures = "\n".join(host.failures)
    assert "evicted 1 clients" in failures
    for pattern in ("down.*storage-0", "down.*metadata-0", "takeover.*metadata-0"):
        assert re.search(pattern, failures), failures


def test_writes_in_flight_at_the_full_mark_match_the_data(cluster: Cluster, tmp_path: Path) -> None:
    options = ("--clients", 10, "--count", 4, "--warmup", 0, "--seconds", 20, "--no-checker")
    summary = run_scenario(cluster, tmp_path / "full", "full-mark", *options)
    assert summary["full_mark"]["in_flight_count"] > 0


def test_checker_accepts_refused_writes_at_the_full_mark(cluster: Cluster, tmp_path: Path) -> None:
    options = ("--clients", 2, "--count", 4, "--warmup", 0, "--seconds", 10)
    summary = run_scenario(cluster, tmp_path / "full", "full-mark", *options)
    assert summary["histories"][0]["operation_count"] > 0


def test_checker_and_stopped_consumers_read_the_backlog(cluster: Cluster, tmp_path: Path) -> None:
    file_count = 20_000
    options = ("--clients", 4, "--count", file_count, "--warmup", 0, "--seconds", 0)
    summary = run_scenario(cluster, tmp_path / "backlog", "feed-backlog", *options)
    assert summary["histories"][0]["feed_record_count"] > 3 * file_count
    summary = run_scenario(cluster, tmp_path / "catch-up", "feed-catch-up", *options)
    assert summary["resume_first"]["populate_records"]["UNLINK"] == file_count
    assert summary["histories"][0]["operation_count"] > 0


def test_shared_files_times_every_phase(cluster: Cluster, tmp_path: Path) -> None:
    options = ("--mounts", 2, "--warmup", 0, "--seconds", 2, "--no-checker")
    run_scenario(cluster, tmp_path / "shared", "shared-files", *options)
    report = json.loads((tmp_path / "shared" / "localhost" / "report.json").read_text())
    for phase in ("reads", "program_starts", "slowest_log_polls"):
        assert report[phase]["call_count"] == 2
    assert report["directory_chown"]["call_count"] == 5


def test_network_floor_reports_quantiles(cluster: Cluster, tmp_path: Path) -> None:
    options = ("--seconds", 1, "--no-checker")
    floor = run_scenario(cluster, tmp_path / "floor", "network-floor", *options)["network_floor"]
    assert 0 < floor["p50_ms"] <= floor["p99_ms"]


def test_time_table_covers_calls_machines_and_servers(cluster: Cluster, tmp_path: Path) -> None:
    options = ["--clients", "0", "--mounts", "2", "--warmup", "0", "--seconds", "3", "--no-checker"]
    options += ["--time-table", "--no-profile", "--bench-options=--rate 40"]
    run_scenario(cluster, tmp_path / "job", "main-job", *options)
    report_path = tmp_path / "job" / "localhost" / "report.json"
    tables = subprocess.check_output([SCRIPT, "time-table", report_path], text=True)
    for row in ("Failed calls, wrong answers, failed checks | 0, 0, 0", "| rename |", "Create "):
        assert row in tables, tables


def test_main_job_runs_through_mounts_beside_a_separate_coordinator(
    cluster: Cluster, tmp_path: Path
) -> None:
    arguments = [SCRIPT, "main-job", cluster.directory, tmp_path / "job", "--no-checker"]
    arguments += "--client-hosts worker --coordinator control --clients 0 --mounts 2".split()
    arguments += ["--warmup=0", "--seconds=2", "--bench-options=--rate 40"]
    command = list(map(str, arguments))
    with subprocess.Popen([*command, "--host=worker"]) as worker:
        subprocess.run([*command, "--host=control"], check=True)
    assert worker.returncode == 0
    for name in ("worker", "control"):  # The coordinator reports the sum.
        report = json.loads((tmp_path / "job" / name / "report.json").read_text())["mounts"]
        assert report["file_count"] == 80
    assert [consumer["verified_task_count"] for consumer in report["consumers"]] == [10] * 3
