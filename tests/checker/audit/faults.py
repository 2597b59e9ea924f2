"""Random faults of nodes, disks, links and one mount, on a cluster of one or two releases."""

import json
import os
import random
import shutil
import subprocess
import time
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from pathlib import Path

from checker.audit.events import Event, record_event
from checker.faults import OUTAGE_DURATION_S, get_instance_id
from checker.partition import (
    FIRST_GROUP_ID,
    MOUNT_GROUP_ID,
    drop_matching_packets,
    drop_packets,
    drop_random_packets,
    isolate_mount,
    make_sender_condition,
)
from harness import EPOCHFS, Cluster, Mount, wait_until
from harness.program import make_command

STABLE_MOUNT_GROUP_IDS = range(MOUNT_GROUP_ID - 3, MOUNT_GROUP_ID)
CORRUPTION_INTERVAL = 200_003
RESTART_DELAY_S = 5  # A resumed server gets requests for that long, unless it exits.
MAP_DELIVERY_S = 2  # A client may see a full flag for that long after it is cleared.

# A kind of fault, and the role of the node that gets it.
FaultType = tuple[str, str]


def make_group_prefix(group_id: int) -> tuple[str, ...]:
    return "setpriv", f"--regid={group_id}", "--clear-groups"


def copy_directory(source: Path, target: Path) -> None:
    subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)


