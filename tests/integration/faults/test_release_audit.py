"""Snapshots, coding, clones and an upgrade from the previous release, together under faults.

Run it with `scripts/check-promises.sh -n 3 -k test_release_audit`. EPOCHFS_AUDIT_SEED selects
other calls and faults. docs/fault-tests.md describes the checks.
"""

import itertools
import multiprocessing
import os
import re
import shutil
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager
from functools import partial
from pathlib import Path

import pytest

from checker.audit.checks import check_record
from checker.audit.events import read_events
from checker.audit.faults import FaultInjector, FaultType
from checker.audit.tree_model import SCRATCH_DIRECTORY
from checker.audit.workers import KEPT_SNAPSHOT_COUNT, TREES_DIRECTORY, Workload, run_processes
from checker.audit_checks import AuditChecker
from checker.scenario import check_promises, enable_audit_trace, list_audit_paths
from harness import EPOCHFS, Cluster, Mount, fetch_url, wait_until
from harness.program import PREVIOUS_EPOCHFS
from harness.quota import assert_user_usage_matches_walk
from harness.waiting import DEFAULT_TIMEOUT_S
from storage.test_erasure_coding import get_bytes

pytestmark = pytest.mark.long_scenario

SEED = int(os.environ.get("EPOCHFS_AUDIT_SEED", 0))
STORAGE_NODE_COUNT = 8  # The code is 4+2, and a group is writable with two nodes down.
TREE_COUNT = 6
ACTIVE_TREE_COUNT = 4  # The others keep the data of the first phase.
MOUNT_FAULTS = ("evict_mount", "isolate_mount", "kill_mount", "pause_mount")

PROCESS_FAULTS: list[FaultType] = [
    *itertools.product(("kill", "erase", "pause"), ("metadata", "storage")),
    ("kill", "map"),
    ("pause", "map"),
    ("erase", "etcd"),
    ("isolate", "metadata"),
]
LINK_FAULTS: list[FaultType] = [
    *itertools.product(("isolate", "lose_packets", "cut_from:map"), ("metadata", "storage")),
    *itertools.product(("cut_from:metadata", "cut_from:all_mounts"), ("metadata", "storage")),
    ("cut_from:storage", "metadata"),
    ("cut_from:storage", "storage"),
    ("cut_from:one_mount", "metadata"),
    ("isolate", "map"),
]
DISK_FAULTS: list[FaultType] = [
    *itertools.product(
        ("old_disk", "foreign_disk", "cloned_disk", "erase"), ("storage", "metadata")
    ),
    ("old_disk", "map"),
    ("cloned_disk", "map"),
    ("old_disk", "etcd"),
    ("cloned_disk", "storage"),
    ("declare_lost", "storage"),
    ("corrupt_disk", "storage"),
]


def add_setting(cluster: Cluster, line: str) -> None:
    cluster.config_path.write_text(f"{line}\n{cluster.config_path.read_text()}")


def get_record_path(cluster: Cluster) -> Path:
    return cluster.log_directory / "events.jsonl"


def start_cluster(cluster: Cluster, program: Path) -> FaultInjector:
    options = "--storage-nodes", STORAGE_NODE_COUNT
    cluster.run("cluster", "up", cluster.directory, *options, program=program)
    injector = FaultInjector(cluster, get_record_path(cluster), SEED, program)
    add_setting(cluster, "directory_split_entries = 12")
    # Most outages then move replicas, and the longest ones also fragments.
    add_setting(cluster, "repair_delay_seconds = 1")
    injector.stop_nodes(*injector.nodes)
    injector.start_nodes(*injector.nodes)
    injector.wait_until_healthy()
    return injector


