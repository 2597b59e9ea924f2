"""Open bugs of names and hard links. See journal/open-limits-of-names.md."""

import fcntl
import os
import subprocess
from pathlib import Path

import pytest

from test_known_issues_kernel_caches import Directories
from test_mount_locks import FLOCK_STRUCT, open_lock_file
from test_mount_lookups import check_rename_between_links
from test_mount_moved_directories import rename_beside_lookups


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


@pytest.mark.xfail(reason="the kernel translates the id", raises=AssertionError, strict=True)
def test_getlk_gives_no_process_id_for_an_ofd_lock(mounted_directories: Directories) -> None:
    holder, other = map(open_lock_file, mounted_directories)
    lock = FLOCK_STRUCT.pack(fcntl.F_WRLCK, 0, 0, 0, 0)
    with holder, other:
        fcntl.fcntl(holder, fcntl.F_OFD_SETLK, lock)
        assert FLOCK_STRUCT.unpack(fcntl.fcntl(other, fcntl.F_GETLK, lock))[4] == -1


@pytest.mark.xfail(reason="the file may have been moved", raises=AssertionError, strict=False)
def test_rename_between_links_detaches_neither_beside_a_new_link(
    mounted_directories: Directories,
) -> None:
    def link_and_unlink(path: Path) -> None:
        os.link(path, path.with_name("third"))
        path.with_name("third").unlink()

    check_rename_between_links(mounted_directories, link_and_unlink)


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
