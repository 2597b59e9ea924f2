"""Keys of single hosts and consumers, and their revocation."""

import errno
import os
import functools
import shutil
import tempfile
from pathlib import Path

import pytest

from checker.faults import get_active_node, get_instance_id, has_problem, interrupt_nodes
from epochfs import Client, Feed
from harness import Cluster, Mount, wait_until
from harness.waiting import DEFAULT_TIMEOUT_S


def wait_for_mount_log(cluster: Cluster, text: str) -> None:
    wait_until(
        lambda: any(text in path.read_text() for path in cluster.log_directory.glob("mount-*")),
        f"a mount has logged {text!r}",
    )


def get_key_states(cluster: Cluster) -> dict[str, str]:
    return {row["name"]: row["state"] for row in cluster.run_json("key", "list")}


def assert_is_revoked(config_path: Path) -> None:
    with pytest.raises(PermissionError, match="was revoked"):
        Client(config_path)


def assert_is_evicted(cluster: Cluster, instance_id: int) -> None:
    assert instance_id in [row["instance_id"] for row in cluster.get_status()["recent_evictions"]]


def mount_with_new_key(cluster: Cluster, name: str) -> Mount:
    return cluster.mount("--config", cluster.create_key(name))


def test_revocation_ends_only_the_clients_of_its_key(shared_cluster: Cluster) -> None:
    config_path = shared_cluster.create_key("laptop")
    mount = shared_cluster.mount("--config", config_path)
    other_mount = mount_with_new_key(shared_cluster, "node")
    with Client(config_path) as client:
        file = client.open_raw("/unclosed", os.O_WRONLY | os.O_CREAT)
        file.append(b"acknowledged")
        rows = [row for row in shared_cluster.run_json("client", "list") if row["key"] == "laptop"]
        assert len(rows) == 2

        shared_cluster.run("key", "revoke", "laptop")
        for row in rows:
            assert_is_evicted(shared_cluster, row["instance_id"])
        assert (other_mount / "unclosed").read_bytes() == b"acknowledged"
        with pytest.raises(OSError) as failure:
            file.append(b" stale")
        assert failure.value.errno in (errno.EIO, errno.EACCES)
    wait_for_mount_log(shared_cluster, "key=laptop was revoked")
    with pytest.raises(PermissionError):
        (mount / "directory").mkdir()
    mount.unmount()
    assert_is_revoked(config_path)
    assert (other_mount / "unclosed").read_bytes() == b"acknowledged"
    assert get_key_states(shared_cluster).items() >= {("laptop", "revoked"), ("node", "active")}


def test_revocation_ends_consumers_and_administrators(shared_cluster: Cluster) -> None:
    admin = ("--config", shared_cluster.create_key("operator", "admin"))
    config_path = shared_cluster.create_key("indexer", "consumer")
    with Feed(config_path) as feed:
        feed.register_consumer("indexer")
        reader = shared_cluster.spawn(
            "feed", "read", "indexer", "--follow", "--config", config_path
        )

        def count_instances() -> int:
            rows = shared_cluster.run_json("key", "list")
            return sum(row["instance_count"] for row in rows if row["name"] == "indexer")

        wait_until(lambda: count_instances() == 2, "both consumers have connected")
        shared_cluster.run("key", "revoke", "indexer", *admin)
        assert wait_until(reader.poll, "`feed read` has failed") == 3
        with pytest.raises(OSError, match="key=indexer was revoked"):
            feed.get_last_records()
    result = shared_cluster.run("key", "revoke", "operator", *admin, check=False)
    assert "cannot revoke itself" in result.stderr
    top = shared_cluster.spawn("top", "--json", "--interval", 0.1, *admin)
    assert top.stdout and top.stdout.readline()
    shared_cluster.run("key", "revoke", "operator")
    top.communicate()
    assert top.returncode == 3


