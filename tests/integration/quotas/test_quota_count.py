"""Renames, links and failovers while `quota set` counts a tree, and quotas of earlier releases."""

import errno
import os
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from subprocess import PIPE, Popen

import pytest

from harness import Cluster, wait_until
from harness.quota import assert_usage_matches_walk, get_quota
from quotas.test_quotas import expect_errno
from stored_cluster import start_from_archive


@contextmanager
def suspend_assignment(cluster: Cluster, tree: Path, byte_limit: str) -> Iterator[None]:
    """Run `quota set`, which waits for a stopped writer once it has assigned the first level."""

    def get_file_count() -> int:
        return sum(quota["used_files"] for quota in cluster.run_json("quota", "list"))

    writer, entry_count = cluster.mount(), len(os.listdir(tree))
    # This process must not have the file open: each child would close it, and wait for the mount.
    program = "exec 3>>open; echo >&3; echo; read line"
    (tree / "open").touch()
    with (
        Popen(["sh", "-c", program], cwd=writer / tree.name, stdin=PIPE, stdout=PIPE) as process,
        ThreadPoolExecutor(1) as executor,
    ):
        assert process.stdout and process.stdout.readline()
        old_file_count = get_file_count()
        writer.pause()
        try:
            arguments = "quota", "set", tree.name, "--bytes", byte_limit
            command = executor.submit(cluster.run, *arguments, check=False)
            wait_until(
                lambda: command.done() or abs(get_file_count() - old_file_count) >= entry_count,
                "the first level is assigned",
            )
            yield
        finally:
            writer.resume()
    cluster.run(*arguments)


@pytest.mark.parametrize("byte_limit", ["1MiB", "none"])
def test_renames_and_links_within_the_tree_give_no_exdev(cluster: Cluster, byte_limit: str) -> None:
    root = cluster.mount().path
    tree, deep = root / "tree", root / "tree/a/b/c"
    deep.mkdir(parents=True)
    for path in (tree / "down", tree / "upper", deep / "up", deep / "lower"):
        path.write_text(path.name)
    if byte_limit == "none":
        cluster.run("quota", "set", "tree", "--bytes", "1MiB")
    with suspend_assignment(cluster, tree, byte_limit):
        os.rename(tree / "down", deep / "down")
        os.rename(deep / "up", tree / "up")
        for source, destination in (tree / "upper", deep), (deep / "lower", tree):
            os.link(source, destination / source.name)
            source.unlink()
        if byte_limit != "none":
            (tree / "new").touch()
            with expect_errno(errno.EXDEV):
                os.rename(tree / "new", root / "new")
            with expect_errno(errno.EXDEV):
                os.link(tree / "new", root / "new")
    if byte_limit == "none":
        cluster.run("quota", "set", "/", "--bytes", "1MiB")
    assert_usage_matches_walk(cluster, root if byte_limit == "none" else tree)


def test_counted_inodes_can_leave_in_an_uncounted_directory(cluster: Cluster) -> None:
    root = cluster.mount().path
    tree, deep = root / "tree", root / "tree/a/b/c"
    deep.mkdir(parents=True)
    (tree / "directory").mkdir()
    for name in ("file", "directory/file"):
        (tree / name).write_text(name)
    with suspend_assignment(cluster, tree, "1MiB"):
        for name in ("file", "directory"):
            os.rename(tree / name, deep / name)
        try:
            os.rename(deep, root / "outside")
        except OSError as error:  # The writer's eviction has let the count continue.
            assert error.errno == errno.EXDEV
    assert_usage_matches_walk(cluster, tree)


def test_file_whose_link_is_deleted_before_a_failover_is_not_counted(cluster: Cluster) -> None:
    root = cluster.mount().path
    (root / "tree").mkdir()
    (root / "outside").write_text("data")
    os.link(root / "outside", root / "tree/link")
    with suspend_assignment(cluster, root / "tree", "1MiB"):
        (root / "tree/link").unlink()
        cluster.restart_nodes(cluster.get_status()["shards"][0]["server"])
    assert_usage_matches_walk(cluster, root / "tree")
    (root / "outside").write_bytes(bytes(2 << 20))


def test_hard_links_across_quotas_of_an_earlier_release_are_reported(
    unstarted_cluster: Cluster, tmp_path: Path
) -> None:
    """stored_quota_links.py describes the files."""

    def list_outside_links() -> dict[str, str]:
        quotas = cluster.run_json("quota", "list")
        return {row["path"]: row["outside_link"] for row in quotas if "outside_link" in row}

    cluster = unstarted_cluster
    start_from_archive(cluster, "7726553-quota-links", tmp_path)
    root = cluster.mount().path
    wait_until(lambda: bool(list_outside_links()), "the links are reported")
    assert list_outside_links() == {"/first": "/second/shared", "/second": "/first/shared"}
    assert '"/second/shared"' in cluster.run("quota", "list").stdout
    assert [get_quota(cluster, root / name)["used_files"] for name in ("first", "second")] == [1, 1]
    (root / "unlimited").write_bytes(bytes(2 << 20))

    (root / "first/shared").unlink()
    cluster.run("quota", "set", "first", "--bytes", "1MiB")
    wait_until(lambda: not list_outside_links(), "no link is reported")
    for name in ("first", "second"):
        assert_usage_matches_walk(cluster, root / name)
