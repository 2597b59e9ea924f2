"""Stored state is used only by the cluster that wrote it, and a node is not taken for another."""

import shutil
import tarfile
import threading
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import pytest

from checker.faults import has_problem
from epochfs import Client
from harness import Cluster, wait_until
from stored_cluster import ARCHIVE_DIRECTORY, ETCD_KEY_RANGE, call_etcd

CLUSTER_OPTIONS = ("--metadata-servers", 2, "--storage-nodes", 5, "--storage-quota", "128MiB")
MINIMAL_CLUSTER_OPTIONS = ("--metadata-servers", 1, "--storage-nodes", 3)
FILE_COUNT = 20


def write_files(cluster: Cluster, prefix: str = "own", indexes: range = range(FILE_COUNT)) -> None:
    with Client(cluster.config_path) as client:
        for index in indexes:
            with client.open(f"/{index}", "w") as file:
                file.write(f"{prefix}-{index:02}")


def check_files(cluster: Cluster) -> None:
    with Client(cluster.config_path) as client:
        for index in range(FILE_COUNT):
            with client.open(f"/{index}") as file:
                assert file.read() == f"own-{index:02}"


def fill_and_stop(cluster: Cluster) -> None:
    """Leave other files, a backup, and an epoch above that of a new cluster."""
    write_files(cluster, "old")
    for index in range(60):
        cluster.run("pool", "set-quota", "data", f"{index + 1}GiB")
    cluster.stop_all()
    cluster.start_all()  # Each server records the epoch of its start.
    cluster.run("map", "backup", cluster.directory / "map.backup")
    cluster.stop_all()