def create_admin_key_for_server(cluster: Cluster, key_name: str, server_name: str) -> Path:
    """Return the path of a configuration whose only map server is the node `server_name`."""
    config_path = cluster.create_key(key_name, "admin")
    config = config_path.read_text()
    address = cluster.get_node(server_name).address
    config_path.write_text(
        f'{config[:config.index("[[node]]")]}[[node]]\n'
        f'name = "map-0"\nrole = "map"\naddress = "{address}"\ndata_directory = "unused"\n'
    )
    return config_path


@pytest.mark.parametrize("role", ["metadata", "storage"])
def test_server_refuses_a_revoked_key_by_itself(shared_cluster: Cluster, role: str) -> None:
    """`client list` needs only the map, which these servers also supply."""
    config_path = create_admin_key_for_server(shared_cluster, role, f"{role}-0")
    command = ("client", "list", "--config", config_path)
    shared_cluster.run(*command)
    shared_cluster.run("key", "revoke", role)
    wait_until(
        lambda: "was revoked" in shared_cluster.run(*command, check=False).stderr,
        f"{role}-0 refuses the key",
    )


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["create", "a:b", "--role", "client"], "letters, digits"),
        (["create", 65 * "a", "--role", "client"], "1 to 64"),
        (["create", "shared-client", "--role", "client"], "reserved"),
        (["create", "host", "--role", "server"], "--role"),
        (["create", "host", "--role", "client", "--output", "CONFIG"], "File exists"),
        (["create", "host", "--role", "client", "--output", "CONFIG/key"], "Not a directory"),
        (["revoke", "unknown"], "key=unknown does not exist"),
        (["revoke", "shared-admin"], "replace-keys"),
        (["revoke", "shared-server"], "replace-keys"),
    ],
)
def test_invalid_command_changes_no_active_key(
    shared_cluster: Cluster, arguments: list[str], message: str
) -> None:
    def list_active_keys() -> list[str]:
        return [name for name, state in get_key_states(shared_cluster).items() if state == "active"]

    expected_names = list_active_keys()
    arguments = [text.replace("CONFIG", str(shared_cluster.config_path)) for text in arguments]
    result = shared_cluster.run("key", *arguments, check=False)
    assert result.returncode != 0 and message in result.stderr
    assert list_active_keys() == expected_names


def test_printed_key_works_as_editors_save_it(shared_cluster: Cluster, tmp_path: Path) -> None:
    command = ("key", "create", "desktop", "--role", "client")
    key = shared_cluster.run(*command).stdout.strip()
    assert "already exists" in shared_cluster.run(*command, check=False).stderr
    config_path = shutil.copy(shared_cluster.config_path, tmp_path)
    key_path = tmp_path / "keys/client.key"
    key_path.parent.mkdir()
    for text in (key, f"\ufeff{key}\r\n", f"\n  {key} \n\n"):
        key_path.write_bytes(text.encode())
        Client(config_path).close()
    for text, message in (
        (key[:-1], "client.key: expected a key"),
        (f"{key}\n{key}", "client.key: expected a key"),
        (key.replace("client", "consumer"), "has role=consumer; expected role=client"),
        (key.replace("desktop", "node"), "key=node is outdated, damaged"),
    ):
        key_path.write_text(text)
        with pytest.raises(OSError, match=message) as failure:
            Client(config_path)
        assert key[-64:-48] not in str(failure.value)


