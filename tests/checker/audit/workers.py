"""The clients of an audit. Each is a process, so a blocked call delays no other and no fault."""

import fcntl
import itertools
import multiprocessing
import os
import random
import signal
import stat
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from multiprocessing.synchronize import Event as ProcessEvent
from pathlib import Path

from checker.audit.checks import QUOTA_BYTES
from checker.audit.events import Entries, Event, record_event
from checker.audit.tree_calls import STAGING_DIRECTORY, CallPlanner
from checker.audit.tree_model import (
    SHARED_TREE,
    XATTR_NAME,
    Inode,
    Tree,
    describe_model,
    read_inode,
    scan_directory,
)
from epochfs import Client
from harness import Cluster
from harness.system_calls import RENAME_EXCHANGE, RENAME_NOREPLACE, renameat2
from harness.waiting import DEFAULT_TIMEOUT_S

TREES_DIRECTORY = "trees"
QUOTA_UID = 61003
QUOTA_FILE_COUNT = 8
KEPT_SNAPSHOT_COUNT = 3  # Of each process that creates them.
DELETION_THREAD_COUNT = 16
SHARED_ENTRY_COUNT = 40
LOCK_SLOT_SIZE = 32
HOT_FILE_SIZE = 8 << 20
HOT_READER_COUNT = 24


@contextmanager
def run_processes(
    functions: Sequence[Callable[[], object]], stopped: ProcessEvent
) -> Iterator[None]:
    """Run `functions` around the body. Each must return once `stopped` is set."""

    def run_in_process_group(function: Callable[[], object]) -> None:
        os.setpgid(0, 0)
        function()

    processes = [
        multiprocessing.Process(target=run_in_process_group, args=(function,))
        for function in functions
    ]
    for process in processes:
        process.start()
    try:
        yield
        stopped.set()
        for function, process in zip(functions, processes):
            process.join(2 * DEFAULT_TIMEOUT_S)
            assert process.exitcode == 0, f"{function} has exitcode={process.exitcode}"
    finally:
        for process in processes:
            if process.is_alive() and process.pid is not None:
                os.killpg(process.pid, signal.SIGKILL)


