"""A running cluster refuses callers that lack the right key."""

import shutil
import ssl
import stat
import subprocess
import tomllib
from pathlib import Path

import pytest

from harness import BUILD_DIRECTORY, Cluster, create_etcd_tls_context, fetch_url, run_epochfs
from harness.program import make_environment

INVENTORY = '[[host]]\nname = "127.0.0.{1..5}"\nmetadata_servers = 1\nstorage_nodes = 1\n'


@pytest.fixture(scope="module")
def foreign_key_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """The keys of another cluster, which never runs."""
    directory = tmp_path_factory.mktemp("foreign")
    (directory / "hosts.toml").write_text(INVENTORY)
    run_epochfs("cluster", "init", directory, "--inventory", directory / "hosts.toml")
    return directory / "keys"


@pytest.mark.parametrize(
    ("address_key", "target"), [("address", "/metrics"), ("peer_address", "/members")]
)
def test_etcd_requires_the_clusters_certificate(
    shared_cluster: Cluster, foreign_key_directory: Path, address_key: str, target: str
) -> None:
    etcd_node = tomllib.loads(shared_cluster.config_path.read_text())["node"][0]
    location = etcd_node[address_key] + target
    own_context = create_etcd_tls_context(shared_cluster.key_directory)
    assert "etcd" in fetch_url(f"https://{location}", context=own_context)

    with pytest.raises(OSError):
        fetch_url(f"http://{location}")
    context = ssl.create_default_context(cafile=shared_cluster.key_directory / "etcd.crt")
    with pytest.raises(OSError):
        fetch_url(f"https://{location}", context=context)
    context.load_cert_chain(foreign_key_directory / "etcd.crt", foreign_key_directory / "etcd.key")
    with pytest.raises(OSError):
        fetch_url(f"https://{location}", context=context)


def test_other_users_can_read_only_the_configuration(shared_cluster: Cluster) -> None:
    assert len(list(shared_cluster.key_directory.iterdir())) == 6
    for pattern in ("keys/*", "nodes/*", "logs/*-0.log", "run/*"):
        modes = {path.stat().st_mode for path in shared_cluster.directory.glob(pattern)}
        assert {mode & (stat.S_IRWXG | stat.S_IRWXO) for mode in modes} == {0}, pattern


@pytest.mark.parametrize(
    ("role", "command_line", "source_name"),
    [
        ("client", "mount DIR", None),
        ("admin", "status", None),
        ("consumer", "feed register indexer", None),
        ("client", "mount DIR", "consumer.key"),
        ("admin", "pool set-quota data 1GiB", "client.key"),
    ],
)
def test_wrong_key_is_refused(
    shared_cluster: Cluster,
    foreign_key_directory: Path,
    tmp_path: Path,
    role: str,
    command_line: str,
    source_name: str | None,
) -> None:
    """The key file of `role` is another cluster's or, with `source_name`, another role's."""
    key_directory = shutil.copytree(foreign_key_directory, tmp_path / "keys")
    if source_name:
        shutil.copy(shared_cluster.key_directory / source_name, key_directory / f"{role}.key")
    config_path = tmp_path / "epochfs.toml"
    shutil.copy(shared_cluster.config_path, config_path)
    (tmp_path / "mount").mkdir()
    arguments = command_line.replace("DIR", str(tmp_path / "mount")).split()
    result = run_epochfs(*arguments, "--config", config_path, check=False)
    assert result.returncode == 1
    assert f"the keys for role={role} differ" in result.stderr


def test_unauthorized_requests_are_refused(shared_cluster: Cluster) -> None:
    shared_cluster.mount().path.chmod(0o755)
    environment = make_environment({"EPOCHFS_CONFIG": str(shared_cluster.config_path)})
    subprocess.run([BUILD_DIRECTORY / "bin" / "authorization_test"], env=environment, check=True)


def test_replaced_keys_keep_the_data(cluster: Cluster) -> None:
    mount = cluster.mount()
    (mount / "file").write_text("old")
    mount.unmount()
    refused = cluster.run("cluster", "replace-keys", cluster.directory, check=False)
    assert "is running" in refused.stderr
    cluster.stop_all()
    old_keys = {path.read_text() for path in cluster.key_directory.iterdir()}
    cluster.run("cluster", "replace-keys", cluster.directory)
    assert old_keys.isdisjoint(path.read_text() for path in cluster.key_directory.iterdir())
    cluster.start_all()
    with open(cluster.mount() / "file", "a") as file:
        file.write(" and new")
    assert (cluster.mount() / "file").read_text() == "old and new"