@pytest.fixture(scope="module", params=["current", "0.1.0", "7726553"])
def foreign_directory(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[Path]:
    """The `nodes` and `map.backup` of another cluster, as each release writes them."""
    directory = tmp_path_factory.mktemp("foreign-cluster")
    if request.param == "current":
        with closing(Cluster(directory)) as cluster:
            cluster.start_all(*CLUSTER_OPTIONS)
            fill_and_stop(cluster)
    else:
        with tarfile.open(ARCHIVE_DIRECTORY / f"{request.param}.tar.xz") as archive:
            archive.extractall(directory)
    yield directory
    shutil.rmtree(directory)


@pytest.fixture
def cluster(unstarted_cluster: Cluster) -> Cluster:
    unstarted_cluster.start_all(*CLUSTER_OPTIONS)
    write_files(unstarted_cluster)
    return unstarted_cluster


def start_with_disk(cluster: Cluster, name: str, source_directory: Path) -> None:
    if cluster.get_node(name).pid is not None:
        cluster.kill_nodes(name)
    cluster.erase_nodes(name)
    shutil.copytree(source_directory / name, cluster.get_node(name).data_directory)
    cluster.run("cluster", "start", cluster.directory, name, check=False)


def wait_for_refusal(cluster: Cluster, name: str) -> None:
    wait_until(lambda: cluster.get_node(name).pid is None, f"{name} has exited", timeout_s=60)
    assert "another cluster" in (cluster.log_directory / f"{name}.log").read_text()


def check_disk_is_refused(cluster: Cluster, source_directory: Path, should_exit: bool) -> None:
    log_path = cluster.log_directory / "storage-0.log"
    start_count = log_path.read_text().count("started as node_id")
    start_with_disk(cluster, "storage-0", source_directory)
    wait_until(lambda: "another cluster" in log_path.read_text(), "the node refuses", timeout_s=60)
    assert any(has_problem(cluster, "node_down") for _ in range(10))  # Each request probes.
    assert not has_problem(cluster, "etcd_state_lost")
    check_files(cluster)
    assert "nothing to restore" in cluster.run("map", "restore", "--force", check=False).stderr
    assert log_path.read_text().count("started as node_id") == start_count
    if should_exit:
        wait_for_refusal(cluster, "storage-0")
    else:  # Without another cluster's id on its disk, it waits for a restore.
        assert cluster.get_node("storage-0").pid is not None
        cluster.kill_nodes("storage-0")
    cluster.erase_nodes("storage-0")
    cluster.start_nodes("storage-0")
    cluster.wait_until_healthy()
    cluster.run("fsck")


def erase_etcd(cluster: Cluster) -> None:
    """Stop every node but etcd, whose keys are deleted."""
    cluster.kill_nodes(*(node.name for node in cluster.list_nodes() if node.role != "etcd"))
    call_etcd(cluster, "deleterange", ETCD_KEY_RANGE)


def start_until_halted(cluster: Cluster) -> None:
    cluster.start_nodes(*cluster.list_node_names())
    wait_until(lambda: has_problem(cluster, "etcd_state_lost"), "the map service has halted")


def restart_all(cluster: Cluster) -> None:
    cluster.stop_all()
    cluster.start_all()


def test_storage_node_refuses_a_foreign_disk(cluster: Cluster, foreign_directory: Path) -> None:
    has_cluster_id = (foreign_directory / "keys").exists()
    check_disk_is_refused(cluster, foreign_directory / "nodes", should_exit=has_cluster_id)


def test_storage_node_refuses_a_disk_of_an_earlier_cluster_with_the_same_keys(
    cluster: Cluster,
) -> None:
    fill_and_stop(cluster)
    old_directory = (cluster.directory / "nodes").rename(cluster.directory / "old-nodes")
    cluster.start_all()
    write_files(cluster)
    start_with_disk(cluster, "metadata-0", old_directory)
    check_disk_is_refused(cluster, old_directory, should_exit=False)


def test_restore_recovers_from_a_start_without_etcd_data_and_disks(cluster: Cluster) -> None:
    cluster.stop_all()
    old_directory = (cluster.directory / "nodes").rename(cluster.directory / "old-nodes")
    cluster.start_all()
    cluster.stop_all()
    storage_names = cluster.list_node_names("storage")
    for name in (*storage_names, *cluster.list_node_names("metadata")):
        cluster.erase_nodes(name)
        shutil.copytree(old_directory / name, cluster.get_node(name).data_directory)
    for name in storage_names:  # It must not apply to a disk that has a history id.
        (cluster.get_node(name).data_directory / "adopt-disk").touch()
    cluster.start_nodes(*cluster.list_node_names())
    wait_until(
        lambda: cluster.run("map", "restore", check=False).returncode == 0,
        "the restore has replaced the new map",
        timeout_s=60,
    )
    restart_all(cluster)
    check_files(cluster)


def start_after_a_clone(cluster: Cluster, clone_restart_count: int = 0) -> Path:
    """Write files in two copies of a cluster. Return the other copy's directory of nodes."""
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    cluster.stop_all()
    node_directory = cluster.directory / "nodes"
    base_directory = shutil.copytree(node_directory, cluster.directory / "base-nodes")
    cluster.start_all()
    write_files(cluster, "old")
    for _ in range(clone_restart_count):
        for size in range(1, 21):  # The disks record a higher epoch than the other copy reaches.
            cluster.run("pool", "set-quota", "data", f"{size}GiB")
        cluster.kill_nodes("storage-0")
        wait_until(lambda: has_problem(cluster, "node_down"), "the node is down")
        cluster.start_nodes("storage-0")
        cluster.run("status", "--wait")
    cluster.stop_all()
    clone_directory = node_directory.rename(cluster.directory / "clone-nodes")
    base_directory.rename(node_directory)
    cluster.start_all()
    write_files(cluster)
    return clone_directory


def is_disk_accepted(cluster: Cluster, source_directory: Path) -> bool:
    cluster.kill_nodes("storage-0")
    wait_until(lambda: has_problem(cluster, "node_down"), "the node is down")
    start_with_disk(cluster, "storage-0", source_directory)
    wait_until(
        lambda: cluster.get_node("storage-0").pid is None or not has_problem(cluster, "node_down"),
        "the node has exited or joined",
    )
    return cluster.get_node("storage-0").pid is not None


def test_disk_of_a_clone_serves_no_read(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    clone_directory = start_after_a_clone(cluster)
    map_names = cluster.list_node_names("map")
    with Client(cluster.config_path) as client:
        client.scandir("/")
        # The shard stops below. Until it has recorded the listing's grants, they last only 1.5 s.
        time.sleep(2)
        cluster.kill_nodes(*map_names)  # A node without a map serves reads too.
        start_with_disk(cluster, "storage-0", clone_directory)
        start_with_disk(cluster, "storage-1", clone_directory)
        cluster.pause_nodes("storage-2")  # The reads try the other two replicas.
        threading.Timer(1, cluster.resume_nodes, ["storage-2"]).start()
        for index in range(FILE_COUNT):
            with client.open(f"/{index}") as file:
                assert file.read() == f"own-{index:02}"
        cluster.kill_nodes("storage-0", "storage-1")
        cluster.erase_nodes("storage-0", "storage-1")
        cluster.start_nodes(*map_names, "storage-0", "storage-1")
    cluster.run("status", "--wait")
    assert not is_disk_accepted(cluster, clone_directory)
    wait_for_refusal(cluster, "storage-0")


def test_disk_of_an_old_clone_is_refused(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    clone_directory = start_after_a_clone(cluster)
    for _ in range(8):
        cluster.restart_nodes("storage-0")
        cluster.run("status", "--wait")
    assert not is_disk_accepted(cluster, clone_directory)


def restore_map(cluster: Cluster, stopped_names: list[str]) -> None:
    erase_etcd(cluster)
    cluster.start_nodes(*(name for name in cluster.list_node_names() if name not in stopped_names))
    wait_until(
        lambda: cluster.run("map", "restore", check=False).returncode == 0, "the map is restored"
    )


def test_disk_of_a_clone_is_refused_after_a_restore(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    clone_directory = start_after_a_clone(cluster)
    restore_map(cluster, stopped_names=[])
    restart_all(cluster)
    assert not is_disk_accepted(cluster, clone_directory)


@pytest.mark.parametrize("clone_restart_count", [1, 2])
def test_disk_of_a_clone_is_refused_at_the_first_start_after_a_restore(
    unstarted_cluster: Cluster, clone_restart_count: int
) -> None:
    cluster = unstarted_cluster
    clone_directory = start_after_a_clone(cluster, clone_restart_count)
    restore_map(cluster, stopped_names=["storage-0"])
    log_path = cluster.log_directory / "storage-0.log"
    start_count = log_path.read_text().count("started as node_id")
    start_with_disk(cluster, "storage-0", clone_directory)
    wait_until(
        lambda: cluster.get_node("storage-0").pid is None
        or log_path.read_text().count("started as node_id") > start_count,
        "the node has exited or joined",
    )
    assert cluster.get_node("storage-0").pid is None
    assert "a clone of this one" in log_path.read_text()


def test_disk_of_a_clone_with_more_starts_causes_no_halt(unstarted_cluster: Cluster) -> None:
    """The disk has a higher epoch, and its node counts as up when a map leader writes its copy."""
    cluster = unstarted_cluster
    clone_directory = start_after_a_clone(cluster, clone_restart_count=2)
    map_names = cluster.list_node_names("map")
    cluster.kill_nodes(*map_names)
    start_with_disk(cluster, "storage-0", clone_directory)
    cluster.start_nodes(*map_names)
    wait_for_refusal(cluster, "storage-0")
    cluster.erase_nodes("storage-0")
    cluster.start_nodes("storage-0")
    cluster.run("status", "--wait")
    check_files(cluster)


def test_metadata_disk_of_a_clone_causes_no_halt(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    clone_directory = start_after_a_clone(cluster, clone_restart_count=2)
    (clone_directory / "metadata-0/epoch").write_text("1000")  # A server writes it every 30 s.
    shutil.rmtree(clone_directory / "metadata-0/shard-0")
    log_path = cluster.log_directory / "metadata-0.log"
    start_count = log_path.read_text().count("started as instance_id")
    start_with_disk(cluster, "metadata-0", clone_directory)
    wait_until(
        lambda: has_problem(cluster, "etcd_state_lost")
        or log_path.read_text().count("started as instance_id") > start_count,
        "the server has joined or halted the map service",
    )
    assert not has_problem(cluster, "etcd_state_lost")
    check_files(cluster)


def test_own_disks_are_accepted_after_a_restore_without_their_last_start(
    unstarted_cluster: Cluster,
) -> None:
    """A node's start does not wait until the copies of the map have it."""
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    write_files(cluster)
    names = cluster.list_node_names("storage")
    cluster.pause_nodes("metadata-0")  # Its commits do wait for the copies.
    cluster.kill_nodes(*names)
    for name in names:
        shutil.copytree(
            cluster.get_node(name).data_directory / "map-backup", cluster.directory / name
        )
    log_paths = [cluster.log_directory / f"{name}.log" for name in names]
    cluster.start_nodes(*names)
    wait_until(
        lambda: all(path.read_text().count("started as node_id") > 1 for path in log_paths),
        "the disks have recorded another start",
    )
    erase_etcd(cluster)
    for name in names:
        mirror_directory = cluster.get_node(name).data_directory / "map-backup"
        shutil.rmtree(mirror_directory)
        (cluster.directory / name).rename(mirror_directory)
    start_until_halted(cluster)
    wait_until(
        lambda: cluster.run("map", "restore", check=False).returncode == 0, "the map is restored"
    )
    restart_all(cluster)
    check_files(cluster)


def test_disk_of_another_history_without_records_is_adopted(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    cluster.stop_all()
    old_directory = (cluster.directory / "nodes").rename(cluster.directory / "old-nodes")
    for name in ("containers", "index"):
        shutil.rmtree(old_directory / "storage-0" / name)
    cluster.start_all()
    assert is_disk_accepted(cluster, old_directory)


def test_fsck_finds_replicas_with_different_content(unstarted_cluster: Cluster) -> None:
    """A disk comes from a clone of the cluster, whose segments have the same ids and lengths."""
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    cluster.stop_all()
    node_directory = cluster.directory / "nodes"
    base_directory = shutil.copytree(node_directory, cluster.directory / "base-nodes")
    cluster.start_all()
    file_count = 100  # One file in eight gets the same segment id and group in both copies.
    for index in range(file_count):  # Each session takes an id, so the files get odd and even ones.
        write_files(cluster, "old", range(index, index + 1))
    cluster.stop_all()
    old_directory = node_directory.rename(cluster.directory / "old-nodes")
    base_directory.rename(node_directory)
    # The restore skips the ids of the clone's journal segments, which would block the catch-up.
    cluster.erase_nodes(*cluster.list_node_names("etcd"))
    start_until_halted(cluster)
    wait_until(
        lambda: cluster.run("map", "restore", check=False).returncode == 0, "the map is restored"
    )
    restart_all(cluster)
    write_files(cluster, indexes=range(file_count))
    (old_directory / "storage-0/adopt-disk").touch()
    start_with_disk(cluster, "storage-0", old_directory)
    cluster.run("status", "--wait")
    assert "has replicas with different content" in cluster.run("fsck", check=False).stdout


@pytest.mark.long_scenario
def test_periodic_comparison_finds_different_content(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    test_fsck_finds_replicas_with_different_content(cluster)
    wait_until(  # A node compares its replicas 30 to 60 s after its start.
        lambda: "different content" in str(cluster.get_status()["problems"]),
        "status reports the difference",
        120,
    )
    cluster.kill_nodes("storage-0")
    cluster.erase_nodes("storage-0")
    cluster.start_nodes("storage-0")
    cluster.wait_until_healthy()
    cluster.run("fsck")


@contextmanager
def roll_back_storage(cluster: Cluster) -> Iterator[None]:
    """Lose the changes that the block makes in a minimal cluster, and accept the loss."""
    storage_names = cluster.list_node_names("storage")
    old_directory = cluster.directory / "old-nodes"
    cluster.kill_nodes(*storage_names)
    for name in storage_names:
        shutil.copytree(cluster.get_node(name).data_directory, old_directory / name)
    cluster.start_nodes(*storage_names)
    yield
    cluster.kill_nodes("metadata-0", *storage_names)
    cluster.erase_nodes("metadata-0", *storage_names)
    for name in storage_names:
        shutil.copytree(old_directory / name, cluster.get_node(name).data_directory)
    cluster.start_nodes("metadata-0", *storage_names)
    wait_until(
        lambda: cluster.run("node", "accept-loss", "storage-0", check=False).returncode == 0,
        "all three nodes have failed the disk check",
    )


def test_no_id_is_reused_after_an_accepted_loss(unstarted_cluster: Cluster) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)

    def list_inodes() -> set[int]:
        with Client(cluster.config_path) as client:
            return {attributes.inode for attributes in client.scandir("/").values()}

    with roll_back_storage(cluster):
        write_files(cluster, "old")
        lost_inodes = list_inodes()
    assert list_inodes() == set()
    write_files(cluster)
    assert min(list_inodes()) > max(lost_inodes)
    check_files(cluster)


def test_foreign_metadata_disk_does_not_halt_the_map_service(
    cluster: Cluster, foreign_directory: Path
) -> None:
    start_with_disk(cluster, "metadata-0", foreign_directory / "nodes")
    if (foreign_directory / "keys").exists():
        wait_for_refusal(cluster, "metadata-0")
    else:  # The server replaces the replicas of an earlier release, which have other journal ids.
        cluster.wait_until_healthy()
        cluster.kill_nodes("metadata-1")
    check_files(cluster)
    assert not has_problem(cluster, "etcd_state_lost")


def test_restore_refuses_a_foreign_backup(cluster: Cluster, foreign_directory: Path) -> None:
    erase_etcd(cluster)
    start_until_halted(cluster)
    for options in ((), ("--force",)):
        backup_path = foreign_directory / "map.backup"
        result = cluster.run("map", "restore", backup_path, *options, check=False)
        assert "belongs to another cluster" in result.stderr
    cluster.run("map", "restore")
    restart_all(cluster)
    check_files(cluster)


def test_restore_does_not_count_answers_from_empty_disks(cluster: Cluster) -> None:
    backup_path = cluster.directory / "map.backup"
    cluster.run("map", "backup", backup_path)
    erase_etcd(cluster)
    cluster.erase_nodes(*cluster.list_node_names("storage"))
    cluster.start_nodes(*cluster.list_node_names("map"), *cluster.list_node_names("metadata"))
    wait_until(lambda: has_problem(cluster, "etcd_state_lost"), "the map service has halted")
    cluster.start_nodes(*cluster.list_node_names("storage"))
    result = cluster.run("map", "restore", backup_path, check=False)
    assert "storage-0" in result.stderr and "--force" in result.stderr


@pytest.mark.parametrize("is_server_key_lost", [False, True])
def test_replaced_keys_keep_the_cluster_id(cluster: Cluster, is_server_key_lost: bool) -> None:
    backup_path = cluster.directory / "map.backup"
    cluster.run("map", "backup", backup_path)
    cluster.stop_all()
    for _ in range(2):
        if is_server_key_lost:
            (cluster.key_directory / "server.key").unlink()
        cluster.run("cluster", "replace-keys", cluster.directory)
    cluster.start_all()
    erase_etcd(cluster)
    start_until_halted(cluster)
    cluster.run("map", "restore", backup_path)
    restart_all(cluster)
    check_files(cluster)


def test_map_server_refuses_the_state_of_another_cluster(cluster: Cluster) -> None:
    cluster.kill_nodes(*(node.name for node in cluster.list_nodes() if node.role != "etcd"))
    (cluster.key_directory / "server.key").write_text("ab" * 32)
    cluster.run("cluster", "start", cluster.directory, "map-0", check=False)
    wait_for_refusal(cluster, "map-0")


def test_node_at_the_address_of_a_dead_node_is_not_taken_for_it(cluster: Cluster) -> None:
    cluster.run("status", "--wait")
    map_names = cluster.list_node_names("map")
    cluster.kill_nodes(*map_names)  # No leader sees the address refuse connections.
    cluster.kill_nodes("storage-0")
    cluster.config_path.write_text(cluster.config_path.read_text().replace("storage-0", "new"))
    cluster.start_nodes("new")
    cluster.start_nodes(*map_names)

    def is_reported_down() -> bool:
        status = cluster.get_status()
        assert status["health"] != "ok"
        return "storage node storage-0 is down" in [row["message"] for row in status["problems"]]

    # Each request probes the address. A probe may time out, which proves nothing.
    assert any(is_reported_down() for _ in range(10))


def test_own_replica_is_salvaged_after_a_restore_without_its_takeover(
    unstarted_cluster: Cluster,
) -> None:
    cluster = unstarted_cluster
    cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    backup_path = cluster.directory / "map.backup"
    cluster.run("map", "backup", backup_path)
    cluster.restart_nodes("metadata-0")
    with Client(cluster.config_path) as client:
        client.mkdir("/directory")
    map_names, storage_names = cluster.list_node_names("map"), cluster.list_node_names("storage")
    cluster.kill_nodes(*map_names, *storage_names)
    call_etcd(cluster, "deleterange", ETCD_KEY_RANGE)
    for name in storage_names:
        shutil.rmtree(cluster.get_node(name).data_directory / "map-backup")
    cluster.start_nodes(*map_names)
    cluster.run("map", "restore", backup_path, "--force")
    cluster.start_all()
    with Client(cluster.config_path) as client:
        assert "directory" in client.listdir("/")
