"""Open bugs of names and hard links. See journal/bugs/open-limits-of-names.md."""

import fcntl

import pytest

from locks.test_mount_locks import FLOCK_STRUCT, open_lock_file
from mounts.test_known_issues_kernel_caches import Directories


@pytest.mark.xfail(reason="the kernel translates the id", raises=AssertionError)
def test_getlk_gives_no_process_id_for_an_ofd_lock(mounted_directories: Directories) -> None:
    holder, other = map(open_lock_file, mounted_directories)
    lock = FLOCK_STRUCT.pack(fcntl.F_WRLCK, 0, 0, 0, 0)
    with holder, other:
        fcntl.fcntl(holder, fcntl.F_OFD_SETLK, lock)
        assert FLOCK_STRUCT.unpack(fcntl.fcntl(other, fcntl.F_GETLK, lock))[4] == -1
