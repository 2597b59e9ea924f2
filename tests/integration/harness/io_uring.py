"""Reads and writes through io_uring, with the structures of linux/io_uring.h."""

import ctypes
import mmap
import struct
from typing import NamedTuple

from harness.system_calls import check_aio_result, get_address, libc

SYS_IO_URING_SETUP, SYS_IO_URING_ENTER = 425, 426
IORING_OFF_SQES = 0x10000000
IORING_OP_READ, IORING_OP_WRITE = 22, 23
IORING_ENTER_GETEVENTS = 1
IOSQE_ASYNC = 0x10
PARAMETERS_SIZE = 120
# Of io_uring_params: sq_off.tail, sq_off.array and cq_off.cqes.
RING_OFFSETS_STRUCT = struct.Struct("<44xI16xI32xI")
# Of io_uring_sqe: opcode, flags, fd, off, addr, len, rw_flags and user_data.
SUBMISSION_STRUCT = struct.Struct("<BB2xiqQIIQ24x")
COMPLETION_STRUCT = struct.Struct("<Qi4x")  # Of io_uring_cqe: user_data and res.


def call_kernel(number: int, *arguments: object) -> int:
    result: int = libc.syscall(number, *arguments)
    return check_aio_result(result if result >= 0 else -ctypes.get_errno())


class Submission(NamedTuple):
    opcode: int
    flags: int
    descriptor: int
    data: bytearray
    offset: int  # -1 is the file position.
    write_flags: int = 0


def run_io_uring_batch(submissions: list[Submission]) -> list[int]:
    """Submit at most 64 calls to a new ring. Return the count or negated errno of each."""
    count = len(submissions)
    parameters = ctypes.create_string_buffer(PARAMETERS_SIZE)
    ring = call_kernel(SYS_IO_URING_SETUP, count, parameters)
    tail_offset, array_offset, completions_offset = RING_OFFSETS_STRUCT.unpack_from(parameters)
    with (
        open(ring, "rb", 0),
        mmap.mmap(ring, mmap.PAGESIZE) as queues,
        mmap.mmap(ring, mmap.PAGESIZE, offset=IORING_OFF_SQES) as entries,
    ):
        for index, (opcode, flags, descriptor, data, offset, write_flags) in enumerate(submissions):
            fields = opcode, flags, descriptor, offset, get_address(data), len(data), write_flags
            entries.write(SUBMISSION_STRUCT.pack(*fields, index))
        struct.pack_into(f"<{count}I", queues, array_offset, *range(count))
        queues[tail_offset] = count
        call_kernel(SYS_IO_URING_ENTER, ring, count, count, IORING_ENTER_GETEVENTS, None, None)
        completions = queues[completions_offset:][:count * COMPLETION_STRUCT.size]
        return [result for _, result in sorted(COMPLETION_STRUCT.iter_unpack(completions))]


def run_io_uring(
    opcode: int, flags: int, descriptor: int, data: bytearray, offset: int, write_flags: int = 0
) -> int:
    submission = Submission(opcode, flags, descriptor, data, offset, write_flags)
    return check_aio_result(run_io_uring_batch([submission])[0])
