"""Runs the promise checker beside a scenario."""

import json
import math
import shutil
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import asdict
from pathlib import Path

from checker.audit_checks import AuditChecker
from checker.history import SUMMARY_FILE
from checker.judge import judge_history
from checker.recorder import Recorder
from scale.host import Host

MOUNT_COUNT = 3
# Each history's files are deleted once it is judged, so that a long run holds steady data.
MAX_HISTORY_DURATION_S = 120


def judge_audit_traces(host: Host, key: str, directory: Path) -> None:
    checker = AuditChecker.from_files(directory.iterdir())
    host.failures += checker.check_traces()
    host.report[key] = {f"{name}_count": count for name, count in checker.event_counts.items()}


def judge_and_delete(host: Host, history_directory: Path, mount_path: Path) -> None:
    may_fill_pool = host.options.scenario == "full-mark" or host.options.faults == "churn"
    report = judge_history(history_directory, [], may_fill_pool=may_fill_pool)
    host.report.setdefault("histories", []).append(asdict(report))
    host.failures += report.violations
    if not report.violations:
        prefix = json.loads((history_directory / SUMMARY_FILE).read_text())["prefix"]
        with ThreadPoolExecutor() as executor:
            list(executor.map(shutil.rmtree, mount_path.glob(f"{prefix}.*")))


def record_histories(
    host: Host,
    paths: Sequence[Path],
    is_single_history: bool,
    start_event: threading.Event,
    stop_event: threading.Event,
) -> None:
    """The last of `paths` only verifies. Sets `start_event` once the first history has calls."""
    with ThreadPoolExecutor(max_workers=1) as executor:
        judgements: list[Future[None]] = []
        while True:
            directory = host.output_directory / f"history-{len(judgements)}"
            recorder = Recorder(host.cluster.config_path, paths[:-1], directory)
            if is_single_history:
                recorder.feed.acknowledgement_interval_s = math.inf
            with recorder:
                recorder.wait_for_progress(1)
                if host.options.scenario == "feed-backlog":
                    recorder.feed.pause_readers()  # It then reads the backlog from the archive.
                start_event.set()
                stop_event.wait(None if is_single_history else MAX_HISTORY_DURATION_S)
                recorder.finish_recording(paths[-1])
            judgements.append(executor.submit(judge_and_delete, host, directory, paths[-1]))
            if stop_event.is_set():
                break
    for judgement in judgements:
        judgement.result()


@contextmanager
def check_promises(host: Host, is_single_history: bool) -> Iterator[None]:
    """On the checker host, record histories during the body and judge them.

    Each new history and each feed acknowledgement starts a process, which registers an instance and
    fetches a map snapshot. With `is_single_history`, the checker starts none during the body.
    """
    if not host.is_checker or host.options.no_checker:
        yield
        return
    audit_directory = host.output_directory / "audit"
    audit_directory.mkdir()
    environment = {"EPOCHFS_AUDIT_DIRECTORY": str(audit_directory)}
    paths = [host.mount(environment) for _ in range(MOUNT_COUNT + 1)]
    start_event, stop_event = threading.Event(), threading.Event()
    with ThreadPoolExecutor() as executor:
        arguments = (host, paths, is_single_history, start_event, stop_event)
        recording = executor.submit(record_histories, *arguments)
        try:
            while not start_event.wait(0.1):
                if recording.done():
                    recording.result()  # Raises its exception.
            yield
        finally:
            stop_event.set()
    recording.result()
    judge_audit_traces(host, "mount_audit", audit_directory)
