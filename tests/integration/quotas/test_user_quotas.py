"""`epochfs usage` and `epochfs quota set --user`, through mounts."""

import errno
import mmap
import os
import tempfile

import pytest

from harness import Cluster, wait_until
from harness.kernel import requires_shared_mappings
from harness.quota import assert_user_usage_matches_walk, get_user_usage
from mounts.test_mount_differential import act_as_user
from mounts.test_mount_permissions import Directories
from quotas.test_quotas import expect_errno, repeat_until_quota

MIB = 1 << 20

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="changing the user requires root")


def test_limits_hold_over_the_whole_file_system(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    uid, (first, second) = 62001, mounted_directories
    first.chmod(0o777)
    shared_cluster.run("quota", "set", "--user", uid, "--bytes", "1MiB", "--files", 8)
    with act_as_user(uid):
        assert repeat_until_quota(lambda index: (first / str(index)).mkdir()) == 8
        for index in range(4, 8):
            (second / str(index)).rmdir()
        (second / "0/file").write_bytes(bytes(MIB // 2))
        os.link(second / "0/file", second / "1/link")
        with tempfile.TemporaryFile(dir=first / "2", buffering=0) as unnamed_file:
            unnamed_file.write(bytes(MIB // 4))
            with expect_errno(errno.EDQUOT):
                (second / "3/file").write_bytes(bytes(MIB // 2))
        (second / "3/file").write_bytes(bytes(MIB // 2))
    with expect_errno(errno.EDQUOT), open(first / "3/file", "ab", buffering=0) as file:
        file.write(b"x")  # The file's owner counts, not the writer.
    (first / "other").write_bytes(bytes(2 * MIB))
    assert_user_usage_matches_walk(shared_cluster, first.parent)
    [quota] = [row for row in shared_cluster.run_json("quota", "list") if row.get("uid") == uid]
    expected = {"used_bytes": MIB, "quota_bytes": MIB, "used_files": 6, "quota_files": 8}
    assert quota.items() >= (expected | {"path": None, "state": "active"}).items()
    assert [str(uid), "1.0", "MiB", "6"] in map(
        str.split, shared_cluster.run("usage").stdout.splitlines()
    )

    shared_cluster.run("quota", "set", "--user", uid, "--bytes", "none", "--files", "none")
    assert uid not in [row.get("uid") for row in shared_cluster.run_json("quota", "list")]
    (first / "3/file").write_bytes(bytes(2 * MIB))


@requires_shared_mappings
def test_chown_of_a_mapped_file_moves_its_charge_and_its_limit(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    uid, (first, second) = 62002, mounted_directories
    shared_cluster.run("quota", "set", "--user", uid, "--bytes", "1MiB")
    with open(first / "file", "w+b", buffering=0) as file:
        file.write(bytes(2 * MIB))
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:1] = b"a"
            os.fchown(file.fileno(), uid, -1)
            assert get_user_usage(shared_cluster)[uid] == (2 * MIB, 1)
            mapping[1:2] = b"b"
            with expect_errno(errno.EDQUOT):
                file.write(b"x")
            os.fchown(file.fileno(), 0, -1)
            file.write(b"x")
    assert (second / "file").read_bytes() == b"ab" + bytes(2 * MIB - 2) + b"x"
    wait_until(lambda: uid not in get_user_usage(shared_cluster), f"{uid=} owns nothing")


@pytest.mark.parametrize(
    "arguments, message",
    [
        ("--files 1", "exactly one of PATH and --user"),
        ("/ --user 0 --files 1", "exactly one of PATH and --user"),
        ("--user 0", "--bytes or --files is required"),
        ("--user no-such-user --files 1", "neither a uid"),
        ("--user 4294967295 --files 1", "neither a uid"),
        ("--user=-1 --files 1", "neither a uid"),
        ("--user root --files many", "neither a number"),
    ],
)
def test_invalid_arguments_are_named(shared_cluster: Cluster, arguments: str, message: str) -> None:
    result = shared_cluster.run("quota", "set", *arguments.split(), check=False)
    assert result.returncode != 0 and message in result.stderr
