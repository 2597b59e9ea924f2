"""Runs the main job and a recorder on a local cluster while a test injects faults."""

import json
import threading
from collections.abc import Collection, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import asdict, dataclass, field
from functools import partial
from pathlib import Path

import pytest

from checker.history import JsonObject
from checker.judge import judge_history
from checker.library_calls import LibraryCaller
from checker.recorder import DEFAULT_STABLE_ENTRY_COUNT, Recorder
from epochfs import Client
from harness import Cluster, Mount
from harness.waiting import DEFAULT_TIMEOUT_S

MOUNT_COUNT = 3
MAIN_JOB_OPTIONS = ("--clients", "8", "--rate", "100", "--seconds", "10", "--json")


@dataclass
class Scenario:
    recorder: Recorder
    mounts: list[Mount]
    evicted_clients: set[int] = field(default_factory=set)  # Indexes into `mounts`.
    revoked_clients: set[int] = field(default_factory=set)


def enable_audit_trace(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    """Make the nodes and clients that start from now on write audit traces."""
    (cluster.log_directory / "audit").mkdir(parents=True)
    monkeypatch.setenv("EPOCHFS_AUDIT_DIRECTORY", str(cluster.log_directory / "audit"))


def list_audit_paths(cluster: Cluster) -> list[Path]:
    return sorted((cluster.log_directory / "audit").iterdir())


def repeat_main_job(cluster: Cluster, stop_event: threading.Event) -> list[JsonObject]:
    """Return the report of each run. A failed call or a wrong answer fails the assertion."""
    reports = []
    while not stop_event.is_set():
        process = cluster.spawn("bench", *MAIN_JOB_OPTIONS)
        output, _ = process.communicate()
        assert process.returncode == 0, f"bench exited with {process.returncode}: {output}"
        reports.append(json.loads(output))
    return reports


def assert_no_violation(
    cluster: Cluster,
    history_directory: Path,
    evicted_clients: Collection[int],
    revoked_clients: Collection[int] = (),
) -> None:
    report = judge_history(
        history_directory,
        list_audit_paths(cluster),
        evicted_clients,
        revoked_clients=revoked_clients,
    )
    print(json.dumps(asdict(report)))
    assert report.violations == []
    assert "ENOSPC" not in report.error_counts
    assert {"append_applied", "grant_used", "grant_released"} <= report.audit_event_counts.keys()
    cluster.wait_until_healthy()
    cluster.run("fsck")


@contextmanager
def check_promises(
    cluster: Cluster,
    mounts: Sequence[Mount] = (),
    stable_entry_count: int = DEFAULT_STABLE_ENTRY_COUNT,
) -> Iterator[Scenario]:
    """Record around the body, which must heal its faults, and then assert every promise."""
    mounts = [*mounts, *(cluster.mount() for _ in range(MOUNT_COUNT - len(mounts)))]
    history_directory = cluster.log_directory / "history"
    mount_paths = [mount.path for mount in mounts]
    library_client = Client(cluster.config_path)
    library_factories = [partial(LibraryCaller, library_client)]
    recorder = Recorder(
        cluster.config_path,
        mount_paths,
        history_directory,
        stable_entry_count,
        library_factories,
        [index for index, mount in enumerate(mounts) if mount.is_previous_release()],
    )
    scenario = Scenario(recorder, mounts)
    stop_event = threading.Event()
    executor = ThreadPoolExecutor()
    main_job = executor.submit(repeat_main_job, cluster, stop_event)
    try:
        with recorder:
            recorder.wait_for_progress(operation_count=200)
            yield scenario
            recorder.wait_for_progress()
            stop_event.set()
            recorder.finish_recording(cluster.mount().path)
        library_client.close()  # It waits for its calls, which may never return after a failure.
    finally:
        stop_event.set()
        executor.shutdown(wait=False)  # Cluster.close kills a blocked main job.

    main_job.exception(DEFAULT_TIMEOUT_S)  # The audit trace is complete once the job has ended.
    assert_no_violation(
        cluster,
        history_directory,
        scenario.evicted_clients,
        scenario.revoked_clients,
    )
    print(f"main_job_max_ms={max(run['max_ms'] for run in main_job.result())}")