class FaultInjector:
    """Each node has a group id, which identifies its packets, and restarts with its own release."""

    def __init__(self, cluster: Cluster, record_path: Path, seed: int, program: Path) -> None:
        self.cluster = cluster
        self.random = random.Random(seed)
        self.nodes = {node.name: node for node in cluster.list_nodes()}
        self.programs = dict.fromkeys(self.nodes, program)
        # By kind of fault: a directory with a data directory for each node.
        self.spare_disks: dict[str, Path] = {}
        self._group_ids = {name: index for index, name in enumerate(self.nodes, FIRST_GROUP_ID)}
        self._record_path = record_path
        self._victim_program = program
        self.victim: Mount | None = None

    def start_nodes(self, *names: str, check: bool = True) -> None:
        processes = [
            subprocess.Popen(
                make_command(
                    "cluster", "start", self.cluster.directory, name, program=self.programs[name]
                ),
                group=self._group_ids[name],
                stdout=subprocess.DEVNULL,
                stderr=None if check else subprocess.DEVNULL,
            )
            for name in names
        ]
        for process in processes:
            assert process.wait() == 0 or not check, process

    def stop_nodes(self, *names: str) -> None:
        """Kill those of `names` that still run."""
        running_names = {node.name for node in self.cluster.list_nodes() if node.pid}
        self.cluster.kill_nodes(*running_names.intersection(names))

    def copy_disks(self, output_directory: Path) -> None:
        """Copy the data directories of the stopped cluster."""
        output_directory.mkdir()
        for name, node in self.nodes.items():
            copy_directory(node.data_directory, output_directory / name)

    def replace_disk(self, name: str, source_directory: Path | None) -> None:
        data_directory = self.nodes[name].data_directory
        shutil.rmtree(data_directory)
        if source_directory is not None:
            copy_directory(source_directory / name, data_directory)

    def upgrade_node(self, name: str) -> None:
        with record_event(self._record_path, Event("fault", "upgrade", call=name)):
            self.cluster.run("cluster", "stop", self.cluster.directory, name)
            self.programs[name] = EPOCHFS
            self.start_nodes(name)

    def start_mounts(self, programs: Sequence[Path]) -> tuple[list[Mount], Mount]:
        """Return a stable mount of each of three `programs`, and a victim of the first."""
        self._victim_program = programs[0]
        mounts = [
            self.cluster.mount(command_prefix=make_group_prefix(group_id), program=program)
            for group_id, program in zip(STABLE_MOUNT_GROUP_IDS, programs, strict=True)
        ]
        return mounts, self._mount_victim()

    def _mount_victim(self, path: Path | None = None) -> Mount:
        prefix, program = make_group_prefix(MOUNT_GROUP_ID), self._victim_program
        self.victim = self.cluster.mount(path=path, command_prefix=prefix, program=program)
        return self.victim

    def wait_until_healthy(self) -> None:
        """Also require that no node has exited by itself."""
        problems: list[object] = []

        def is_healthy() -> bool:
            exited_names = [node.name for node in self.cluster.list_nodes() if node.pid is None]
            assert not exited_names, f"{exited_names} have exited"
            output = self.cluster.run("status", "--json", check=False).stdout
            problems[:] = json.loads(output)["problems"] if output else ["no status"]
            return not problems

        try:
            wait_until(is_healthy, "the cluster has no problem")
        finally:
            assert not problems, problems

    def run_round(
        self,
        fault_types: Sequence[FaultType],
        mount_fault: str | None,
        run_during_faults: Callable[[], object] = lambda: None,
        spared_names: Collection[str] = (),
        should_restart: bool = False,
    ) -> None:
        """Overlap the faults for a random time, and wait until the cluster has recovered.

        `spared_names` get no fault. With `should_restart`, the other nodes restart after theirs.
        """
        status = self.cluster.get_status()
        names: list[str] = []
        for _, role in fault_types:
            leader = {"map": status["map_leader"], "metadata": status["shards"][0]["server"]}.get(
                role
            )
            choices = [
                name for name in self._list_names(role) if name not in {*names, *spared_names}
            ]
            is_leader_chosen = self.random.random() < 0.6 and leader in choices
            names.append(str(leader) if is_leader_chosen else self.random.choice(choices))
        duration_s = self.random.choice([1, 3, 6, 6, OUTAGE_DURATION_S])
        start_time = time.monotonic()
        with ExitStack() as faults:
            if mount_fault:
                faults.enter_context(self._disturb_victim(mount_fault))
            for (kind, _), name in zip(fault_types, names):
                faults.enter_context(
                    record_event(self._record_path, Event("fault", kind, call=name))
                )
                faults.enter_context(self._disturb_node(kind, name))
                time.sleep(self.random.uniform(0, 1))
            end_time = time.monotonic() + duration_s
            run_during_faults()
            time.sleep(max(0, end_time - time.monotonic()))
        if should_restart:
            time.sleep(RESTART_DELAY_S)
            self.stop_nodes(*names)
            self.start_nodes(*names)
        heal_time = time.monotonic()
        self.wait_until_healthy()
        print(
            f"{[kind for kind, _ in fault_types]} of {names} with {mount_fault}: "
            f"fault_s={heal_time - start_time:.0f} recovery_s={time.monotonic() - heal_time:.0f}",
            flush=True,
        )

    def run_short_fault(self, kind: str, role: str) -> None:
        """Last about as long as the timeouts of a freeze and a failover, and await no recovery."""
        name = self.random.choice(self._list_names(role))
        with (
            record_event(self._record_path, Event("fault", kind, call=name)),
            self._disturb_node(kind, name),
        ):
            time.sleep(self.random.uniform(0.1, 2.5))
        time.sleep(self.random.uniform(0, 2))

    def crash_all_nodes(self) -> None:
        with record_event(self._record_path, Event("fault", "crash_all")):
            self.cluster.kill_nodes(*self.nodes)
            self.start_nodes(*self.nodes)
        self.wait_until_healthy()

    def _list_names(self, role: str) -> list[str]:
        return [name for name, node in self.nodes.items() if node.role == role]

    def _disturb_node(self, kind: str, name: str) -> AbstractContextManager[None]:
        cluster, group_id = self.cluster, self._group_ids[name]
        match kind.split(":"):
            case ["kill" | "erase"]:
                return self._kill_node(name, should_erase=kind == "erase")
            case ["fill_pool"]:
                return self._fill_pool()
            case ["add_shard"]:
                cluster.run("shard", "add")
                return nullcontext()
            case ["corrupt_disk"]:
                return self._corrupt_disk(name)
            case ["declare_lost"]:
                return self._declare_node_lost(name)
            case ["drain"]:
                return self._drain_node(name)
            case ["pause"]:
                return self._pause_node(name)
            case ["old_disk"]:
                return self._restore_old_disk(name)
            case ["foreign_disk" | "cloned_disk"]:
                return self._insert_spare_disk(name, self.spare_disks[kind])
            case ["isolate"]:
                return drop_packets(cluster, group_id)
            case ["lose_packets"]:
                return drop_random_packets(cluster, group_id, 20)
            case ["cut_from", "all_mounts" | "one_mount" as scope]:
                group_ids = STABLE_MOUNT_GROUP_IDS[: None if scope == "all_mounts" else 1]
                return drop_matching_packets(
                    *(make_sender_condition(cluster, sender, [name]) for sender in group_ids)
                )
            case ["cut_from", role]:
                peers = [peer for peer in self._list_names(role) if peer != name]
                return drop_matching_packets(
                    make_sender_condition(cluster, group_id, peers),
                    *(
                        make_sender_condition(cluster, self._group_ids[peer], [name])
                        for peer in peers
                    ),
                )
        raise ValueError(f"unknown fault kind={kind}")

    @contextmanager
    def _kill_node(self, name: str, should_erase: bool) -> Iterator[None]:
        self.cluster.kill_nodes(name)
        if should_erase:
            self.replace_disk(name, None)
        yield
        self.start_nodes(name)

    @contextmanager
    def _fill_pool(self) -> Iterator[None]:
        (pool,) = (row for row in self.cluster.get_status()["pools"] if row["name"] == "data")
        self.cluster.run("pool", "set-quota", "data", pool["used_bytes"])
        wait_until(self.cluster.is_data_pool_full, "the pool is full")
        yield
        self.cluster.run("pool", "set-quota", "data", "none")
        wait_until(lambda: not self.cluster.is_data_pool_full(), "the pool has space")
        time.sleep(MAP_DELIVERY_S)

    @contextmanager
    def _drain_node(self, name: str) -> Iterator[None]:
        self.cluster.run("node", "drain", name)
        yield
        self.cluster.run("node", "add", name)

    @contextmanager
    def _pause_node(self, name: str) -> Iterator[None]:
        self.cluster.pause_nodes(name)
        yield
        self.cluster.resume_nodes(name)

    @contextmanager
    def _restore_old_disk(self, name: str) -> Iterator[None]:
        """Copy the running node's disk, and restart the node with that copy after the body."""
        old_directory = self.cluster.directory / f"old-{name}"
        with self._pause_node(name):
            copy_directory(self.nodes[name].data_directory, old_directory)
        yield
        self.cluster.kill_nodes(name)
        self.replace_disk(name, None)
        old_directory.rename(self.nodes[name].data_directory)
        self.start_nodes(name)

    @contextmanager
    def _insert_spare_disk(self, name: str, source_directory: Path) -> Iterator[None]:
        """The node may exit, wait or discard the disk. Afterwards it gets an empty one."""
        self.cluster.kill_nodes(name)
        self.replace_disk(name, source_directory)
        self.start_nodes(name, check=False)
        yield
        self._restart_with_empty_disk(name)

    @contextmanager
    def _corrupt_disk(self, name: str) -> Iterator[None]:
        """Damage the running node's records. An empty disk then removes the undetected damage."""
        with self._pause_node(name):
            for path in (self.nodes[name].data_directory / "containers").iterdir():
                with open(path, "r+b") as container:
                    for offset in range(0, path.stat().st_size, CORRUPTION_INTERVAL):
                        os.pwrite(container.fileno(), b"?", offset)
        yield
        self._restart_with_empty_disk(name)

    @contextmanager
    def _declare_node_lost(self, name: str) -> Iterator[None]:
        self.cluster.kill_nodes(name)
        wait_until(
            lambda: self.cluster.run("node", "lost", name, check=False).returncode == 0,
            f"`node lost` accepts {name}",
        )
        yield
        self._restart_with_empty_disk(name)
        wait_until(
            lambda: self.cluster.run("node", "add", name, check=False).returncode == 0,
            f"`node add` accepts {name}",
        )

    def _restart_with_empty_disk(self, name: str) -> None:
        self.stop_nodes(name)
        self.replace_disk(name, None)
        self.start_nodes(name)

    @contextmanager
    def _disturb_victim(self, kind: str) -> Iterator[None]:
        victim, cluster = self.victim, self.cluster
        assert victim is not None
        with record_event(self._record_path, Event("fault", kind, victim.path.name)):
            if kind == "pause_mount":
                victim.pause()
                yield
                victim.resume()
                return
            if kind == "isolate_mount":
                with isolate_mount(cluster, victim, list(self.nodes)):
                    yield
                return
            if kind == "evict_mount":
                cluster.run("client", "evict", get_instance_id(cluster, victim))
            else:
                victim.kill()
                self._mount_victim(victim.path)
        yield