@dataclass
class Workload:
    """Only `victim_mount` may be evicted or killed."""

    cluster: Cluster
    record_path: Path
    stable_mounts: list[Path]
    victim_mount: Path
    seed: str
    may_fill_pool: bool = False
    upgraded: ProcessEvent = field(default_factory=multiprocessing.Event)
    stopped: ProcessEvent = field(default_factory=multiprocessing.Event)

    def create_directories(self, tree_count: int) -> None:
        root = self.stable_mounts[0]
        (root / STAGING_DIRECTORY).mkdir()
        (root / STAGING_DIRECTORY / "slots").touch()
        for index in range(tree_count):
            (root / TREES_DIRECTORY / str(index)).mkdir(parents=True)

    def change_tree(self, tree_index: int) -> None:
        """Make one call at a time, each through a random mount. Odd trees also use the victim."""
        generator, name = random.Random(f"{self.seed}-{tree_index}"), str(tree_index)
        mounts = self.stable_mounts + [self.victim_mount] * (tree_index % 2)
        planner = CallPlanner(f"{TREES_DIRECTORY}/{name}", generator)
        planner.tree = self.scan_tree(name, self.stable_mounts[0])
        while not self.stopped.wait(generator.uniform(0, 0.02)):
            mount, old_entries = generator.choice(mounts), describe_model(planner.tree)
            # An eviction or a full pool would end this process with SIGBUS.
            may_map = mount != self.victim_mount and not self.may_fill_pool
            call, make_call = planner.plan_call(mount, self.upgraded.is_set(), may_map)
            entries = dict.fromkeys(old_entries) | describe_model(planner.tree)
            changes = {
                path: text for path, text in entries.items() if text != old_entries.get(path)
            }
            with self._record(Event("change", name, mount.name, call, entries=changes)) as event:
                make_call()
            if event.error or generator.random() < 0.01:
                planner.close_files()
                planner.tree = self.scan_tree(name, generator.choice(self.stable_mounts))
            elif generator.random() < 0.4:
                # A read makes the writer commit, so it follows only some calls.
                paths = list(changes if generator.random() < 0.7 else entries)
                if paths:
                    self._read_path(name, generator.choice(mounts), generator.choice(paths))

    def scan_tree(self, name: str, mount: Path) -> Tree:
        with self._record(Event("scan", name, mount.name)) as event:
            observations = dict(scan_directory(mount / TREES_DIRECTORY / name))
            event.entries = {path: row.format_description() for path, row in observations.items()}
        assert event.error is None, event
        inodes = {row.status.st_ino: row.inode for row in observations.values()}
        return {path: inodes[row.status.st_ino] for path, row in observations.items()}

    def _read_path(self, name: str, mount: Path, path: str) -> None:
        with self._record(Event("read", name, mount.name, path, entries={path: None})) as event:
            real_path = mount / TREES_DIRECTORY / name / path
            # A component may have become a file, or a dangling link.
            with suppress(FileNotFoundError, NotADirectoryError):
                event.entries[path] = read_inode(real_path).format_description()

    def create_shared_tree(self) -> None:
        root = self.stable_mounts[0] / TREES_DIRECTORY / SHARED_TREE
        root.mkdir()
        for index in range(SHARED_ENTRY_COUNT):
            if index % 5:
                (root / str(index)).touch()
            else:
                (root / str(index)).mkdir()
            os.setxattr(root / str(index), XATTR_NAME, str(index).encode())
        self.scan_shared_tree()

    def scan_shared_tree(self) -> None:
        with self._record(Event("shared_scan")) as event:
            root = self.stable_mounts[0] / TREES_DIRECTORY / SHARED_TREE
            for path, observation in scan_directory(root, f"{SHARED_TREE}/"):
                event.entries[path] = observation.format_description()

    def move_shared_entries(self, mount: Path) -> None:
        generator = random.Random(f"{self.seed}-{mount.name}-moves")

        def choose_entry() -> Path:
            root = mount / TREES_DIRECTORY / SHARED_TREE
            path = root / generator.choice(os.listdir(root) or ["0"])
            while generator.random() < 0.7 and path.is_dir() and (names := os.listdir(path)):
                path /= generator.choice(names)
            return path

        while not self.stopped.wait(generator.uniform(0, 0.02)):
            with self._record(Event("move", mount=mount.name)):
                source, target = choose_entry(), choose_entry()
                if generator.random() < 0.5:
                    renameat2(source, target, RENAME_EXCHANGE)
                else:
                    parent = target if target.is_dir() else target.parent
                    name = str(generator.randrange(SHARED_ENTRY_COUNT))
                    renameat2(source, parent / name, RENAME_NOREPLACE)

    def read_hot_file(self) -> None:
        """Replace one file, and read it on enough library clients at once to get it relayed."""
        generator, mount = random.Random(f"{self.seed}-hot"), self.stable_mounts[0]
        path, staging_path = f"{TREES_DIRECTORY}/hot/file", mount / STAGING_DIRECTORY / "hot"
        (mount / path).parent.mkdir()

        def describe_content(content: bytes) -> Entries:
            inode = Inode(stat.S_IFREG | 0o600)
            inode.set_content(content)
            return describe_model({"file": inode})

        def read_file(client: Client) -> None:
            with self._record(Event("read", "hot", "library")) as event, client.open(
                path, "rb"
            ) as file:
                event.entries = describe_content(file.read())

        with ExitStack() as cleanup, ThreadPoolExecutor(HOT_READER_COUNT) as executor:
            config_path = self.cluster.config_path
            clients = [cleanup.enter_context(Client(config_path)) for _ in range(HOT_READER_COUNT)]
            while not self.stopped.wait(2):
                content = generator.randbytes(HOT_FILE_SIZE)
                staging_path.touch(0o600)
                staging_path.write_bytes(content)
                with self._record(
                    Event("change", "hot", mount.name, entries=describe_content(content))
                ):
                    staging_path.rename(mount / path)
                list(executor.map(read_file, clients))

    def manage_snapshots(self, worker_index: int) -> None:
        """Create snapshots, read or restore each, and delete them in a random order."""
        generator = random.Random(f"{self.seed}-snapshots-{worker_index}")
        names: list[str] = []
        self.upgraded.wait()
        for count in itertools.count():
            if self.stopped.wait(generator.uniform(0, 0.5)):
                return
            name = f"s{worker_index}-{count}"
            if self.run_snapshot_command("create", name):
                names.append(name)
                self.scan_snapshot(name, generator.choice(self.stable_mounts))
            if names and count % 4 == 3 and not self.may_fill_pool:
                self._copy_snapshot(generator.choice(names), generator.choice(self.stable_mounts))
            if len(names) > KEPT_SNAPSHOT_COUNT:
                name = names.pop(generator.randrange(len(names)))
                self.run_snapshot_command("delete", name)
                self.scan_snapshot(name, generator.choice(self.stable_mounts))

    def create_snapshots(self) -> None:
        """Create one after another, so that most short faults interrupt a creation."""
        generator = random.Random(f"{self.seed}-creator")
        for count in itertools.count():
            if self.stopped.wait(generator.uniform(0, 0.2)):
                return
            self.run_snapshot_command("create", f"short-{count}")

    def scan_and_delete_snapshots(self, names: Sequence[str], mount: Path) -> None:
        """Each scan overlaps the deletions of the earlier ones."""
        with ThreadPoolExecutor(DELETION_THREAD_COUNT) as executor:
            for name in names:
                self.scan_snapshot(name, mount)
                executor.submit(self.run_snapshot_command, "delete", name)

    def run_snapshot_command(self, kind: str, name: str) -> bool:
        with self._record(Event(kind, name)) as event:
            self._run_command(event, "snapshot", kind, name)
        return event.error is None

    def _run_command(self, event: Event, *arguments: str | Path) -> None:
        result = self.cluster.run(*arguments, check=False)
        if result.returncode != 0:
            event.error = f"exit code {result.returncode}: {result.stderr}"

    def _copy_snapshot(self, name: str, mount: Path) -> None:
        copy_path = mount / STAGING_DIRECTORY / name
        with self._record(Event("snapshot_copy", name, mount.name)) as event:
            source_path = mount / TREES_DIRECTORY / ".snapshots" / name
            self._run_command(event, "copy-tree", source_path, copy_path, "--threads", "8")
            for path, observation in scan_directory(copy_path):
                event.entries[path] = observation.format_description()
            self._run_command(event, "remove-tree", copy_path, "--threads", "8")
            assert event.error or not copy_path.exists(), f"remove-tree has left {copy_path}"

    def read_snapshots(self) -> None:
        """Read random snapshots, which other processes delete meanwhile."""
        generator = random.Random(f"{self.seed}-reader")
        self.upgraded.wait()
        while not self.stopped.wait(generator.uniform(0, 0.5)):
            mount = generator.choice([*self.stable_mounts, self.victim_mount])
            if names := self.list_snapshots(mount):
                self.scan_snapshot(generator.choice(names), mount)

    def list_snapshots(self, mount: Path) -> list[str]:
        with self._record(Event("snapshot_list", mount=mount.name)) as event:
            event.entries = dict.fromkeys(os.listdir(mount / ".snapshots"))
        return sorted(event.entries)

    def scan_snapshot(self, name: str, mount: Path) -> None:
        with self._record(Event("snapshot_scan", name, mount.name)) as event:
            inode_numbers: dict[str, int] = {}
            for path, row in scan_directory(mount / ".snapshots" / name / TREES_DIRECTORY):
                inode_numbers[path] = row.status.st_ino
                event.entries[path] = row.format_description()
                event.times[path] = f"{row.status.st_mtime_ns} {row.status.st_ctime_ns}"
            name_counts = Counter(inode_numbers.values())
            event.name_counts = {path: name_counts[inode] for path, inode in inode_numbers.items()}

    def fill_user_quota(self) -> None:
        """Append to one user's files until EDQUOT, and then empty them, again and again."""
        generator = random.Random(f"{self.seed}-quota")
        self.upgraded.wait()
        self.cluster.run("quota", "set", "--user", QUOTA_UID, "--bytes", QUOTA_BYTES)
        sizes = {f"{STAGING_DIRECTORY}/quota-{index}/file": 0 for index in range(QUOTA_FILE_COUNT)}
        for path in sizes:
            (self.stable_mounts[0] / path).parent.mkdir()
            (self.stable_mounts[0] / path).touch()
            os.chown(self.stable_mounts[0] / path, QUOTA_UID, -1)
        while not self.stopped.wait(generator.uniform(0, 0.1)):
            mount, path = generator.choice(self.stable_mounts), generator.choice(list(sizes))
            event = Event("quota_write", mount=mount.name, index=sum(sizes.values()))
            event.byte_count = generator.randint(1, QUOTA_BYTES // 16)
            with self._record(event), open(mount / path, "ab", buffering=0) as file:
                file.write(bytes(event.byte_count))
            sizes[path] += 0 if event.error else event.byte_count
            size = (generator.choice(self.stable_mounts) / path).stat().st_size
            assert size == sizes[path], f"size={size}, expected {sizes[path]} after {event}"
            if event.error:
                for path in generator.sample(list(sizes), 3):
                    os.truncate(mount / path, 0)
                    sizes[path] = 0

    def write_under_lock(self, mount: Path) -> None:
        """Find the first free slot of a file, and write it through a later open of its path."""
        generator = random.Random(f"{self.seed}-{mount.name}")
        slots_path = mount / STAGING_DIRECTORY / "slots"
        # The victim holds the lock for most of the time, so that it is evicted with it.
        max_hold_s = 2.0 if mount == self.victim_mount else 0.05
        self.upgraded.wait()
        for count in itertools.count():
            if self.stopped.wait(0.02):
                return
            event = Event("lock_write", f"{mount.name}-{count}", mount.name)
            with self._record(event), open(slots_path.with_name("lock"), "ab") as lock_file:
                fcntl.flock(lock_file, fcntl.LOCK_EX)
                event.index = slots_path.stat().st_size // LOCK_SLOT_SIZE
                time.sleep(generator.uniform(0, max_hold_s))
                with open(slots_path, "r+b", buffering=0) as file:
                    file.seek(event.index * LOCK_SLOT_SIZE)
                    file.write(event.name.encode().ljust(LOCK_SLOT_SIZE))

    def scan_lock_slots(self, mount: Path) -> None:
        with self._record(Event("lock_scan", mount=mount.name)) as event:
            tokens = (mount / STAGING_DIRECTORY / "slots").read_text().split()
            event.entries = {str(index): token for index, token in enumerate(tokens)}

    def _record(self, event: Event) -> AbstractContextManager[Event]:
        return record_event(self.record_path, event)
