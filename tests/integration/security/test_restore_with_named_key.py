"""The map can be restored after the shared admin key has been replaced by a named one."""

import shutil

from harness import Cluster, wait_until


def test_restore_uses_the_server_key_of_its_host(cluster: Cluster) -> None:
    mount = cluster.mount()
    (mount / "file").write_text("content")
    mount.unmount()
    config_path = cluster.create_key("alice", role="admin")
    environment = {"EPOCHFS_CONFIG": str(config_path)}
    backup_path = cluster.directory / "map.backup"
    cluster.run("map", "backup", backup_path, environment=environment)
    names = cluster.list_node_names("etcd") + cluster.list_node_names("map")
    cluster.kill_nodes(*names)
    cluster.erase_nodes(*cluster.list_node_names("etcd"))
    cluster.start_nodes(*names)
    wait_until(
        lambda: "etcd_state_lost" in cluster.run("status", "--json", check=False).stdout,
        "status reports etcd_state_lost",
    )

    assert "server.key" in cluster.run("status", check=False, environment=environment).stderr
    shutil.copy(cluster.key_directory / "server.key", config_path.parent / "keys")
    cluster.run("map", "restore", backup_path, environment=environment)
    cluster.stop_all()
    cluster.start_all()
    cluster.run("status", "--wait", environment=environment)
    assert (cluster.mount() / "file").read_text() == "content"
