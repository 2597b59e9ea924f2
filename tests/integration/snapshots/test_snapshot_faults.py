"""Snapshots are instants that never change, whatever fails, and their deletion frees all space."""

import mmap
import os
import random
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import epochfs
from harness import Cluster, Mount, wait_until
from harness.trees import MIB, create_project, describe_tree
from storage.test_space_reclamation import get_used_bytes, make_directory_on_each_shard

SHARD_COUNT = 4
SLOT_COUNT = 16
MAX_FILE_COUNT = 12

State = dict[str, bytes]  # The content of each file, by relative path.


def read_state(root: Path, directories: list[str]) -> State:
    return {
        f"{directory}/{name}": (root / directory / name).read_bytes()
        for directory in directories
        for name in os.listdir(root / directory)
    }


def hash_state(state: State) -> int:
    return hash(frozenset(state.items()))


class CallSequence:
    """Makes one call at a time, each through a random mount. Only this process knows their order.

    Each mount keeps a file open and another mapped, so most of its writes are uncommitted.
    """

    def __init__(self, mounts: list[Mount], directories: list[str], cleanup: ExitStack) -> None:
        self.mounts, self.directories = mounts, directories
        self.random = random.Random(1)
        self.state: State = {}
        self.open_files = []
        for index, mount in enumerate(mounts):
            paths = [f"{directories[index + shift]}/fixed-{index}" for shift in (0, 1)]
            files = [cleanup.enter_context(open(mount / path, "w+b", 0)) for path in paths]
            for path, file in zip(paths, files):
                self.state[path] = bytes(8 * SLOT_COUNT)
                file.write(self.state[path])
            mapping = cleanup.enter_context(mmap.mmap(files[1].fileno(), 0))
            self.open_files.append((paths, files[0], mapping))
        self.history = [hash_state(self.state)]  # After each call that has returned.

    def make_call(self) -> None:
        index = self.random.randrange(len(self.mounts))
        mount, (fixed_paths, file, mapping) = self.mounts[index], self.open_files[index]
        token, offset = b"%8d" % len(self.history), 8 * self.random.randrange(SLOT_COUNT)
        new_path = f"{self.random.choice(self.directories)}/{len(self.history)}"
        movable_paths = sorted(path for path in self.state if "fixed" not in path)
        path = self.random.choice(movable_paths or [""])
        kind = self.random.choice(["write", "write", "store", "create", "append", "rename"])
        if kind in ("write", "store"):
            if kind == "write":
                os.pwrite(file.fileno(), token, offset)
            else:
                mapping[offset:offset + 8] = token
                mapping.flush()
            path = fixed_paths[kind == "store"]
            self.state[path] = self.state[path][:offset] + token + self.state[path][offset + 8:]
        elif len(movable_paths) == MAX_FILE_COUNT:
            (mount / path).unlink()
            del self.state[path]
        elif kind == "create" or not path:
            open(mount / new_path, "xb").close()
            self.state[new_path] = b""
        elif kind == "append":
            with open(mount / path, "ab", 0) as appended_file:
                appended_file.write(token)
            self.state[path] += token
        else:
            (mount / path).rename(mount / new_path)
            self.state[new_path] = self.state.pop(path)
        self.history.append(hash_state(self.state))


def inject_faults(cluster: Cluster) -> None:
    servers = {row["shard"]: row["server"] for row in cluster.get_status()["shards"]}
    for name in servers[1], "storage-0", servers[0]:
        time.sleep(1)
        cluster.restart_nodes(name)
    for name in servers[2], "storage-1":
        cluster.pause_nodes(name)
        time.sleep(2)
        cluster.resume_nodes(name)


def test_each_snapshot_holds_a_prefix_and_never_changes(cluster: Cluster) -> None:
    with epochfs.Client(cluster.config_path) as client:
        directories = [
            path[1:] for path in make_directory_on_each_shard(cluster, client, SHARD_COUNT)
        ]
    reader = cluster.mount()
    states: dict[str, State] = {}
    stop_requested = threading.Event()
    with ExitStack() as cleanup, ThreadPoolExecutor(2) as executor:
        sequence = CallSequence([cluster.mount() for _ in range(3)], directories, cleanup)

        def make_calls() -> None:
            while not stop_requested.is_set():
                sequence.make_call()

        calls, faults = executor.submit(make_calls), executor.submit(inject_faults, cluster)
        call_ranges: dict[str, slice] = {}
        try:
            while not calls.done() and (not faults.done() or len(call_ranges) < 20):
                name, returned_count = str(len(call_ranges)), len(sequence.history) - 1
                cluster.run("snapshot", "create", name)
                call_ranges[name] = slice(returned_count, len(sequence.history) + 1)
                states[name] = read_state(reader / ".snapshots" / name, directories)
        finally:
            stop_requested.set()
        calls.result()
        faults.result()
    for name, call_range in call_ranges.items():
        assert hash_state(states[name]) in sequence.history[call_range], (name, states[name])
    assert len(set(map(hash_state, states.values()))) >= 10

    for directory in directories:
        shutil.rmtree(reader / directory)
    deleted_names = random.Random(2).sample(sorted(states), len(states) // 2)
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda name: cluster.run("snapshot", "delete", name), deleted_names))
    cluster.restart_nodes(*cluster.list_node_names("metadata"))
    kept_names = states.keys() - deleted_names
    wait_until(
        lambda: len(cluster.run_json("snapshot", "list")) == len(kept_names), "the deletions end"
    )
    new_reader = cluster.mount()
    for name in kept_names:
        assert read_state(new_reader / ".snapshots" / name, directories) == states[name], name
    cluster.wait_until_healthy()
    cluster.run("fsck")


def get_retained_bytes(cluster: Cluster) -> int:
    return sum(int(row["retained_bytes"]) for row in cluster.run_json("snapshot", "list"))


def test_restore_and_deletion_return_all_space(cluster: Cluster) -> None:
    mount, writer = cluster.mount(), cluster.mount()
    create_project(mount / "project")
    descriptor = os.open(writer / "project" / "log", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"acknowledged")
    writer.kill()
    cluster.run("snapshot", "create", "first")
    assert (mount / ".snapshots/first/project/log").read_bytes() == b"acknowledged"
    expected = describe_tree(mount / "project")

    (mount / "project" / "data" / "raw" / "large").write_bytes(os.urandom(2 * MIB))
    cluster.run("snapshot", "create", "second")
    shutil.rmtree(mount / "project")
    wait_until(lambda: get_retained_bytes(cluster) > 5 * MIB, "both versions are retained")
    cluster.run("snapshot", "delete", "second")
    subprocess.run(["cp", "-a", mount / ".snapshots/first/project", mount.path], check=True)
    cluster.run("snapshot", "delete", "first")
    assert describe_tree(cluster.mount() / "project") == expected

    shutil.rmtree(mount / "project")
    wait_until(lambda: get_used_bytes(cluster) == 0, "the data pool is empty")
    assert cluster.run_json("snapshot", "list") == []
    cluster.run("fsck")
    with suppress(OSError):
        os.close(descriptor)
