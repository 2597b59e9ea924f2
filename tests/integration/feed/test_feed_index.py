"""`epochfs feed index` against a real cluster."""

import os
import random
import signal
import sqlite3
import stat
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

from epochfs import Client
from harness import Cluster, wait_until

KILL_COUNT = 50
DIRECTORY_COUNT = 8

Table = dict[bytes, tuple[Any, ...]]


def query_rows(database_path: Path, sql: str) -> list[tuple[Any, ...]]:
    with closing(sqlite3.connect(database_path, timeout=60)) as database:
        return database.execute(sql).fetchall()


def read_index(database_path: Path) -> Table:
    columns = "inode, mode, uid, gid, link_count, size, mtime, ctime, symlink_target"
    rows = query_rows(database_path, f"SELECT path, {columns} FROM paths")
    return {os.fsencode(row[0]): row[1:] for row in rows}


def scan_namespace(root: Path) -> Table:
    table: Table = {}
    for path in [root, *root.rglob("*")]:
        status = path.lstat()
        target = os.readlink(path) if stat.S_ISLNK(status.st_mode) else None
        table[os.fsencode("/" / path.relative_to(root))] = (
            *(status.st_ino, status.st_mode, status.st_uid, status.st_gid, status.st_nlink),
            *(status.st_size, status.st_mtime_ns, status.st_ctime_ns, target),
        )
    return table


def assert_index_matches(cluster: Cluster, root: Path, database_path: Path, name: str) -> None:
    expected = scan_namespace(root)  # Also commits every deferred write.
    cluster.run("feed", "index", name, "--database", database_path, "--until-current")
    assert read_index(database_path) == expected
    # The view hides unreachable rows.
    inode_count = len({row[0] for row in expected.values()})
    assert query_rows(database_path, "SELECT count(*) FROM inodes") == [(inode_count,)]
    assert query_rows(database_path, "SELECT count(*) FROM entries") == [(len(expected) - 1,)]


def move_across_shards(root: Path, stopped: threading.Event) -> int:
    """Rename files and trees among top-level directories, which are on different shards."""
    generator = random.Random(1)
    paths = sorted(root.glob("top-*/*"))
    rename_count = 0
    while not stopped.is_set():
        index = generator.randrange(len(paths))
        rename_count += 1
        directory = root / f"top-{generator.randrange(DIRECTORY_COUNT)}"
        paths[index] = paths[index].rename(directory / f"moved-{rename_count}")
        if paths[index].is_file():
            replacement = root / "top-0" / "replacement"
            os.link(root / "linked", replacement)
            replacement.rename(root / "top-2" / "replaced")
            (root / "top-3" / "new").write_text(str(rename_count))
            (root / "top-3" / "new").rename(root / "top-2" / "replaced")
    return rename_count


def test_index_equals_the_namespace_after_repeated_kills(cluster: Cluster) -> None:
    root, database_path = cluster.mount().path, cluster.directory / "index.sqlite"
    for index in range(DIRECTORY_COUNT):
        tree = root / f"top-{index}" / "tree"
        tree.mkdir(parents=True)
        (tree / "link").symlink_to("../target")
        (tree / os.fsdecode(b"'; DROP TABLE inodes; --\xff")).write_text("content")
        (tree.parent / "file").write_text("content")
    (root / "top-1" / "tree" / "link").rename(root / "link")
    (root / "linked").write_text("content")
    bench = cluster.spawn("bench", "--clients", 4, "--rate", 200, "--seconds", 3600)
    wait_until(lambda: any(root.glob("*bench*/**/*/*/*")), "the main job has created files")

    generator = random.Random(2)
    stopped = threading.Event()
    with ThreadPoolExecutor() as executor:
        mover = executor.submit(move_across_shards, root, stopped)
        try:
            for kill_index in range(KILL_COUNT):
                indexer = cluster.spawn("feed", "index", "indexer", "--database", database_path)
                # The first kills arrive during the registration and the scan.
                time.sleep(generator.uniform(0.01, 0.02 * (kill_index + 1)))
                assert indexer.poll() is None
                indexer.kill()
                indexer.wait()
        finally:
            stopped.set()
        assert mover.result() > 0
    assert bench.poll() is None
    bench.kill()  # Unlike a completed run, this leaves its files.
    wait_until(lambda: len(cluster.run_json("client", "list")) == 1, "its clients are evicted")

    assert_index_matches(cluster, root, database_path, "indexer")
    assert_index_matches(cluster, root, cluster.directory / "scanned.sqlite", "scanner")
    lag_by_name = {row["name"]: row["lag"] for row in cluster.run_json("feed", "list")}
    assert lag_by_name["indexer"] == 0


