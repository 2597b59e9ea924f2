"""A local cluster, its clients, and fault injection."""

import json
import os
import random
import re
import select
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.mount import Mount
from harness.program import (
    EPOCHFS,
    Argument,
    DeferredCommand,
    Environment,
    make_command,
    make_environment,
    run_epochfs,
)
from harness.waiting import wait_until

# Under emulation, the TLS handshakes of five etcd members take minutes.
USES_SMALL_CLUSTERS = "EPOCHFS_SMALL_CLUSTERS" in os.environ
SMALL_CLUSTER_HOSTS = [
    "etcd_members = 1\nmap_servers = 1\nmetadata_servers = 4",
    *3 * ["storage_nodes = 1"],
]


@dataclass(frozen=True)
class Node:
    """One row of `epochfs cluster ps`. Names are "<role>-<index>", from index 0."""

    name: str
    role: str
    pid: int | None
    data_directory: Path
    host: str
    address: str
    metrics_address: str


class Cluster:
    """A cluster under `directory`. `close` ends every process that it started.

    With `client_directory`, which gets the clients' logs and mount points, `close` leaves the nodes
    running.
    """

    def __init__(self, directory: Path, client_directory: Path | None = None) -> None:
        self.directory = directory
        self.config_path = directory / "epochfs.toml"
        self.key_directory = directory / "keys"
        self.client_directory = client_directory or directory
        self.log_directory = self.client_directory / "logs"
        self._process_count = 0
        self._cleanup = ExitStack()
        if client_directory is None:
            self._cleanup.callback(DeferredCommand(EPOCHFS, "cluster", "down", directory).run)

    def close(self) -> None:
        self._cleanup.close()

    def run(
        self,
        *arguments: Argument,
        check: bool = True,
        environment: Environment | None = None,
        program: Path = EPOCHFS,
    ) -> subprocess.CompletedProcess[str]:
        """Run `epochfs` with this cluster's configuration."""
        environment = self._add_config(environment)
        return run_epochfs(*arguments, check=check, environment=environment, program=program)

    def run_json(self, *arguments: Argument) -> Any:
        """Run `epochfs ... --json` and parse its output."""
        return json.loads(self.run(*arguments, "--json").stdout)

    def spawn(
        self,
        *arguments: Argument,
        environment: Environment | None = None,
        command_prefix: Sequence[str] = (),
        program: Path = EPOCHFS,
    ) -> subprocess.Popen[str]:
        """Start `epochfs` in the background, with stdout on a pipe and stderr in a log file."""
        self._process_count += 1
        with open(self.log_directory / f"{arguments[0]}-{self._process_count}.log", "w") as log:
            process = subprocess.Popen(
                [*command_prefix, *make_command(*arguments, program=program)],
                env=make_environment(self._add_config(environment)),
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=log,
                text=True,
            )
        self._cleanup.enter_context(process)
        self._cleanup.callback(process.kill)
        return process

    def mount(self, *options: Argument, path: Path | None = None, **spawn_options: Any) -> Mount:
        """Mount a new client on `path`, or on a new directory."""
        if path is None:
            path = self.client_directory / f"mount-{self._process_count + 1}"
            path.mkdir()
        mount = Mount(path, self.spawn("mount", path, *options, **spawn_options))
        self._cleanup.callback(mount.kill)
        mount.wait_until_mounted()
        return mount

    def create_key(self, name: str, role: str = "client") -> Path:
        """Return the path of a new copy of the configuration that has only this key."""
        directory = Path(tempfile.mkdtemp(prefix=name, dir=self.client_directory))
        (directory / "keys").mkdir()
        self.run("key", "create", name, "--role", role, "--output", directory / f"keys/{role}.key")
        return Path(shutil.copy(self.config_path, directory))

    def start_all(self, *options: Argument, environment: Environment | None = None) -> None:
        """Run `cluster up`, which returns once the cluster accepts writes."""
        if USES_SMALL_CLUSTERS and not self.config_path.exists():
            if not options:
                self.write_small_config()
            elif options[:-1] == ("--storage-nodes", 3, "--storage-quota"):
                self.write_small_config(host_settings=f'storage_quota = "{options[-1]}"\n')
                options = ()
        self.run("cluster", "up", self.directory, *options, environment=environment)

    def stop_all(self) -> None:
        """Run `cluster down`."""
        self.run("cluster", "down", self.directory)

    def list_nodes(self, role: str | None = None) -> list[Node]:
        return [
            Node(**(row | {"data_directory": Path(row["data_directory"])}))
            for row in self.run_json("cluster", "ps", self.directory)
            if role in (None, row["role"])
        ]

    def list_node_names(self, role: str | None = None) -> list[str]:
        return [node.name for node in self.list_nodes(role)]

    def get_node(self, name: str) -> Node:
        return {node.name: node for node in self.list_nodes()}[name]

    def start_nodes(self, *names: str, environment: Environment | None = None) -> None:
        """Start stopped nodes. They inherit `environment`, such as EPOCHFS_CRASH_POINT."""
        self.run("cluster", "start", self.directory, *names, environment=environment)

    def kill_nodes(self, *names: str) -> None:
        """Send SIGKILL to all the nodes, then wait until each has exited."""
        for pid in self._signal_nodes(names, signal.SIGKILL):
            with suppress(ProcessLookupError), open(os.pidfd_open(pid), "rb", 0) as pid_file:
                poller = select.poll()
                poller.register(pid_file, select.POLLIN)
                poller.poll()

    def restart_nodes(self, *names: str, environment: Environment | None = None) -> None:
        self.kill_nodes(*names)
        self.start_nodes(*names, environment=environment)

    def pause_nodes(self, *names: str) -> None:
        self._signal_nodes(names, signal.SIGSTOP)

    def resume_nodes(self, *names: str) -> None:
        self._signal_nodes(names, signal.SIGCONT)

    def erase_nodes(self, *names: str) -> None:
        """Delete the data directories of stopped nodes."""
        for node in map(self.get_node, names):
            assert node.pid is None, f"{node.name} is running with pid={node.pid}"
            shutil.rmtree(node.data_directory)

    def get_status(self) -> Any:
        return self.run_json("status")

    def is_data_pool_full(self) -> bool:
        return any(pool["full"] for pool in self.get_status()["pools"] if pool["name"] == "data")

    def list_instance_ids(self, mount_point: Path) -> list[int]:
        clients = self.run_json("client", "list")
        return [row["instance_id"] for row in clients if row["mount_point"] == str(mount_point)]

    def wait_until_healthy(self) -> None:
        def is_healthy() -> bool:
            output = self.run("status", "--json", check=False).stdout
            return bool(output and json.loads(output)["health"] == "ok")

        wait_until(is_healthy, "the cluster's health is ok")

    def read_feed(self, consumer_name: str, *options: Argument) -> list[dict[str, Any]]:
        """Return the records that `feed read` prints."""
        output = self.run("feed", "read", consumer_name, *options).stdout
        return [json.loads(line) for line in output.split("\n") if line]

    def write_small_config(self, host_settings: str = "") -> None:
        """Create the configuration and keys of a cluster with few nodes, but start none."""
        network = "127.{}.{}".format(*random.SystemRandom().sample(range(1, 255), 2))
        inventory_path = self.directory / "inventory.toml"
        with open(inventory_path, "w") as inventory:
            for index, node_counts in enumerate(SMALL_CLUSTER_HOSTS, start=1):
                inventory.write(f'[[host]]\nname = "host-{index}"\n')
                inventory.write(f'address = "{network}.{index}"\n{node_counts}\n{host_settings}')
        self.run("cluster", "init", self.directory, "--inventory", inventory_path)
        # `cluster up` starts the nodes that have no host.
        config = self.config_path.read_text()
        self.config_path.write_text(re.sub(r"(?m)^host = .*$", "", config))

    def _add_config(self, environment: Environment | None) -> Environment:
        return {"EPOCHFS_CONFIG": str(self.config_path), **(environment or {})}

    def _signal_nodes(self, names: tuple[str, ...], signal_number: int) -> list[int]:
        pid_by_name = {node.name: node.pid for node in self.list_nodes() if node.pid is not None}
        stopped_names = set(names) - pid_by_name.keys()
        assert not stopped_names, f"nodes are not running: {sorted(stopped_names)}"
        pids = [pid_by_name[name] for name in names]
        for pid in pids:
            os.kill(pid, signal_number)
        return pids
