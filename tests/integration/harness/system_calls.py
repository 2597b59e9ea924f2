"""Linux system calls that Python's os module lacks. Each raises OSError."""

import ctypes
import os
from pathlib import Path

FALLOC_FL_KEEP_SIZE = 0x01
FALLOC_FL_PUNCH_HOLE = 0x02
FALLOC_FL_ZERO_RANGE = 0x10
RENAME_NOREPLACE = 1
RENAME_EXCHANGE = 2
AT_FDCWD = -100
AT_SYMLINK_FOLLOW = 0x400

libc = ctypes.CDLL(None, use_errno=True)


def check_result(result: int) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def fallocate(descriptor: int, mode: int, offset: int, length: int) -> None:
    check_result(libc.fallocate(descriptor, mode, ctypes.c_int64(offset), ctypes.c_int64(length)))


def punch_hole(descriptor: int, offset: int, length: int) -> None:
    fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, length)


def link_descriptor(descriptor: int, path: Path) -> None:
    source = f"/proc/self/fd/{descriptor}".encode()
    check_result(libc.linkat(AT_FDCWD, source, AT_FDCWD, bytes(path), AT_SYMLINK_FOLLOW))


def renameat2(source: Path, target: Path, flags: int) -> None:
    check_result(libc.renameat2(AT_FDCWD, bytes(source), AT_FDCWD, bytes(target), flags))