def test_index_refuses_unrelated_databases_and_lost_records(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path], tmp_path: Path
) -> None:
    def run_indexer(name: str, file_name: str) -> str:
        options = ("--database", tmp_path / file_name, "--until-current")
        return shared_cluster.run("feed", "index", name, *options, check=False).stderr

    (tmp_path / "text").write_text("not a database " * 10)
    assert "not a database" in run_indexer("first", "text")
    query_rows(tmp_path / "other", "CREATE TABLE samples(name)")
    assert "is not an EpochFS index" in run_indexer("first", "other")
    assert query_rows(tmp_path / "other", "SELECT name FROM sqlite_schema") == [("samples",)]
    assert shared_cluster.run_json("feed", "list") == []

    run_indexer("first", "index")
    assert 'belongs to consumer="first"' in run_indexer("second", "index")
    (mounted_directories[0] / "link").symlink_to("target")
    (record,) = shared_cluster.read_feed("first")
    position = ("--shard", record["shard"], "--through", record["record"])
    expected_message = "belongs to the index database"
    assert expected_message in run_indexer("first", "second-index")
    result = shared_cluster.run("feed", "ack", "first", *position, check=False)
    assert result.returncode != 0 and expected_message in result.stderr
    assert shared_cluster.read_feed("first") == [record]

    shared_cluster.run("feed", "deregister", "first")
    assert "not registered" in run_indexer("first", "index")
    shared_cluster.run("feed", "register", "first")
    assert "is not bound to database" in run_indexer("first", "index")


def test_refused_runs_disturb_no_indexer_and_bind_no_database(
    cluster: Cluster, tmp_path: Path
) -> None:
    def run_indexer(name: str, file_name: str) -> str:
        options = ("--database", tmp_path / file_name, "--until-current")
        result = cluster.run("feed", "index", name, *options, check=False)
        return result.stderr if result.returncode != 0 else ""

    def add_entry(name: str) -> None:
        with Client(cluster.config_path) as client:
            client.symlink("target", name)
        query = f"SELECT 1 FROM entries WHERE name = '{name}'"
        wait_until(lambda: query_rows(tmp_path / "index", query), f"the index has {name}")

    assert run_indexer("first", "index") == ""
    cluster.spawn("feed", "index", "first", "--database", tmp_path / "index")
    add_entry("earlier")
    assert "another indexer has database" in run_indexer("first", "index")
    assert "belongs to the index database" in run_indexer("first", "second-index")
    add_entry("later")
    assert run_indexer("second", "second-index") == ""


def test_index_refuses_the_database_of_another_cluster(
    shared_cluster: Cluster, cluster: Cluster, tmp_path: Path
) -> None:
    command = "feed", "index", "moved", "--until-current", "--database", tmp_path / "index"
    with Client(cluster.config_path) as client:
        client.symlink("target", "/original")
    cluster.run(*command)
    expected_rows = query_rows(tmp_path / "index", "SELECT * FROM paths")
    shared_cluster.run("feed", "register", "moved")
    with Client(shared_cluster.config_path) as client:
        for index in range(3):
            client.symlink("target", f"/foreign-{index}")
    records = shared_cluster.read_feed("moved")
    result = shared_cluster.run(*command, check=False)
    assert result.returncode != 0 and "is not bound to database" in result.stderr
    assert shared_cluster.read_feed("moved") == records
    assert query_rows(tmp_path / "index", "SELECT * FROM paths") == expected_rows
    shared_cluster.run("feed", "deregister", "moved")


def test_index_refuses_a_database_whose_next_record_is_lost(
    cluster: Cluster, tmp_path: Path
) -> None:
    database_path, backup_path = tmp_path / "index", tmp_path / "backup"
    command = "feed", "index", "restored", "--until-current", "--database"
    cluster.run(*command, database_path)
    query_rows(database_path, f"VACUUM INTO '{backup_path}'")
    expected_rows = read_index(backup_path)
    with Client(cluster.config_path) as client:
        client.symlink("target", "/acknowledged")
        cluster.run(*command, database_path)
        client.symlink("target", "/retained")
    records = cluster.read_feed("restored")
    assert len(records) == 1

    result = cluster.run(*command, backup_path, check=False)
    assert result.returncode != 0
    assert "record=1 of shard=0 was acknowledged but is not in database" in result.stderr
    assert read_index(backup_path) == expected_rows
    assert cluster.read_feed("restored") == records


def test_terminated_indexer_does_not_claim_to_be_current(cluster: Cluster, tmp_path: Path) -> None:
    names = cluster.list_node_names("metadata")
    cluster.pause_nodes(*names)
    database_path = tmp_path / "index"
    indexer = cluster.spawn("feed", "index", "new", "--until-current", "--database", database_path)
    wait_until(database_path.exists, "the indexer has started")
    wait_until(lambda: query_rows(database_path, "SELECT 1 FROM sqlite_master"), "tables exist")
    indexer.terminate()
    assert indexer.wait() == -signal.SIGTERM
    cluster.resume_nodes(*names)
