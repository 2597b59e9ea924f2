"""Open bugs of snapshots and clones. Each test asserts the correct behavior."""

import os
import subprocess

import pytest

from cluster_map.test_cluster_identity import MINIMAL_CLUSTER_OPTIONS
from harness import Cluster, wait_until
from mounts.test_known_issues_kernel_caches import Directories
from storage.test_space_reclamation import MIB, get_used_bytes


@pytest.fixture
def cluster(unstarted_cluster: Cluster) -> Cluster:
    unstarted_cluster.start_all(*MINIMAL_CLUSTER_OPTIONS)
    return unstarted_cluster


@pytest.mark.xfail(reason="git finds the virtual directory and omits mkdir", raises=AssertionError)
def test_git_checkout_creates_a_tracked_snapshots_directory(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    def run_git(*arguments: str) -> str:
        command = ["git", "-c", "user.name=test", "-c", "user.email=test@example.org", *arguments]
        environment = os.environ | {"GIT_CONFIG_GLOBAL": os.devnull}
        return subprocess.check_output(command, cwd=work_tree, env=environment, text=True)

    work_tree = mounted_directories[0]
    run_git("init", "--initial-branch", "main")
    run_git("commit", "--allow-empty", "-m", "Start")
    run_git("checkout", "-b", "feature")
    (work_tree / ".snapshots").mkdir()
    (work_tree / ".snapshots/expected_output").write_text("content")
    run_git("add", ".")
    run_git("commit", "-m", "Add the expected output")
    run_git("checkout", "main")
    shared_cluster.run("snapshot", "create", "before-checkout")
    run_git("checkout", "feature")
    assert run_git("status", "--porcelain") == ""


@pytest.mark.xfail(reason="no command prints the directory's flag", raises=AssertionError)
def test_a_command_shows_a_snapshot_exclusion(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    name = mounted_directories[0].name
    shared_cluster.run("snapshot", "exclude", name)
    commands = ("info", name), ("snapshot", "list"), ("status",)
    assert any("exclu" in shared_cluster.run(*command).stdout.lower() for command in commands)


# Not strict: both figures can briefly be 0 after a failover.
@pytest.mark.xfail(reason="a segment has no list of its files", raises=AssertionError, strict=False)
def test_snapshot_retains_no_clone_of_an_excluded_tree(cluster: Cluster) -> None:
    def get_retained_bytes() -> int:
        return cluster.run_json("snapshot", "list")[0]["retained_bytes"] or 0

    directory, size = cluster.mount() / "scratch", 8 * MIB
    directory.mkdir()
    cluster.run("snapshot", "exclude", directory.name)
    (directory / "source").write_bytes(os.urandom(size))
    with open(directory / "source", "rb") as source, open(directory / "clone", "wb") as clone:
        os.copy_file_range(source.fileno(), clone.fileno(), size)
    cluster.run("snapshot", "create", "nightly")
    wait_until(lambda: get_used_bytes(cluster) >= size, "the pool counts the data")
    for path in directory.iterdir():
        path.unlink()
    wait_until(
        lambda: get_retained_bytes() or not get_used_bytes(cluster), "the data is retained or freed"
    )
    assert get_retained_bytes() == 0


# Not strict: the result depends on the version of coreutils.
@pytest.mark.xfail(reason="cp 9.1 reads and writes its data", raises=AssertionError, strict=False)
def test_cp_clones_a_sparse_file(cluster: Cluster) -> None:
    mount = cluster.mount()
    for name in "dense", "sparse":
        (mount / name).write_bytes(os.urandom(4 * MIB))
    os.truncate(mount / "sparse", 5 * MIB)
    cluster.run("pool", "set-quota", "data", "1MiB")
    wait_until(cluster.is_data_pool_full, "the data pool is full")
    mount = cluster.mount()  # It starts with a map that has the flag.
    subprocess.run(["cp", mount / "dense", mount / "dense-copy"], check=True)
    assert subprocess.run(["cp", mount / "sparse", mount / "sparse-copy"]).returncode == 0
