"""Reads and writes through io_uring, with the structures of linux/io_uring.h."""

import ctypes
import mmap
import struct
from pathlib import Path
from typing import NamedTuple

from harness.system_calls import AT_FDCWD, check_aio_result, get_address, libc

SYS_IO_URING_SETUP, SYS_IO_URING_ENTER, SYS_IO_URING_REGISTER = 425, 426, 427
IORING_REGISTER_BUFFERS = 0
IORING_OP_WRITE_FIXED = 5
IORING_OFF_SQES = 0x10000000
IORING_OP_NOP, IORING_OP_READ, IORING_OP_WRITE, IORING_OP_RENAMEAT = 0, 22, 23, 35
IORING_ENTER_GETEVENTS = 1
IORING_SETUP_SQE128 = 1 << 10
IOSQE_IO_LINK, IOSQE_ASYNC = 0x4, 0x10
PARAMETERS_SIZE = 120
# Of io_uring_params: sq_entries, sq_off.tail, sq_off.array, cq_off.head and cq_off.cqes.
PARAMETERS_STRUCT = struct.Struct("<I40xI16xI12xI16xI")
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
    data: bytearray | memoryview
    offset: int  # -1 is the file position.
    write_flags: int = 0


class Ring:
    """Queues for at most 64 calls at once, which use the entries in turn, as liburing does."""

    def __init__(self, entry_count: int, setup_flags: int = 0) -> None:
        parameters = ctypes.create_string_buffer(struct.pack("<8xI", setup_flags), PARAMETERS_SIZE)
        self._entry_size = SUBMISSION_STRUCT.size * (2 if setup_flags & IORING_SETUP_SQE128 else 1)
        self._file = open(call_kernel(SYS_IO_URING_SETUP, entry_count, parameters), "rb", 0)
        self._queues = mmap.mmap(self._file.fileno(), mmap.PAGESIZE)
        self._entries = mmap.mmap(self._file.fileno(), mmap.PAGESIZE, offset=IORING_OFF_SQES)
        fields = PARAMETERS_STRUCT.unpack_from(parameters)
        self._size, self._tail_offset, array_offset, self._head_offset, self._cqes_offset = fields
        struct.pack_into(f"<{self._size}I", self._queues, array_offset, *range(self._size))
        self._submitted_count = self._completed_count = 0

    def __enter__(self) -> "Ring":
        return self

    def __exit__(self, *exception: object) -> None:
        self._entries.close()
        self._queues.close()
        self._file.close()

    def register_buffer(self, data: memoryview) -> None:
        vector = struct.pack("PN", get_address(data), len(data))
        call_kernel(SYS_IO_URING_REGISTER, self._file.fileno(), IORING_REGISTER_BUFFERS, vector, 1)

    def prepare(self, submission: Submission, index: int = 0) -> None:
        """Fill the entry that is `index` after the next one, without submitting it."""
        opcode, flags, descriptor, data, offset, write_flags = submission
        fields = opcode, flags, descriptor, offset, get_address(data), len(data), write_flags
        number = self._submitted_count + index
        entry_offset = number % self._size * self._entry_size
        SUBMISSION_STRUCT.pack_into(self._entries, entry_offset, *fields, number)

    def submit(
        self, submissions: list[Submission], should_wait: bool = False, unconsumed_count: int = 0
    ) -> None:
        """The last `unconsumed_count` entries stay in the queue, and have no result."""
        for index, submission in enumerate(submissions):
            self.prepare(submission, index)
        count = len(submissions)
        self._submitted_count += count
        struct.pack_into("<I", self._queues, self._tail_offset, self._submitted_count)
        self._submitted_count -= unconsumed_count
        count -= unconsumed_count
        self._enter(count, count if should_wait else 0)

    def _enter(self, submission_count: int, completion_count: int) -> None:
        arguments = submission_count, completion_count, IORING_ENTER_GETEVENTS, None, None
        call_kernel(SYS_IO_URING_ENTER, self._file.fileno(), *arguments)

    def wait_for_results(self) -> list[int]:
        """Return the count or negated errno of each unreported call, in submission order."""
        numbers = range(self._completed_count, self._submitted_count)
        self._enter(0, len(numbers))
        completions = [
            COMPLETION_STRUCT.unpack_from(
                self._queues, self._cqes_offset + number % (2 * self._size) * COMPLETION_STRUCT.size
            )
            for number in numbers
        ]
        self._completed_count = self._submitted_count
        struct.pack_into("<I", self._queues, self._head_offset, self._completed_count)
        return [result for _, result in sorted(completions)]

    def run(self, submissions: list[Submission]) -> list[int]:
        self.submit(submissions, should_wait=True)
        return self.wait_for_results()


def run_io_uring_batch(submissions: list[Submission]) -> list[int]:
    with Ring(len(submissions)) as ring:
        return ring.run(submissions)


def run_io_uring(
    opcode: int, flags: int, descriptor: int, data: bytearray, offset: int, write_flags: int = 0
) -> int:
    submission = Submission(opcode, flags, descriptor, data, offset, write_flags)
    return check_aio_result(run_io_uring_batch([submission])[0])


def rename_with_io_uring(source: Path, target: Path, flags: int) -> None:
    """`target` must be absolute, because the entry's length is its directory's descriptor."""
    source_buffer, target_buffer = (bytearray(bytes(path) + b"\0") for path in (source, target))
    run_io_uring(IORING_OP_RENAMEAT, 0, AT_FDCWD, source_buffer, get_address(target_buffer), flags)
