"""One host's share of a scenario."""

import argparse
import json
import math
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from checker.history import JsonObject
from harness import BUILD_DIRECTORY, Cluster, Mount, Node
from harness.program import Argument, Environment, make_environment


@dataclass(frozen=True)
class Fault:
    """When a scenario keeps a node down, in seconds since 1970."""

    node_name: str
    start_time: float = 0
    end_time: float = math.inf


class Host:
    """Runs the faults of its own nodes, and a part of the load if it is a client host.

    The coordinator runs the administrative commands and, by default, the checker.
    """

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.output_directory: Path = options.output.resolve() / (options.host or "localhost")
        self.cluster = Cluster(options.directory, self.output_directory)
        self.cluster.log_directory.mkdir(parents=True)
        self.all_nodes = self.cluster.list_nodes()
        self.part_count = len(options.client_hosts)
        self.is_client = options.host in options.client_hosts
        self.is_coordinator = options.host == (options.coordinator or options.client_hosts[-1])
        self.is_checker = (
            options.host == options.checker_host if options.checker_host else self.is_coordinator
        )
        self.run_name: str = options.output.name  # Also the directory in the file system.
        self.report: JsonObject = {}
        self.failures: list[str] = []
        self.faults: list[Fault] = []  # Of the nodes of all hosts.
        self._executor = ThreadPoolExecutor(max_workers=16)
        self._mounts: list[Mount] = []
        self._futures: list[Future[Any]] = []

    @property
    def part_index(self) -> int:
        return int(self.options.client_hosts.index(self.options.host))

    def is_local(self, node: Node) -> bool:
        return bool(node.host == self.options.host)

    def sleep_until(self, offset_s: float) -> None:
        """Sleep until `offset_s` after --start-time."""
        time.sleep(max(0, self.options.start_time + offset_s - time.time()))

    def start_thread(self, function: Callable[..., Any], *arguments: Any) -> Future[Any]:
        future = self._executor.submit(function, *arguments)
        self._futures.append(future)
        return future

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

    def mount(self, environment: Environment | None = None) -> Path:
        """Return a new mount point, which `close` unmounts."""
        self._mounts.append(self.cluster.mount(environment=environment))
        return self._mounts[-1].path

    def close(self) -> None:
        with closing(self.cluster):
            list(self._executor.map(Mount.unmount, self._mounts))
