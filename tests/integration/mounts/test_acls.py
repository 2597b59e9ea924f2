"""POSIX ACLs and user namespaces. test_mount_differential.py compares ACLs with a local disk."""

import errno
import os
import stat
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from epochfs import Client
from feed.test_feed_index import assert_index_matches
from harness import Cluster, wait_until
from harness.acl import ACCESS_ACL, DEFAULT_ACL, encode_user_acl, read_acls
from metadata.test_directory_split import SPLIT_ENTRY_COUNT, is_split, split_small_directories
from mounts.test_mount_differential import act_as_user, describe_tree
from mounts.test_mount_permissions import PROJECT_GROUP_ID, USER_ID, Directories, succeeds_as_user

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="changing the user requires root")


def run_shell(command: str, directory: Path) -> None:
    subprocess.run(["sh", "-ec", command], cwd=directory, check=True)


@pytest.mark.parametrize(
    "command",
    [
        "tar --acls --xattrs -cf - . | tar --acls --xattrs -xpf - -C {}",
        "rsync -aHAXS --numeric-ids ./ {}",
        "cp -a . {}",
    ],
)
def test_copy_in_and_out_keeps_access(
    mounted_directories: Directories, tmp_path: Path, command: str
) -> None:
    first, second = mounted_directories
    run_shell(
        f"mkdir source backup source/directory; cd source; echo secret > file; chmod 600 file;"
        f"chgrp {PROJECT_GROUP_ID} file; setfacl -m u:{USER_ID + 1}:rw file; cp -a file shared;"
        f"setfacl -m u:{USER_ID}:r shared; setfacl -dm g:{PROJECT_GROUP_ID}:rwX directory",
        tmp_path,
    )
    run_shell(command.format(first), tmp_path / "source")
    assert not succeeds_as_user("cat file", second, (PROJECT_GROUP_ID,))
    assert succeeds_as_user("cat shared && ! test -w shared", second)
    run_shell(command.format(tmp_path / "backup"), second)
    expected_tree = describe_tree(tmp_path / "source")
    assert describe_tree(second) == describe_tree(tmp_path / "backup") == expected_tree


