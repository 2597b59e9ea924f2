"""One read or write through io_uring, with the structures of linux/io_uring.h."""

import ctypes
import mmap
import struct

from harness.system_calls import check_aio_result, get_address, libc

SYS_IO_URING_SETUP, SYS_IO_URING_ENTER = 425, 426
IORING_OFF_SQES = 0x10000000
IORING_OP_READ, IORING_OP_WRITE = 22, 23
IORING_ENTER_GETEVENTS = 1
IOSQE_ASYNC = 0x10
PARAMETERS_SIZE = 120
# Of io_uring_params: sq_off.tail and cq_off.cqes.
RING_OFFSETS_STRUCT = struct.Struct("<44xI52xI")
# Of io_uring_sqe: opcode, flags, fd, off, addr and len.
SUBMISSION_STRUCT = struct.Struct("<BB2xiqQI")
COMPLETION_STRUCT = struct.Struct("<8xi")  # io_uring_cqe.res


def call_kernel(number: int, *arguments: object) -> int:
    result: int = libc.syscall(number, *arguments)
    return check_aio_result(result if result >= 0 else -ctypes.get_errno())


def run_io_uring(opcode: int, flags: int, descriptor: int, data: bytearray, offset: int) -> int:
    """Submit to a new ring, and wait for the result."""
    parameters = ctypes.create_string_buffer(PARAMETERS_SIZE)
    ring = call_kernel(SYS_IO_URING_SETUP, 1, parameters)
    tail_offset, completions_offset = RING_OFFSETS_STRUCT.unpack_from(parameters)
    with (
        open(ring, "rb", 0),
        mmap.mmap(ring, mmap.PAGESIZE) as queues,
        mmap.mmap(ring, mmap.PAGESIZE, offset=IORING_OFF_SQES) as submissions,
    ):
        fields = opcode, flags, descriptor, offset, get_address(data), len(data)
        SUBMISSION_STRUCT.pack_into(submissions, 0, *fields)
        queues[tail_offset] = 1
        call_kernel(SYS_IO_URING_ENTER, ring, 1, 1, IORING_ENTER_GETEVENTS, None, None)
        return check_aio_result(COMPLETION_STRUCT.unpack_from(queues, completions_offset)[0])