@pytest.fixture
def cluster(unstarted_cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> Cluster:
    enable_audit_trace(unstarted_cluster, monkeypatch)
    monkeypatch.setattr("subprocess._USE_VFORK", False)  # A child may block in closing a file.
    return unstarted_cluster


def start_workload(
    injector: FaultInjector, phase: str, programs: Sequence[Path]
) -> tuple[Workload, list[Mount]]:
    mounts, victim = injector.start_mounts(programs)
    cluster, paths = injector.cluster, [mount.path for mount in mounts]
    return (
        Workload(cluster, get_record_path(cluster), paths, victim.path, f"{SEED}-{phase}"),
        mounts,
    )


def list_tree_workers(workload: Workload, tree_count: int) -> list[Callable[[], None]]:
    return [partial(workload.change_tree, index) for index in range(tree_count)]


def list_snapshot_workers(workload: Workload) -> list[Callable[[], None]]:
    return [
        workload.read_snapshots,
        *(partial(workload.manage_snapshots, index) for index in (0, 1)),
    ]


def list_all_workers(workload: Workload) -> list[Callable[[], None]]:
    lock_mounts = *workload.stable_mounts[:2], workload.victim_mount
    return [
        *list_tree_workers(workload, ACTIVE_TREE_COUNT),
        *list_snapshot_workers(workload),
        workload.fill_user_quota,
        *(partial(workload.write_under_lock, mount) for mount in lock_mounts),
    ]


@contextmanager
def run_workers(
    workload: Workload, mounts: Sequence[Mount], workers: Sequence[Callable[[], None]]
) -> Iterator[None]:
    """Also run the main job, and the history checker on the stable mounts."""
    cluster, started = workload.cluster, multiprocessing.Event()

    def check_history() -> None:
        client = Cluster(cluster.directory, cluster.directory / workload.seed)
        client.client_directory.mkdir()
        client.log_directory = cluster.log_directory / workload.seed
        client.log_directory.mkdir()
        (client.log_directory / "audit").symlink_to(cluster.log_directory / "audit")
        with closing(client), check_promises(client, mounts):
            started.set()
            workload.stopped.wait()

    with run_processes([*workers, check_history], workload.stopped):
        assert started.wait(DEFAULT_TIMEOUT_S)
        yield


def enable_new_features(workload: Workload) -> None:
    for index in range(TREE_COUNT):
        workload.cluster.run(
            "snapshot", "exclude", f"{TREES_DIRECTORY}/{index}/{SCRATCH_DIRECTORY}"
        )
    workload.upgraded.set()
    workload.cluster.run("pool", "set-coding", "data", "--delay", 0, "--min-size", "64KiB")


def run_rounds(injector: FaultInjector, fault_types: Sequence[FaultType]) -> None:
    """Apply each of `fault_types` once, two at a time, and disturb the victim in most rounds."""
    shuffled_types = injector.random.sample(fault_types, len(fault_types))
    mount_faults = itertools.cycle(injector.random.sample([*MOUNT_FAULTS, None], 5))
    for index in range(0, len(shuffled_types), 2):
        time.sleep(3)  # Lets snapshots and coding resume, so that the next faults interrupt them.
        injector.run_round(shuffled_types[index:index + 2], next(mount_faults))


def scan_everything(workload: Workload, mount: Path) -> None:
    """No call may fail, although check_errors allows that on a mount that had a fault."""
    start_ns = time.monotonic_ns()
    for index in range(TREE_COUNT):
        workload.scan_tree(str(index), mount)
    for name in workload.list_snapshots(mount):
        workload.scan_snapshot(name, mount)
    workload.scan_lock_slots(mount)
    events = [event for event in read_events(workload.record_path) if event.start_ns > start_ns]
    assert [str(event) for event in events if event.error] == []
    assert any(event.kind == "snapshot_scan" for event in events)


def assert_valid_record(cluster: Cluster) -> None:
    events = read_events(get_record_path(cluster))
    violations = list(check_record(events))
    print(
        sorted(
            Counter(f"{event.kind} {(event.error or '')[:40]}".strip() for event in events).items()
        )
    )
    assert not violations, "\n".join(violations[:20])


def assert_valid_traces(cluster: Cluster) -> None:
    """For the scenarios without the history checker, which includes this check."""
    checker = AuditChecker.from_files(list_audit_paths(cluster))
    assert list(itertools.islice(checker.check_traces(), 20)) == []
    assert {"append_applied", "grant_used", "grant_released"} <= checker.event_counts.keys()


def assert_all_workers_had_results(cluster: Cluster) -> None:
    """Without these events, the checks of copies, locks and quotas would compare nothing."""
    results = {(event.kind, event.error) for event in read_events(get_record_path(cluster))}
    assert {("snapshot_copy", None), ("lock_write", None), ("quota_write", "EDQUOT")} <= results


def finish_audit(injector: FaultInjector, workload: Workload) -> None:
    """Read everything, also from the rebuilt state alone. Then delete it, which must free all."""
    cluster = injector.cluster
    scan_everything(workload, workload.victim_mount)
    (workload.victim_mount / "rejoined").write_text("content")
    assert (workload.stable_mounts[0] / "rejoined").read_text() == "content"
    assert_valid_record(cluster)
    assert_user_usage_matches_walk(cluster, workload.stable_mounts[0])
    coded_bytes, used_bytes = get_bytes(cluster, "coded_bytes"), get_bytes(cluster, "used_bytes")
    print(f"coded_bytes={coded_bytes} used_bytes={used_bytes}")
    assert coded_bytes > 0

    storage_names = injector.random.sample(cluster.list_node_names("storage"), 2)
    metadata_names = cluster.list_node_names("metadata")
    cluster.kill_nodes(*storage_names, *metadata_names)
    cluster.erase_nodes(*storage_names, *metadata_names)
    injector.start_nodes(*metadata_names)
    mount = cluster.mount().path
    scan_everything(workload, mount)
    injector.start_nodes(*storage_names)
    injector.wait_until_healthy()
    cluster.run("fsck")

    cluster.run("remove-tree", mount / TREES_DIRECTORY)
    workload.scan_and_delete_snapshots(workload.list_snapshots(mount), mount)
    assert workload.list_snapshots(mount) == []
    assert_valid_record(cluster)
    for path in mount.iterdir():
        if path.is_dir() and not path.is_symlink():
            cluster.run("remove-tree", path)
        else:
            path.unlink()
    wait_until(lambda: get_bytes(cluster, "raw_bytes") == 0, "the data pool is empty")


def write_first_data(injector: FaultInjector, phase: str, record_path: Path) -> None:
    """Fill all trees without faults, and leave no client."""
    workload, mounts = start_workload(injector, phase, 3 * [injector.programs["map-0"]])
    workload.record_path = record_path
    workload.create_directories(TREE_COUNT)
    with run_processes(list_tree_workers(workload, TREE_COUNT), workload.stopped):
        time.sleep(5)
    unmount_all(injector, mounts)


def unmount_all(injector: FaultInjector, mounts: Sequence[Mount]) -> None:
    assert injector.victim is not None
    for mount in (*mounts, injector.victim):
        mount.unmount()


def test_upgrade_under_faults(cluster: Cluster) -> None:
    assert PREVIOUS_EPOCHFS.exists(), "run scripts/build-previous-release.sh"
    injector = start_cluster(cluster, PREVIOUS_EPOCHFS)
    write_first_data(injector, "old", get_record_path(cluster))
    generator = injector.random
    fault_types = iter(generator.sample(PROCESS_FAULTS, len(PROCESS_FAULTS)))

    def upgrade_nodes(names: Sequence[str]) -> None:
        for name in names:
            injector.upgrade_node(name)
            time.sleep(1)

    workload, mounts = start_workload(
        injector, "mixed", [PREVIOUS_EPOCHFS, PREVIOUS_EPOCHFS, EPOCHFS]
    )
    names = generator.sample(list(injector.nodes), len(injector.nodes))
    workers = list_tree_workers(workload, ACTIVE_TREE_COUNT)
    with run_workers(workload, mounts, workers):
        for index, mount_fault in enumerate([None, *MOUNT_FAULTS]):
            batch = names[index::5]
            injector.run_round(
                [next(fault_types)], mount_fault, partial(upgrade_nodes, batch), batch
            )
    unmount_all(injector, mounts)
    assert_valid_record(cluster)

    def upgrade_cluster() -> None:
        wait_until(
            lambda: cluster.run("cluster", "upgrade", check=False).returncode == 0,
            "`cluster upgrade` succeeds",
        )
        enable_new_features(workload)
        add_setting(cluster, "require_encryption = true")  # Each later restart applies it.

    workload, mounts = start_workload(injector, "new", 3 * [EPOCHFS])
    with run_workers(workload, mounts, list_all_workers(workload)):
        # A server that is down during the command joins again only after a restart.
        down_nodes = [("pause", generator.choice(["storage", "metadata"])), ("kill", "map")]
        injector.run_round(down_nodes, None, upgrade_cluster, should_restart=True)
        run_rounds(injector, [*fault_types, *generator.sample(LINK_FAULTS, 3)])
    finish_audit(injector, workload)


def prepare_workload(injector: FaultInjector) -> tuple[Workload, list[Mount]]:
    write_first_data(injector, "first", get_record_path(injector.cluster))
    workload, mounts = start_workload(injector, "faults", 3 * [EPOCHFS])
    enable_new_features(workload)
    return workload, mounts


def run_audit(injector: FaultInjector, fault_types: Sequence[FaultType]) -> None:
    workload, mounts = prepare_workload(injector)
    with run_workers(workload, mounts, list_all_workers(workload)):
        run_rounds(injector, fault_types)
    finish_audit(injector, workload)
    assert_all_workers_had_results(injector.cluster)


def test_short_faults_during_snapshot_creations(cluster: Cluster) -> None:
    injector = start_cluster(cluster, EPOCHFS)
    workload, _ = prepare_workload(injector)
    fault_types = [row for row in (*PROCESS_FAULTS, *LINK_FAULTS) if row[1] == "metadata"]
    workload.create_shared_tree()
    workers: list[Callable[[], None]] = [
        *list_tree_workers(workload, ACTIVE_TREE_COUNT),
        *(partial(workload.move_shared_entries, mount) for mount in workload.stable_mounts),
        workload.create_snapshots,
    ]
    with run_processes(workers, workload.stopped):
        for fault_type in injector.random.sample(2 * fault_types, 2 * len(fault_types)):
            injector.run_short_fault(*fault_type)
        injector.wait_until_healthy()
    workload.scan_shared_tree()
    log_text = "".join(path.read_text() for path in cluster.log_directory.glob("metadata-*.log"))
    failed_attempt_count = log_text.count("an attempt to create snapshot")
    print(f"failed_attempt_count={failed_attempt_count}")
    assert failed_attempt_count > 0

    names = workload.list_snapshots(workload.victim_mount)
    injector.random.shuffle(names)
    readers = [
        partial(workload.scan_and_delete_snapshots, names[KEPT_SNAPSHOT_COUNT + index:: 3], mount)
        for index, mount in enumerate(workload.stable_mounts)
    ]
    with run_processes(readers, workload.stopped):
        pass
    finish_audit(injector, workload)
    assert_valid_traces(cluster)


def test_partitions(cluster: Cluster) -> None:
    run_audit(start_cluster(cluster, EPOCHFS), LINK_FAULTS)


def has_relayed_data(cluster: Cluster) -> bool:
    return any(
        re.search(r"(?m)^epochfs_storage_relayed_bytes_total\S* [1-9]", metrics)
        for node in cluster.list_nodes("storage")
        for metrics in [fetch_url(f"http://{node.metrics_address}/metrics")]
    )


def test_crashes_with_a_hot_file(cluster: Cluster) -> None:
    injector = start_cluster(cluster, EPOCHFS)
    workload, mounts = prepare_workload(injector)
    with run_workers(workload, mounts, [*list_all_workers(workload), workload.read_hot_file]):
        wait_until(lambda: has_relayed_data(cluster), "a node has relayed the hot file")
        run_rounds(injector, [*PROCESS_FAULTS, ("add_shard", "map"), ("drain", "storage")])
        injector.crash_all_nodes()
    finish_audit(injector, workload)
    assert_all_workers_had_results(cluster)


def test_full_pool(cluster: Cluster) -> None:
    injector = start_cluster(cluster, EPOCHFS)
    workload, _ = prepare_workload(injector)
    workload.may_fill_pool = True
    workers = [*list_tree_workers(workload, TREE_COUNT), *list_snapshot_workers(workload)]
    fault_types = injector.random.sample(PROCESS_FAULTS, len(MOUNT_FAULTS) + 1)
    with run_processes(workers, workload.stopped):
        for fault_type, mount_fault in zip(fault_types, [None, *MOUNT_FAULTS]):
            time.sleep(3)
            injector.run_round([("fill_pool", "map"), fault_type], mount_fault)
    assert any(event.error == "ENOSPC" for event in read_events(get_record_path(cluster)))
    finish_audit(injector, workload)
    assert_valid_traces(cluster)


def test_old_foreign_cloned_and_empty_disks(cluster: Cluster) -> None:
    injector = start_cluster(cluster, EPOCHFS)

    def make_spare_disks(kind: str, next_disks: Path | None) -> None:
        """Write other data under the same ids, save the disks, and restart with `next_disks`."""
        write_first_data(injector, kind, cluster.directory / f"{kind}.jsonl")
        # A later epoch, boot count and journal make a disk look like the survivor of a rollback.
        cluster.run(
            "bench", "--clients", 4, "--seconds", 5, "--rate", 100, "--epochs-per-minute", 6000
        )
        injector.crash_all_nodes()
        print(f"{kind} has epoch={cluster.get_status()['epoch']}")
        injector.stop_nodes(*injector.nodes)
        injector.spare_disks[kind] = cluster.directory / kind
        injector.copy_disks(injector.spare_disks[kind])
        for name in injector.nodes:
            injector.replace_disk(name, next_disks)
        for path in (cluster.log_directory / "audit").iterdir():  # The instance ids will recur.
            path.unlink()
        injector.start_nodes(*injector.nodes)
        injector.wait_until_healthy()

    make_spare_disks("foreign_disk", None)
    injector.stop_nodes(*injector.nodes)
    injector.copy_disks(cluster.directory / "original")
    injector.start_nodes(*injector.nodes)
    make_spare_disks("cloned_disk", cluster.directory / "original")
    shutil.rmtree(cluster.directory / "original")
    run_audit(injector, DISK_FAULTS)
