"""One host's share of a scenario."""

import argparse
import json
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import asdict
from pathlib import Path
from typing import Any

from checker.audit_checks import AuditChecker
from checker.history import JsonObject
from checker.judge import judge_history
from checker.recorder import Recorder
from harness import BUILD_DIRECTORY, Cluster, Node
from harness.program import Argument, make_environment

CHECKER_MOUNT_COUNT = 3


class Host:
    """Runs the faults of its own nodes, and a part of the load if it is a client host.

    The last client host is the coordinator. It runs the checker and the administrative commands.
    """

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.output_directory: Path = options.output / (options.host or "localhost")
        self.cluster = Cluster(options.directory, self.output_directory)
        self.cluster.log_directory.mkdir(parents=True)
        self.audit_directory = self.output_directory / "audit"
        self.audit_directory.mkdir()
        self.all_nodes = self.cluster.list_nodes()
        self.part_count = len(options.client_hosts)
        self.is_client = options.host in options.client_hosts
        self.is_coordinator = options.host == options.client_hosts[-1]
        self.run_name: str = options.output.name  # Also the directory in the file system.
        self.report: JsonObject = {}
        self.failures: list[str] = []
        self._executor = ThreadPoolExecutor(max_workers=16)
        self._futures: list[Future[Any]] = []

    @property
    def part_index(self) -> int:
        return int(self.options.client_hosts.index(self.options.host))

    def is_local(self, node: Node) -> bool:
        return bool(node.host == self.options.host)

    def sleep_until(self, offset_s: float) -> None:
        """Sleep until `offset_s` after --start-time."""
        time.sleep(max(0, self.options.start_time + offset_s - time.time()))

    def start_thread(self, function: Callable[..., Any], *arguments: Any) -> None:
        self._futures.append(self._executor.submit(function, *arguments))

    def join_threads(self) -> None:
        while self._futures:
            self._futures.pop().result()

    def run_program(self, key: str, program: str, *arguments: Argument) -> Any:
        """Store the program's JSON output in `report[key]`, and record an unexpected failure."""
        environment = {"EPOCHFS_CONFIG": str(self.cluster.config_path)}
        with open(self.cluster.log_directory / f"{key}.log", "w") as log:
            process = subprocess.run(
                [BUILD_DIRECTORY / "bin" / program, *map(str, arguments)],
                env=make_environment(environment),
                stdout=subprocess.PIPE,
                stderr=log,
            )
        result = self.report[key] = json.loads(process.stdout or "{}")
        has_only_no_space_errors = (
            result.get("no_space_count") == result.get("error_count") != 0
            and result.get("verify_failure_count") == 0
            and self.options.faults == "churn"
        )
        if process.returncode != 0 and not has_only_no_space_errors:
            self.failures.append(f"{key} exited with {process.returncode}; see {log.name}")
        return result

    def run_clients(
        self, key: str, command: str, *arguments: Argument, is_shared: bool = True
    ) -> Any:
        """Run a command of scale_benchmark. With `is_shared`, all hosts use the same directory."""
        suffix = "" if is_shared else f"-{self.part_index}"
        options: list[Argument] = ["--directory", f"{self.run_name}-{key}{suffix}"]
        options += ["--threads", self.options.threads, *arguments]
        return self.run_program(key, "scale_benchmark", command, *options)

    @contextmanager
    def check_promises(self) -> Iterator[None]:
        """On the coordinator, record a history around the body and judge it."""
        if not self.is_coordinator or self.options.no_checker:
            yield
            return
        environment = {"EPOCHFS_AUDIT_DIRECTORY": str(self.audit_directory)}
        paths = [
            self.cluster.mount(environment=environment).path for _ in range(CHECKER_MOUNT_COUNT)
        ]
        history_directory = self.output_directory / "history"
        with Recorder(self.cluster.config_path, paths, history_directory) as recorder:
            yield
            recorder.finish_recording(self.cluster.mount().path)
        report = judge_history(history_directory, sorted(self.audit_directory.iterdir()))
        self.report["checker"] = asdict(report)
        self.failures += report.violations

    def check_node_traces(self, directory: Path) -> None:
        """Judge the audit traces that this host's nodes have written to `directory`."""
        checker = AuditChecker.from_files(directory.iterdir())
        self.failures += checker.check_traces()
        self.report["node_audit"] = {f"{key}_count": n for key, n in checker.event_counts.items()}
