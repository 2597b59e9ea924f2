"""Paths, selection and workers of the feed, through the command line, C and Python."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from checker.faults import get_active_node
from epochfs import Client, Feed
from feed.test_feed_index import query_rows
from harness import Cluster, wait_until
from harness.program import REPOSITORY_DIRECTORY, make_environment
from libraries.test_libraries import build_c_program


def get_lag(cluster: Cluster, name: str) -> int | None:
    lags: dict[str, int] = {row["name"]: row["lag"] for row in cluster.run_json("feed", "list")}
    return lags.get(name)


def test_indexing_service_of_the_manual(cluster: Cluster, tmp_path: Path) -> None:
    manual = (REPOSITORY_DIRECTORY / "docs" / "feed.md").read_text()
    (program,) = re.findall(r"(?s)```python\n(.*?)```", manual)
    root = cluster.mount().path
    command = [sys.executable, "-c", program, str(root)]
    output_path = tmp_path / "output"

    def run_service_until_current() -> None:
        environment = make_environment({"EPOCHFS_CONFIG": str(cluster.config_path)})
        environment["PYTHONPATH"] = str(REPOSITORY_DIRECTORY / "python")
        with (
            open(output_path, "a") as output,
            subprocess.Popen(command, env=environment, stdout=output) as process,
        ):
            try:
                # `feed list` also has a consumer that only some shards have registered.
                wait_until(
                    lambda: cluster.run("feed", "read", "bam-index", check=False).returncode == 0,
                    "every shard has registered the service",
                )
                wait_until(lambda: get_lag(cluster, "bam-index") == 0, "the service is current")
            finally:
                process.kill()

    run_service_until_current()
    run_directory = root / "runs" / "first"
    run_directory.mkdir(parents=True)
    for path in (run_directory / "a.bam", run_directory / "b.tmp", root / "outside.bam"):
        path.write_text("content")
    wait_until(
        lambda: sum("close_reason" in row for row in cluster.read_feed("bam-index")) == 3,
        "the mount has reported three closes",
    )
    (run_directory / "b.tmp").rename(run_directory / "b.bam")
    (run_directory / "c.tmp").touch()
    (run_directory / "c.tmp").rename(root / "moved-out.bam")
    with open(run_directory / "open.bam", "wb", buffering=0) as file:
        file.write(b"content")
        os.utime(file.fileno())
        run_directory.rename(root / "runs" / "second")
        cluster.restart_nodes(*cluster.list_node_names("metadata"))
        run_service_until_current()
    wait_until(lambda: get_lag(cluster, "bam-index"), "the mount has reported the last close")
    run_service_until_current()

    def check_and_clear_output(*names: str) -> None:
        expected_lines = [os.fsencode(f"/runs/{name} {os.getuid()}") for name in names]
        assert sorted(output_path.read_bytes().splitlines()) == sorted(expected_lines)
        output_path.unlink()

    # The open file has one line from its directory's rename, and one from its close.
    moved_names = ("second/a.bam", "second/b.bam", "second/open.bam")
    names = [line.split()[0] for line in output_path.read_text().splitlines()]
    assert names.index("/runs/first/a.bam") < names.index("/runs/first/b.bam")
    assert names[-1] == "/runs/second/open.bam"
    check_and_clear_output("first/a.bam", "first/b.bam", *moved_names, "second/open.bam")
    (root / "incoming" / "lane").mkdir(parents=True)
    os.link(root / "outside.bam", root / "incoming" / "lane" / "moved.bam")
    (root / "incoming").rename(root / "runs" / "third")
    os.link(root / "outside.bam", root / "runs" / "linked-\udcff.bam")
    (root / "runs" / "temporary").symlink_to("second")
    (root / "runs" / "temporary").rename(root / "runs" / "latest")
    run_service_until_current()
    check_and_clear_output("third/lane/moved.bam", "linked-\udcff.bam")


def test_index_query_of_the_manual_finds_a_name_that_is_not_utf8(
    cluster: Cluster, tmp_path: Path
) -> None:
    manual = (REPOSITORY_DIRECTORY / "docs" / "feed.md").read_text()
    (query,) = re.findall(r'sqlite3 index.sqlite "(.*)"', manual)
    with Client(cluster.config_path) as client:
        client.symlink("target", b"/\xff.bam")
    cluster.run("feed", "index", "indexer", "--until-current", "--database", tmp_path / "index")
    assert [row[0] for row in query_rows(tmp_path / "index", query)] == [b"/\xff.bam"]


def test_workers_share_the_selected_records(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path], tmp_path: Path
) -> None:
    cluster, directory = shared_cluster, mounted_directories[0]
    subtree = f"/{directory.name}"
    cluster.run("feed", "register", "workers")
    cluster.run("feed", "register", "c-example")
    for index in range(8):
        (directory / f"{index}").mkdir()
        (directory / f"{index}" / "link").symlink_to("target")
        (directory / f"{index}").rename(directory / f"renamed-{index}")
    expected_paths = [f"{subtree}/{index}/link" for index in range(8)]

    command = [build_c_program("examples/print_paths.c", tmp_path), cluster.config_path]
    with subprocess.Popen([*command, "c-example", "symlink"], stdout=subprocess.PIPE) as process:
        try:
            wait_until(lambda: get_lag(cluster, "c-example") == 0, "the C example is current")
        finally:
            process.kill()
        lines = process.communicate()[0].splitlines()
    assert sorted(json.loads(line)["path"] for line in lines) == expected_paths

    paths = []
    with Feed(cluster.config_path) as feed:
        last_records = dict(enumerate(feed.get_last_records()))
        rows = cluster.read_feed("workers", "--under", "/absent", "--cursors")
        assert {row["shard"]: row["record"] for row in rows} == last_records
        assert {row["type"] for row in rows} == {"cursor"}
        for index in range(3):
            options = ("--paths", "--type", "symlink,unlink", "--workers", 3, "--worker", index)
            expected_records = cluster.read_feed("workers", *options)
            assert {record["shard"] % 3 for record in expected_records} == {index}
            records = []
            reader = feed.open_reader(
                "workers", under=subtree, types=["symlink"], worker_index=index, worker_count=3
            )
            while reader.cursors[index::3] != list(last_records.values())[index::3]:
                if batch := reader.read_batch():
                    records += batch.records
                    reader.acknowledge_batch(batch)
            assert sorted(records, key=lambda record: int(record["shard"])) == expected_records
            paths += [record["path"] for record in records]
    assert sorted(paths) == expected_paths
    assert get_lag(cluster, "workers") == 0


@pytest.mark.parametrize("outside_link_count", [1, 40])
def test_subtree_selects_a_file_by_any_hard_link(cluster: Cluster, outside_link_count: int) -> None:
    with Client(cluster.config_path) as client:
        for directory in ("/scratch", "/runs"):
            client.mkdir(directory)
        client.open("/scratch/0", "x").close()
        for index in range(1, outside_link_count):
            client.link("/scratch/0", f"/scratch/{index}")
        client.link("/scratch/0", "/runs/file")
        cluster.run("feed", "register", "links")
        client.chmod("/runs/file", 0o600)
        client.setxattr("/runs/file", "user.name", b"value")
        with client.open("/runs/file", "a") as file:
            file.write("content")
        wait_until(
            lambda: any("close_reason" in row for row in cluster.read_feed("links")),
            "the client has reported the close",
        )
    records = cluster.read_feed("links", "--under", "/runs")
    all_records = cluster.read_feed("links")
    assert [row["record"] for row in records] == [row["record"] for row in all_records]
    assert {row["type"] for row in records} == {"setattr", "xattr", "write"}
    if outside_link_count == 1:
        assert {row["path"] for row in records} == {"/runs/file"}
        assert cluster.read_feed("links", "--under", "/absent") == []


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (("--type", "write,close"), 'type="close"'),
        (("--under", "/a/../b"), 'under="/a/../b"'),
        (("--workers", "2", "--worker", "2"), "worker_index=2"),
        (("--workers", "0"), "worker_count=0"),
    ],
)
def test_invalid_selection(shared_cluster: Cluster, options: tuple[str, ...], message: str) -> None:
    result = shared_cluster.run("feed", "read", "workers", *options, check=False)
    assert result.returncode != 0 and message in result.stderr


def test_change_after_a_rename_has_the_new_path(unstarted_cluster: Cluster, tmp_path: Path) -> None:
    cluster = unstarted_cluster
    library_path, source_path = tmp_path / "clock_skew.so", Path(__file__).with_name("clock_skew.c")
    subprocess.run(["clang-19", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    environment = {"LD_PRELOAD": str(library_path), "CLOCK_SKEW_DIRECTORY": str(tmp_path)}
    cluster.start_all(environment=environment)
    with Client(cluster.config_path) as renamer, Client(cluster.config_path) as writer:
        renamer.mkdir("/old")
        files = []
        for index in range(8):  # Top-level directories are spread over the shards.
            renamer.mkdir(f"/{index}")
            files.append(writer.open_raw(f"/{index}/file", os.O_WRONLY | os.O_CREAT))
            renamer.rename(f"/{index}", f"/old/{index}")
        cluster.run("feed", "register", "skewed")
        (tmp_path / str(cluster.get_node(get_active_node(cluster, "metadata")).pid)).touch()
        renamer.rename("/old", "/new")
        for file in files:
            file.truncate(1)
    paths = [row["path"] for row in cluster.read_feed("skewed", "--paths", "--type", "setattr")]
    assert sorted(paths) == [f"/new/{index}/file" for index in range(8)]