def test_revocations_survive_failover_restart_and_restore(cluster: Cluster) -> None:
    def check_keys() -> None:
        assert_is_revoked(old_config_path)
        assert_is_revoked(cluster.config_path)
        with pytest.raises(PermissionError, match="key=shared-consumer was revoked"):
            Feed(cluster.config_path)
        with Client(new_config_path) as client, client.open("/file") as file:
            assert file.read() == "content"

    old_config_path = cluster.create_key("host")
    mount = cluster.mount()
    (mount / "file").write_text("content")
    assert (cluster.mount("--config", old_config_path) / "file").read_text() == "content"
    instance_id = get_instance_id(cluster, mount)
    cluster.run("map", "backup", cluster.directory / "map.backup")
    for name in ("host", "shared-client", "shared-consumer"):
        cluster.run("key", "revoke", name)
    assert_is_evicted(cluster, instance_id)
    new_config_path = cluster.create_key("host")
    check_keys()

    with interrupt_nodes(cluster, "erase", cluster.list_node_names("etcd")):
        pass
    wait_until(lambda: has_problem(cluster, "etcd_state_lost"), "the map service has halted")
    cluster.run("map", "restore", cluster.directory / "map.backup")
    cluster.stop_all()
    cluster.start_all()
    check_keys()
    cluster.kill_nodes(get_active_node(cluster, "map"), get_active_node(cluster, "metadata"))
    check_keys()


def test_replacing_the_server_key_outdates_every_key(cluster: Cluster) -> None:
    mount = mount_with_new_key(cluster, "host")
    cluster.run("key", "revoke", "shared-client")
    cluster.stop_all()
    cluster.run("cluster", "replace-keys", cluster.directory)
    cluster.start_all()
    wait_for_mount_log(cluster, "key=host is outdated")
    with pytest.raises(PermissionError):
        (mount / "directory").mkdir()
    roles = ("admin", "client", "consumer", "server")
    expected_states = {f"shared-{role}": "active" for role in roles} | {"shared-client": "revoked"}
    assert get_key_states(cluster) == expected_states
    assert_is_revoked(cluster.config_path)
    (mount_with_new_key(cluster, "host") / "file").write_text("content")
    assert (mount_with_new_key(cluster, "other") / "file").read_text() == "content"
    Feed(cluster.config_path).close()

    cluster.stop_all()
    cluster.run("cluster", "replace-keys", cluster.directory)
    cluster.start_all()
    assert get_key_states(cluster) == expected_states


def create_key_as(
    cluster: Cluster, directory: Path, name: str, role: str, creator_config_path: Path
) -> Path:
    """Create a key with the admin key of `creator_config_path`, and return its config's path."""
    host_directory = Path(tempfile.mkdtemp(dir=directory))
    (host_directory / "keys").mkdir()
    options = ("--role", role, "--output", host_directory / f"keys/{role}.key")
    cluster.run("key", "create", name, *options, "--config", creator_config_path)
    return Path(shutil.copy(cluster.config_path, host_directory))


def test_revocation_reaches_keys_whose_creator_was_replaced(
    cluster: Cluster, tmp_path: Path
) -> None:
    create_key = functools.partial(create_key_as, cluster, tmp_path)
    first = cluster.create_key("first", "admin")
    create_key("third", "admin", create_key("second", "admin", first))
    cluster.run("key", "revoke", "second", "--keep-created-keys")
    create_key("second", "admin", cluster.config_path)
    cluster.run("key", "revoke", "first")
    revoked_names = {name for name, state in get_key_states(cluster).items() if state == "revoked"}
    assert revoked_names == {"first", "third"}


@pytest.mark.parametrize("revoked_name", ["parent", "leaked", "deputy"])
def test_reuse_of_a_name_hides_no_key_from_its_revocation(
    cluster: Cluster, tmp_path: Path, revoked_name: str
) -> None:
    create_key = functools.partial(create_key_as, cluster, tmp_path)
    leaked = create_key("leaked", "admin", cluster.create_key("parent", "admin"))
    deputy = create_key("deputy", "admin", leaked)
    for _ in range(2):
        cluster.run("key", "revoke", "leaked", "--keep-created-keys", "--config", deputy)
        leaked = create_key("leaked", "admin", deputy)
    create_key("host", "client", leaked)
    cluster.run("key", "revoke", revoked_name)
    states = {name: state for name, state in get_key_states(cluster).items() if "-" not in name}
    assert states.pop("parent") == ("revoked" if revoked_name == "parent" else "active")
    assert states == dict.fromkeys(("leaked", "deputy", "host"), "revoked")


