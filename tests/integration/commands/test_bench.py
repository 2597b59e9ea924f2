"""`epochfs bench` on a local directory, on mounts and on library clients."""

import json
import os
import signal
import subprocess
from pathlib import Path
from typing import Any

import pytest

from harness import EPOCHFS, Cluster, Mount, run_epochfs, wait_until

PHASED_CASES = [
    "private-directories", "shared-directory", "mkstemp", "small-reads", "appends", "streams"
]
FILES_PER_TASK = 8


def assert_success(report: Any) -> None:
    assert (report["error_count"], report["verify_failure_count"]) == (0, 0)
    assert report["files_per_s"] > 0
    assert 0 < report["p50_ms"] <= report["p99_ms"] <= report["max_ms"]
    assert report["max_ms"] == max(report["write"]["max_ms"], report["read"]["max_ms"])
    assert report["write"]["file_count"] == report["read"]["file_count"]


def assert_consumers_matched(report: Any) -> None:
    task_counts = [consumer["verified_task_count"] for consumer in report["consumers"]]
    assert task_counts == [report["file_count"] // FILES_PER_TASK] * 3


def test_main_job_on_another_file_system_keeps_existing_directories(tmp_path: Path) -> None:
    (tmp_path / "pinned" / "0").mkdir(parents=True)
    options = ["--directory", "pinned", "--rate", "160", "--seconds", "0.5", "--fsync", "--json"]
    report = json.loads(run_epochfs("bench", "--mounts", f"{tmp_path},{tmp_path}", *options).stdout)
    assert_success(report)
    assert (report["file_count"], report["consumers"]) == (80, [])
    assert sorted(tmp_path.rglob("*")) == [tmp_path / "pinned", tmp_path / "pinned" / "0"]


def test_timed_calls_match_the_definition_of_the_main_job(tmp_path: Path) -> None:
    options = ["--rate", "160", "--seconds", "0.5", "--no-shared-directory", "--time-calls"]
    report = json.loads(run_epochfs("bench", "--mounts", tmp_path, *options, "--json").stdout)
    expected_counts = {"mkdir": 10, "create": 80, "rename": 80, "stat": 600, "stat_missing": 200}
    expected_counts |= {"list": 10, "open": 90, "close_read": 90, "unlink": 80, "rmdir": 10}
    calls = report["calls"]
    assert {name: calls[name]["call_count"] for name in expected_counts} == expected_counts
    durations = [call["seconds"] for call in report["slowest_calls"]]
    assert len(durations) == 100 and durations == sorted(durations, reverse=True)
    assert 1000 * durations[0] == pytest.approx(max(row["max_ms"] for row in calls.values()))
    times = [report["milestones"][name] for name in ("started", "produced", "verified", "deleted")]
    assert times == sorted(times)


def test_drain_timeout_ends_an_overloaded_run_with_a_report(tmp_path: Path) -> None:
    options = ["--rate", "1000000", "--seconds", "0.01", "--drain-timeout", "0.001", "--json"]
    result = run_epochfs("bench", "--mounts", tmp_path, *options, check=False)
    report = json.loads(result.stdout)
    assert result.returncode == 1 and "is not sustainable" in result.stderr
    assert (report["error_count"], report["verify_failure_count"]) == (0, 0)
    assert report["abandoned_task_count"] > 0
    assert report["abandoned_task_count"] + report["file_count"] // 8 == 1250


def test_server_cpu_is_reported_per_file(shared_cluster: Cluster) -> None:
    pids = ",".join(str(node.pid) for node in shared_cluster.list_nodes())
    options = ["--rate", "80", "--seconds", "0.1", "--server-pids", pids]
    assert shared_cluster.run_json("bench", *options)["server_cpu_ms_per_file"] > 0


def test_invalid_server_pid_is_rejected(tmp_path: Path) -> None:
    pids = f"{os.getpid()},abc"
    result = run_epochfs("bench", "--mounts", tmp_path, "--server-pids", pids, check=False)
    assert 'invalid pid "abc"' in result.stderr


def test_mounts_of_different_directories_fail_verification(tmp_path: Path) -> None:
    for name in ("a", "b"):
        (tmp_path / name).mkdir()
    options = ["--rate", "8", "--seconds", "0.1", "--json"]
    result = run_epochfs("bench", "--mounts", f"{tmp_path}/a,{tmp_path}/b", *options, check=False)
    assert result.returncode == 1
    assert json.loads(result.stdout)["verify_failure_count"] == 1


def test_interrupted_run_removes_its_files(tmp_path: Path) -> None:
    options = [f"--mounts={tmp_path},{tmp_path}", "--rate=80", "--seconds=600"]
    with subprocess.Popen([EPOCHFS, "bench", *options]) as process:
        try:
            wait_until(lambda: list(tmp_path.glob("*/shared/*.out")), "a task has produced a file")
        finally:
            process.send_signal(signal.SIGINT)
    assert process.returncode == 1
    assert not list(tmp_path.iterdir())


def test_main_job_on_eight_mounts(cluster: Cluster) -> None:
    mount_points = [cluster.mount().path for _ in range(8)]
    mounts_option = ",".join(map(str, mount_points))
    # The run is long enough for deletions to overlap new tasks.
    report = cluster.run_json("bench", "--mounts", mounts_option, "--rate", 80, "--seconds", 12)
    assert_success(report)
    assert report["file_count"] == 80 * 12
    assert_consumers_matched(report)
    assert not list(mount_points[1].iterdir())
    assert "bench" not in cluster.run("feed", "list").stdout


def test_main_job_on_200_library_clients_with_map_churn(shared_cluster: Cluster) -> None:
    options = ["--clients", "200", "--seconds", "3", "--concurrency", "16"]
    report = shared_cluster.run_json("bench", *options, "--epochs-per-minute", 200)
    assert_success(report)
    assert_consumers_matched(report)
    assert report["epochs_per_minute"] > 0


def test_first_part_reports_the_sum_of_all_parts(shared_cluster: Cluster) -> None:
    command = ["bench", "--parts=3", "--directory=run", "--rate=240", "--seconds=1", "--json"]
    parts = [shared_cluster.spawn(*command, "--part", index) for index in range(3)]
    reports = [json.loads(part.communicate()[0]) for part in parts]
    assert [report["file_count"] for report in reports] == [240, 80, 80]
    assert_success(reports[0])
    assert_consumers_matched(reports[0])


def test_intervals_divide_the_measured_duration(shared_cluster: Cluster) -> None:
    options = ["--rate=80", "--warmup=0.1", "--seconds=2", "--interval=0.5"]
    report = shared_cluster.run_json("bench", *options)
    assert [interval["seconds"] for interval in report["intervals"]] == [0.5] * 4
    assert sum(interval["file_count"] for interval in report["intervals"]) == report["file_count"]


def test_alternating_epochs_skip_the_first_interval(shared_cluster: Cluster) -> None:
    options = ["--rate=80", "--seconds=1", "--interval=600", "--epochs-per-minute=600"]
    report = shared_cluster.run_json("bench", *options, "--alternate-epochs")
    assert_success(report)
    assert report["epochs_per_minute"] == 0


def test_creates(shared_cluster: Cluster) -> None:
    options = ["--case=creates", "--clients=2", "--concurrency=4", "--seconds=0.5"]
    assert_success(shared_cluster.run_json("bench", *options))


@pytest.mark.parametrize("case", PHASED_CASES)
def test_phased_case(
    shared_cluster: Cluster, shared_mounts: tuple[Mount, Mount], case: str
) -> None:
    options = ["--case", case, "--concurrency=4", "--max-bytes=4MiB", "--seconds=600"]
    for clients in ("--clients=2", f"--mounts={shared_mounts[0].path},{shared_mounts[1].path}"):
        assert_success(shared_cluster.run_json("bench", clients, *options))