def test_change_with_the_same_mode_applies_at_once(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    (first / "file").touch()
    directory = os.open(second, os.O_RDONLY)  # No lookup refreshes the kernel's cached ACL.
    try:
        for index in range(40):
            is_allowed = index % 2 == 0
            acl = encode_user_acl([USER_ID], 7 if is_allowed else 0)
            os.setxattr(mounted_directories[index // 2 % 2], ACCESS_ACL, acl)
            for _ in range(3):
                os.fstat(directory)
                with act_as_user(USER_ID):
                    has_access = os.access("file", os.F_OK, dir_fd=directory, effective_ids=True)
                assert has_access == is_allowed
                assert os.getxattr(directory, ACCESS_ACL) == acl
    finally:
        os.close(directory)


def test_invalid_acl_changes_nothing(shared_cluster: Cluster) -> None:
    acl = encode_user_acl(range(124), 4)
    with Client(shared_cluster.config_path) as client:
        client.mkdir("invalid")
        client.setxattr("invalid", ACCESS_ACL, acl)
        for value, expected_errno in [
            (b"text", errno.EINVAL),
            (acl[:-1], errno.EINVAL),
            (acl[:-8], errno.EINVAL),
            (acl[:4] + acl[-8:] + acl[4:-8], errno.EINVAL),
            (encode_user_acl(range(125), 4), errno.E2BIG),
        ]:
            with pytest.raises(OSError) as error:
                client.setxattr("invalid", ACCESS_ACL, value)
            assert error.value.errno == expected_errno
        assert client.getxattr("invalid", ACCESS_ACL) == acl
        assert client.listxattr("invalid") == [ACCESS_ACL]


def test_partitions_enforce_and_inherit_after_failover(cluster: Cluster) -> None:
    split_small_directories(cluster)
    directory = cluster.mount() / "large"
    database_path = cluster.directory / "index.sqlite"
    assert_index_matches(cluster, directory.parent, database_path, "indexer")
    directory.mkdir()
    acl = encode_user_acl([USER_ID], 7)
    os.setxattr(directory, ACCESS_ACL, acl)
    names = [str(index) for index in range(4 * SPLIT_ENTRY_COUNT)]
    run_shell("chmod -R a+rX epochfs.toml keys", cluster.directory)
    with act_as_user(USER_ID):
        client = Client(cluster.config_path)
    with client:
        for name in names:
            client.open(f"large/{name}", "wb").close()
        wait_until(lambda: is_split(cluster, "large"), "the directory is split")
        os.setxattr(directory, DEFAULT_ACL, acl)
        cluster.restart_nodes(*cluster.list_node_names("metadata"))
        for name in names:
            client.mkdir(f"large/new{name}", 0o755)
            assert stat.S_IMODE((directory / f"new{name}").stat().st_mode) == 0o750
            assert read_acls(directory / f"new{name}")[DEFAULT_ACL] == acl
            client.stat(f"large/{name}")
        refused_calls: dict[int, Callable[[str], object]] = {5: client.unlink, 0: client.stat}
        for permissions, function in refused_calls.items():
            os.setxattr(directory, ACCESS_ACL, encode_user_acl([USER_ID], permissions))
            for name in names:
                with pytest.raises(PermissionError):
                    function(f"large/{name}")
    os.setxattr(directory / "0", ACCESS_ACL, acl)
    assert_index_matches(cluster, directory.parent, database_path, "indexer")
    cluster.run("fsck")


def test_root_in_a_user_namespace_overrides_only_mapped_ids(
    mounted_directories: Directories,
) -> None:
    first, second = mounted_directories
    first.chmod(0o777)
    if not succeeds_as_user("unshare --user true", second):
        pytest.skip("unprivileged user namespaces are disabled")
    (first / "foreign").touch(0o600)
    assert succeeds_as_user("mkdir own && echo x > own/file && chmod 0 own/file own", second)
    assert not succeeds_as_user("cat own/file", second)
    assert not succeeds_as_user("unshare --map-current-user cat own/file", second)
    commands = (
        "cat own/file && echo y >> own/file && mkdir own/new && chown 5:5 own/new &&"
        "chmod 0 own/new && touch own/new/file && rm own/new/file && ! cat foreign"
    )
    with subprocess.Popen(
        ["unshare", "--user", "sh", "-c", f"test -e own; echo; read _; exec sh -c '{commands}'"],
        cwd=second,
        user=USER_ID,
        group=USER_ID,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    ) as process:
        assert process.stdout and process.stdout.readline()
        for name in ("uid_map", "gid_map"):
            Path(f"/proc/{process.pid}/{name}").write_text(f"0 {USER_ID} 1\n1 200001 1000\n")
        assert process.communicate(b"\n")[0] == b"x\n"
    assert process.returncode == 0
    assert (first / "own" / "new").stat().st_uid == 200005


def test_user_of_a_rootless_container_reads_only_its_own_file_through_an_overlay(
    mounted_directories: tuple[Path, Path],
) -> None:
    first, second = mounted_directories
    if not succeeds_as_user("unshare --user true", second):
        pytest.skip("unprivileged user namespaces are disabled")
    for name in ("lower", "empty", "merged"):
        (first / name).mkdir()
    for name, owner_id in (("own", 200005), ("foreign", 200006)):
        (first / "lower" / name).write_text(name)
        (first / "lower" / name).chmod(0o600)
        os.chown(first / "lower" / name, owner_id, owner_id)
    commands = (
        "mount -t overlay -o lowerdir=lower:empty,userxattr overlay merged && cd merged && "
        "sleep 1.5 && "  # The mount has cached the capabilities of `cd`.
        "exec setpriv --reuid=5 --regid=5 --clear-groups cat own foreign"
    )
    with subprocess.Popen(
        ["unshare", "--user", "--mount", "sh", "-c", f"echo; read _; exec sh -c '{commands}'"],
        cwd=second,
        user=USER_ID,
        group=USER_ID,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    ) as process:
        assert process.stdout and process.stdout.readline()
        for name in ("uid_map", "gid_map"):
            Path(f"/proc/{process.pid}/{name}").write_text(f"0 {USER_ID} 1\n1 200001 1000\n")
        assert process.communicate(b"\n")[0] == b"own"
