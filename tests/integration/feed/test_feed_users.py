"""The user that a feed record names. See journal/bugs/feed-named-the-wrong-user.md."""

import subprocess
from pathlib import Path

from harness import Cluster, wait_until
from mounts import test_mount_32_bit_writes
from mounts.test_known_issues_kernel_caches import Directories
from mounts.test_mount_permissions import USER_ID

requires_32_bit_programs = test_mount_32_bit_writes.pytestmark


@requires_32_bit_programs
def test_32_bit_truncation_is_not_reported_as_a_write(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    def list_writer_ids() -> list[int]:
        return [record["uid"] for record in shared_cluster.read_feed("users", "--type", "write")]

    directory = mounted_directories[0]
    source_path = Path(__file__).with_name("truncate_32_bit.c")
    program = test_mount_32_bit_writes.build_32_bit_program(source_path, shared_cluster.directory)
    (directory / "file").touch()
    (directory / "file").chmod(0o666)
    shared_cluster.run("feed", "register", "users")
    with open(directory / "file", "r+b"):
        subprocess.run([program], cwd=directory, user=USER_ID, check=True)
    (directory / "marker").write_text("content")
    assert USER_ID not in wait_until(list_writer_ids, "a close has a record")
