"""The scale scenarios at a small size, on one host."""

import json
import subprocess
from pathlib import Path
from typing import Any

from harness import Cluster
from harness.program import REPOSITORY_DIRECTORY, Argument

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


def test_writes_in_flight_at_the_full_mark_match_the_data(cluster: Cluster, tmp_path: Path) -> None:
    options = ("--clients", 10, "--count", 4, "--warmup", 0, "--seconds", 20, "--no-checker")
    summary = run_scenario(cluster, tmp_path / "full", "full-mark", *options)
    assert summary["full_mark"]["in_flight_count"] > 0
