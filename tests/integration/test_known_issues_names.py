"""Open bugs of names and hard links. See journal/open-limits-of-names.md."""

import fcntl
import os
import subprocess
import time
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from pathlib import Path

import pytest

from harness import Cluster
from harness.mount import WITHOUT_FILE_HANDLES
from test_known_issues_kernel_caches import Directories, run_race
from test_link_counts import check_link_beside_an_unlink
from test_mount_locks import FLOCK_STRUCT, open_lock_file
from test_mount_lookups import check_attribute_changes, check_rename_between_links
from test_mount_moved_directories import rename_beside_lookups
from test_mount_rename_race import check_rename_noreplace_without_a_source


@pytest.mark.xfail(reason="correcting the link count needs the root's lock", strict=False)
def test_link_beside_an_unlink_in_the_root_without_file_handles(cluster: Cluster) -> None:
    command_prefix = WITHOUT_FILE_HANDLES if os.geteuid() == 0 else ()
    check_link_beside_an_unlink(cluster, "file", command_prefix=command_prefix)


@pytest.mark.xfail(reason="getcwd sends no request", raises=AssertionError, strict=True)
def test_getcwd_follows_a_remote_move(
    mounted_directories: Directories, monkeypatch: pytest.MonkeyPatch
) -> None:
    first, second = mounted_directories
    (first / "old").mkdir()
    with monkeypatch.context() as context:
        context.chdir(second / "old")
        (first / "old").rename(first / "new")
        assert os.getcwd() == str(second / "new")


@pytest.mark.xfail(reason="an O_PATH open sends no request", raises=AssertionError, strict=False)
def test_path_descriptor_has_the_last_size_of_a_removed_file(
    mounted_directories: Directories,
) -> None:
    first, second = mounted_directories
    (first / "file").touch()
    descriptor = os.open(second / "file", os.O_PATH)
    try:
        (first / "file").write_text("data")
        (first / "file").unlink()
        time.sleep(0.5)  # No call shows when the shard deletes the inode.
        assert os.fstat(descriptor).st_size == 4
    finally:
        os.close(descriptor)


@pytest.mark.xfail(reason="the kernel translates the id", raises=AssertionError, strict=True)
def test_getlk_gives_no_process_id_for_an_ofd_lock(mounted_directories: Directories) -> None:
    holder, other = map(open_lock_file, mounted_directories)
    lock = FLOCK_STRUCT.pack(fcntl.F_WRLCK, 0, 0, 0, 0)
    with holder, other:
        fcntl.fcntl(holder, fcntl.F_OFD_SETLK, lock)
        assert FLOCK_STRUCT.unpack(fcntl.fcntl(other, fcntl.F_GETLK, lock))[4] == -1


@pytest.mark.xfail(reason="chmod and fchmod send the same requests", raises=OSError, strict=False)
def test_unlinked_fifo_accepts_fchmod_without_ptrace_access(
    paths_without_ptrace: Directories,
) -> None:
    remote_path, path = paths_without_ptrace
    os.mkfifo(remote_path)
    with open(os.open(path, os.O_RDWR), "rb") as fifo:
        remote_path.unlink()
        check_attribute_changes(fifo.fileno())


@pytest.mark.xfail(reason="the file may have been moved", raises=AssertionError, strict=False)
def test_rename_between_links_detaches_neither_beside_a_new_link(
    mounted_directories: Directories,
) -> None:
    def link_and_unlink(path: Path) -> None:
        os.link(path, path.with_name("third"))
        path.with_name("third").unlink()

    check_rename_between_links(mounted_directories, link_and_unlink)


@pytest.mark.xfail(reason="the kernel restarts a call only once", raises=OSError, strict=False)
def test_create_succeeds_beside_a_changing_link_without_ptrace_access(
    paths_without_ptrace: Directories,
) -> None:
    def replace_name_with_link() -> None:
        with suppress(FileExistsError):
            remote_path.symlink_to("target")
            wait(opens[-1:], timeout=3)  # Outlasts the retries of a restarted create.
        remote_path.unlink(missing_ok=True)

    def open_name() -> None:
        opens[:] = [executor.submit(os.open, path, os.O_WRONLY | os.O_CREAT)]
        os.close(opens[0].result())

    def change_link_twice() -> None:
        with suppress(FileExistsError):
            remote_path.symlink_to("target")
        remote_path.unlink(missing_ok=True)
        replace_name_with_link()

    remote_path, path = paths_without_ptrace
    remote_path.with_name("target").touch()
    opens: list[Future[int]] = []
    with ThreadPoolExecutor(1) as executor:
        run_race(open_name, change_link_twice)


@pytest.mark.skipif(os.geteuid() != 0, reason="creating a PID namespace requires root")
@pytest.mark.xfail(reason="all callers have the thread id 0", raises=AssertionError, strict=False)
def test_rename_noreplace_without_a_source_outside_the_pid_namespace(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    mount = shared_cluster.mount(command_prefix=("unshare", "--pid", "--kill-child"))
    directory = mounted_directories[0]
    (directory / "a").touch()
    check_rename_noreplace_without_a_source(directory, mount / directory.name)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting requires root")
@pytest.mark.xfail(reason="ENOENT invalidates the entry", raises=AssertionError, strict=False)
def test_lookup_of_the_old_name_keeps_the_submounts(mounted_directories: Directories) -> None:
    source, target = (mounted_directories[0] / name / "child" for name in ("old", "new"))
    source.mkdir(parents=True)
    if subprocess.call(["mount", "-t", "tmpfs", "tmpfs", source]) != 0:
        pytest.skip("cannot mount a tmpfs")
    try:
        rename_beside_lookups(source.parent, target.parent)
        assert target.is_mount()
    finally:
        subprocess.call(["umount", "--quiet", source, target])


@pytest.mark.xfail(reason="the lookup's path is unreadable", raises=AssertionError, strict=False)
def test_create_beside_a_lookup_keeps_the_entry_attached_without_ptrace_access(
    paths_without_ptrace: Directories,
) -> None:
    def create_and_rename() -> None:
        with open(path, "wb") as file:
            assert os.readlink(f"/proc/self/fd/{file.fileno()}") == str(path)
            path.rename(path.with_name("target"))

    path = paths_without_ptrace[1]
    run_race(create_and_rename, path.exists)
