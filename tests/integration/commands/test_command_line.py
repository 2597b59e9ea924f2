"""Help texts, and the errors for invalid options and configuration files."""

import re
import shlex
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import run_epochfs
from harness.program import REPOSITORY_DIRECTORY

INVENTORY = """\
[[host]]
name = "127.0.0.{1..5}"
metadata_servers = 1
storage_nodes = 2
"""


def read_help_texts(*command: str) -> Iterator[tuple[tuple[str, ...], str]]:
    text = run_epochfs(*command, "--help").stdout
    yield command, text
    subcommand_list = text.partition("Subcommands:\n")[2].partition("\n\n")[0]
    for name in re.findall(r"^  (\S+)", subcommand_list, re.MULTILINE):
        yield from read_help_texts(*command, name)


def test_every_help_text_has_an_example_of_its_command() -> None:
    help_texts = dict(read_help_texts())
    assert ("cluster", "up") in help_texts
    for command, text in help_texts.items():
        assert " ".join(("epochfs", *command)) in text.partition("Example:")[2]


def test_command_reference_lists_every_command() -> None:
    reference = (REPOSITORY_DIRECTORY / "docs" / "cli.md").read_text()
    for command, _ in read_help_texts():
        assert f"`{' '.join(command)}" in reference


def test_version() -> None:
    assert re.match(r"epochfs \d+\.\d+\.\d+", run_epochfs("--version").stdout)


@pytest.mark.parametrize(
    ("command_line", "expected_message"),
    [
        ("", "a command is required"),
        ("cluster", "a command is required"),
        ("clustre", "clustre"),
        ("cluster up DIR --storage-node 6", "--storage-node"),
        ("cluster up DIR --storage-nodes 2", "--storage-nodes"),
        ("cluster up DIR --storage-nodes -1", "--storage-nodes"),
        ("cluster up DIR --storage-nodes 3.5", "--storage-nodes"),
        ("cluster up DIR --metadata-servers 0", "--metadata-servers"),
        ("cluster up DIR --storage-quota 4GX", "invalid size"),
        ("cluster up DIR --storage-quota 4096", "--storage-quota must be at least"),
        ("cluster up DIR --host store1", "No such file"),
        ("cluster up DIR --host ''", "--host: expected a non-empty value"),
        ("cluster down ''", "DIR: expected a non-empty value"),
        ("status --config ''", "--config: expected a non-empty value"),
        ("cluster ps DIR --json", "No such file"),
        ("cluster down DIR", "No such file"),
        ("cluster init DIR --inventory DIR/hosts.toml", "hosts.toml: No such file"),
        ("serve storage", "EPOCHFS_CONFIG"),
        ("serve disk --config DIR", "disk"),
        ("bench --mounts DIR --json", "No such file"),
        ("bench --mounts DIR --clients 2", "excludes"),
        ("bench --mounts DIR --seconds nan", "--seconds"),
        ("bench --mounts DIR --case appends --rate 5", "only to --case main"),
        ("bench --mounts DIR --parts 2", "--directory"),
    ],
)
def test_invalid_command_names_the_cause_and_creates_nothing(
    tmp_path: Path, command_line: str, expected_message: str
) -> None:
    arguments = [word.replace("DIR", str(tmp_path / "new")) for word in shlex.split(command_line)]
    result = run_epochfs(*arguments, check=False)
    assert result.returncode in (1, 2)
    assert expected_message in result.stderr
    assert result.stdout == ""
    assert not list(tmp_path.iterdir())


@pytest.fixture
def initialized_directory(tmp_path: Path) -> Path:
    """The result of `cluster init` on an inventory with a byte order mark and CRLF."""
    (tmp_path / "hosts.toml").write_text(INVENTORY, encoding="utf-8-sig", newline="\r\n")
    run_epochfs("cluster", "init", tmp_path, "--inventory", tmp_path / "hosts.toml")
    return tmp_path


def test_mistyped_configuration_key_names_its_line(initialized_directory: Path) -> None:
    config_path = initialized_directory / "epochfs.toml"
    lines = [*config_path.read_text().splitlines(), 'memory_budgt = "1GiB"']
    config_path.write_text("\n".join(lines))
    result = run_epochfs("cluster", "ps", initialized_directory, check=False)
    assert result.returncode == 1
    assert f'{config_path}:{len(lines)}: unknown key "memory_budgt"' in result.stderr


def test_init_never_replaces_keys(initialized_directory: Path) -> None:
    key_path = initialized_directory / "keys" / "server.key"
    key = key_path.read_text()
    (initialized_directory / "epochfs.toml").unlink()
    inventory_path = initialized_directory / "hosts.toml"
    result = run_epochfs(
        "cluster", "init", initialized_directory, "--inventory", inventory_path, check=False
    )
    assert "already exists" in result.stderr
    assert key_path.read_text() == key


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["up"], "--host is required"),
        (["up", "--host", "unknown"], 'no node with host="unknown"'),
        (["start", "storage-0", "storage-99"], 'no node named "storage-99"'),
    ],
)
def test_unknown_host_or_node_starts_nothing(
    initialized_directory: Path, arguments: list[str], expected_message: str
) -> None:
    command, *options = arguments
    result = run_epochfs("cluster", command, initialized_directory, *options, check=False)
    assert expected_message in result.stderr
    assert not (initialized_directory / "run").exists()