def test_key_list_counts_a_consumer_that_outlives_a_restore(cluster: Cluster) -> None:
    def count_instances() -> int:
        rows = cluster.run_json("key", "list")
        return sum(row["instance_count"] for row in rows if row["name"] == "shared-consumer")

    with Feed(cluster.config_path):
        with interrupt_nodes(cluster, "erase", cluster.list_node_names("etcd")):
            pass
        wait_until(lambda: has_problem(cluster, "etcd_state_lost"), "the map service has halted")
        cluster.run("map", "restore")
        cluster.stop_all()
        cluster.start_all()
        wait_until(lambda: count_instances() == 1, "the consumer is counted")
    wait_until(lambda: count_instances() == 0, "the closed consumer is not counted")


def test_revoking_an_admin_key_revokes_the_keys_that_it_created(
    cluster: Cluster, tmp_path: Path
) -> None:
    create_key = functools.partial(create_key_as, cluster, tmp_path)
    leaked = cluster.create_key("leaked", "admin")
    intruder = create_key("intruder", "client", create_key("deputy", "admin", leaked))
    successor = create_key("successor", "admin", leaked)
    create_key("host", "client", successor)
    instance_id = get_instance_id(cluster, cluster.mount("--config", intruder))
    cluster.run("key", "revoke", "leaked", "--config", successor)
    assert_is_revoked(intruder)
    assert_is_evicted(cluster, instance_id)
    cluster.run("key", "revoke", "successor", "--keep-created-keys")
    revoked_names = {name for name, state in get_key_states(cluster).items() if state == "revoked"}
    assert revoked_names == {"leaked", "deputy", "intruder", "successor"}


def test_revocation_waits_for_servers_that_are_down_but_running(cluster: Cluster) -> None:
    cluster.create_key("host")
    cluster.kill_nodes("storage-2")  # It needs a map to accept a named key.
    cluster.pause_nodes("metadata-1", "storage-1")

    def count_down_servers() -> int:
        codes = [problem["code"] for problem in cluster.get_status()["problems"]]
        return codes.count("node_down") + codes.count("metadata_server_down")

    wait_until(lambda: count_down_servers() >= 3, "the servers are down")
    command = cluster.spawn("key", "revoke", "host")
    (log_path,) = cluster.log_directory.glob("key-*.log")
    wait_until(
        lambda: command.poll() is not None or ": metadata-1, storage-1 may" in log_path.read_text(),
        "the command names the paused servers",
    )
    assert command.poll() is None
    cluster.resume_nodes("metadata-1", "storage-1")
    assert command.wait(DEFAULT_TIMEOUT_S) == 0


def test_server_learns_a_revocation_from_a_storage_node(cluster: Cluster) -> None:
    config_path = create_admin_key_for_server(cluster, "host", "storage-1")
    witness_path = create_admin_key_for_server(cluster, "witness", "storage-0")

    def wait_for_refusal(path: Path) -> None:
        wait_until(
            lambda: "was revoked"
            in cluster.run("client", "list", "--config", path, check=False).stderr,
            f"the server refuses the key of {path}",
        )

    cluster.run("client", "list", "--config", config_path)
    cluster.pause_nodes("storage-1")
    wait_until(lambda: has_problem(cluster, "node_down"), "storage-1 is down")
    for name in ("host", "witness"):
        cluster.spawn("key", "revoke", name)
        wait_until(lambda: get_key_states(cluster)[name] == "revoked", f"{name} is revoked")
    wait_for_refusal(witness_path)
    cluster.kill_nodes(*cluster.list_node_names("map"), *cluster.list_node_names("metadata"))
    cluster.resume_nodes("storage-1")
    wait_for_refusal(config_path)
