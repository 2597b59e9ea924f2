"""Linux system calls that Python's os module lacks. Each raises OSError."""

import ctypes
import errno
import functools
import mmap
import os
import struct
import threading
from collections.abc import Sequence
from pathlib import Path

FALLOC_FL_KEEP_SIZE = 0x01
FALLOC_FL_PUNCH_HOLE = 0x02
FALLOC_FL_COLLAPSE_RANGE = 0x08
FALLOC_FL_ZERO_RANGE = 0x10
RENAME_NOREPLACE = 1
RENAME_EXCHANGE = 2
RENAME_WHITEOUT = 4
RWF_NOAPPEND = 0x20
AT_FDCWD = -100
AT_SYMLINK_FOLLOW = 0x400
AT_EMPTY_PATH = 0x1000
AT_STATX_DONT_SYNC = 0x4000
STATX_SIZE = 0x200
IOCB_CMD_PREAD, IOCB_CMD_PWRITE, IOCB_CMD_PWRITEV = 0, 1, 8
# Of linux/aio_abi.h: aio_rw_flags, aio_lio_opcode, aio_fildes, aio_buf, aio_nbytes and aio_offset.
IOCB_STRUCT = struct.Struct("<12xiH2xIQQq16x")

Buffer = bytearray | mmap.mmap | memoryview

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


def get_cached_size(descriptor: int) -> int:
    """Return the size that the kernel has cached, beyond which a page fault gives SIGBUS."""
    statx = (ctypes.c_uint64 * 32)()
    check_result(libc.statx(descriptor, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, statx))
    return int(statx[5])  # stx_size


def check_aio_result(result: int) -> int:
    if result < 0:
        raise OSError(-result, os.strerror(-result))
    return result


@functools.cache
def get_aio_context(thread_id: int, event_count: int = 64) -> tuple[ctypes.CDLL, ctypes.c_void_p]:
    """Return libaio and the context of `thread_id`, which lasts until the process exits.

    `event_count` counts toward fs.aio-max-nr, which all processes of the machine share.
    """
    libaio, context = ctypes.CDLL("libaio.so.1"), ctypes.c_void_p()
    check_aio_result(libaio.io_setup(event_count, ctypes.byref(context)))
    return libaio, context


def get_address(data: Buffer) -> int:
    return ctypes.addressof(ctypes.c_char.from_buffer(data))


def run_aio_batch(
    opcode: int, descriptor: int, transfers: Sequence[tuple[Buffer, int]], flags: int
) -> list[int]:
    """Submit each buffer and offset, and wait for the counts. An EINTR result is not retried."""
    libaio, context = get_aio_context(threading.get_native_id(), max(len(transfers), 8))
    requests = (ctypes.c_char_p * len(transfers))(*(
        IOCB_STRUCT.pack(flags, opcode, descriptor, get_address(data), len(data), offset)
        for data, offset in transfers
    ))
    count, events = ctypes.c_long(len(requests)), (ctypes.c_int64 * 4 * len(requests))()
    check_aio_result(libaio.io_submit(context, count, requests))
    while (result := libaio.io_getevents(context, count, count, events, None)) == -errno.EINTR:
        pass
    check_aio_result(result)
    return [check_aio_result(event[2]) for event in events]  # io_event.res


def run_aio(opcode: int, descriptor: int, data: Buffer, offset: int, flags: int) -> int:
    return run_aio_batch(opcode, descriptor, [(data, offset)], flags)[0]


def write_with_aio(descriptor: int, data: bytes, offset: int, flags: int = 0) -> int:
    return run_aio(IOCB_CMD_PWRITE, descriptor, bytearray(data), offset, flags)


def append_buffers_with_aio(descriptor: int, buffers: Sequence[bytes]) -> int:
    copies = [bytearray(buffer) for buffer in buffers]
    vectors = b"".join(struct.pack("PN", get_address(copy), len(copy)) for copy in copies)
    vector_array = memoryview(bytearray(vectors))[: len(copies)]  # aio_nbytes is their count.
    return run_aio(IOCB_CMD_PWRITEV, descriptor, vector_array, 0, os.RWF_APPEND)


def read_with_aio(descriptor: int, length: int, offset: int) -> bytes:
    data = bytearray(length)
    return bytes(data[:run_aio(IOCB_CMD_PREAD, descriptor, data, offset, flags=0)])
