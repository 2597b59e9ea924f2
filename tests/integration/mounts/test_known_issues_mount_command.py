"""Open bugs of the mount command. Each test asserts the correct behavior."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import EPOCHFS, Cluster, Mount, wait_until
from harness.delayed_replies import wait_until_stopped
from harness.program import DeferredCommand


@pytest.fixture
def mount_point(tmp_path: Path) -> Iterator[Path]:
    path = tmp_path / "mount"
    path.mkdir()
    unmount = DeferredCommand("fusermount3", "-uz", path)
    yield path
    unmount.run()


def run_mount(cluster: Cluster, mount_point: Path, options: str) -> int:
    """Run the helper with the arguments that mount(8) gives it, and return its exit code."""
    helper = mount_point.with_name("mount.epochfs")
    helper.write_text('#!/bin/sh\nprintf "%s\\n" "$@"\n')
    helper.chmod(0o755)
    script = f'mount --bind "$1" /sbin && mount -t epochfs {options} "$2" "$3"'
    paths = helper.parent, cluster.config_path, mount_point
    output = subprocess.check_output(["unshare", "--mount", "sh", "-c", script, "sh", *paths])
    helper.unlink()
    helper.symlink_to(EPOCHFS)
    return subprocess.run([helper, *output.splitlines()]).returncode


@pytest.mark.xfail(reason="mount(8) passes neither option on", raises=AssertionError)
def test_mount_applies_suid_and_dev(shared_cluster: Cluster, mount_point: Path) -> None:
    if run_mount(shared_cluster, mount_point, "-o suid,dev") != 0:
        pytest.fail("the mount failed")
    assert os.statvfs(mount_point).f_flag & (os.ST_NOSUID | os.ST_NODEV) == 0


@pytest.mark.xfail(reason="the helper or libfuse does not know it", raises=AssertionError)
@pytest.mark.parametrize("options", ["-f", "-o nodiratime", "-o lazytime", "-o strictatime"])
def test_mount_helper_accepts_the_options_of_mount(
    shared_cluster: Cluster, mount_point: Path, options: str
) -> None:
    assert run_mount(shared_cluster, mount_point, options) == 0


@pytest.mark.xfail(reason="the check and the mount are two steps", raises=AssertionError)
def test_only_one_of_two_simultaneous_mounts_succeeds(
    shared_cluster: Cluster, mount_point: Path
) -> None:
    def count_mounts() -> int:
        return Path("/proc/self/mounts").read_text().count(f" {mount_point} ")

    source_path = Path(__file__).with_name("stop_before_mount.c")
    library_path = mount_point.with_name("stop_before_mount.so")
    subprocess.run(["clang-19", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    environment = {"LD_PRELOAD": str(library_path)}
    first = Mount(mount_point, shared_cluster.spawn("mount", mount_point, environment=environment))
    with ExitStack() as stack:
        stack.callback(first.kill)
        wait_until_stopped(first.process.pid)
        stack.callback(shared_cluster.mount(path=mount_point).kill)
        first.resume()
        wait_until(lambda: count_mounts() > 1 or first.process.poll(), "it has mounted or failed")
        assert count_mounts() == 1
