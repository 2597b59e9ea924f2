"""A FUSE file system with one constant file, `source`, whose reads pin their buffers.

It stands for a slow disk. Unlike an EpochFS mount, it has no lease, so a pause can last any time.
"""

import ctypes
import errno
import os
import stat
import struct
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from harness.mount import Mount
from harness.system_calls import check_result

FUSE_LOOKUP, FUSE_GETATTR, FUSE_OPEN, FUSE_READ, FUSE_INIT = 1, 3, 14, 15, 26
OPCODES_WITHOUT_REPLY = (2, 36, 42)  # FUSE_FORGET, FUSE_INTERRUPT and FUSE_BATCH_FORGET.
FUSE_MAX_PAGES = 1 << 22
FOPEN_DIRECT_IO, FOPEN_NOFLUSH = 1, 1 << 5
ROOT_ID, FILE_ID = 1, 2
REQUEST_HEADER = struct.Struct("IIQQ16x")
CACHE_TIMEOUT_S = 86_400
MAX_PAGE_COUNT = 256


def make_reply(opcode: int, node_id: int, body: bytes, content: bytes) -> bytes | None:
    """Return None for an unsupported `opcode`."""

    def pack_attributes(inode: int) -> bytes:
        mode = stat.S_IFDIR | 0o555 if inode == ROOT_ID else stat.S_IFREG | 0o444
        return struct.pack("QQ44xII20x", inode, len(content), mode, 1)

    if opcode == FUSE_INIT:
        return struct.pack("IIII12xH34x", 7, 31, 0, FUSE_MAX_PAGES, MAX_PAGE_COUNT)
    if opcode == FUSE_LOOKUP and body == b"source\0":
        entry = struct.pack("QQQQ8x", FILE_ID, 0, CACHE_TIMEOUT_S, CACHE_TIMEOUT_S)
        return entry + pack_attributes(FILE_ID)
    if opcode == FUSE_GETATTR:
        return struct.pack("Q8x", CACHE_TIMEOUT_S) + pack_attributes(node_id)
    if opcode == FUSE_OPEN:
        return struct.pack("8xI4x", FOPEN_DIRECT_IO | FOPEN_NOFLUSH)
    if opcode == FUSE_READ:
        offset, size = struct.unpack_from("8xQI", body)
        return content[offset:offset + size]
    return None


def serve_requests(mount_point: str, content: bytes) -> None:
    device = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode={stat.S_IFDIR:o},user_id=0,group_id=0,allow_other"
    check_result(
        ctypes.CDLL(None, use_errno=True).mount(
            b"static", mount_point.encode(), b"fuse", 0, options.encode()
        )
    )
    while True:
        request = os.read(device, 1 << 16)
        _, opcode, request_id, node_id = REQUEST_HEADER.unpack_from(request)
        if opcode in OPCODES_WITHOUT_REPLY:
            continue
        reply = make_reply(opcode, node_id, request[REQUEST_HEADER.size:], content)
        error_number = errno.ENOSYS if reply is None else 0
        header = struct.pack("IiQ", 16 + len(reply or b""), -error_number, request_id)
        with suppress(FileNotFoundError):  # The caller was killed.
            os.write(device, header + (reply or b""))


@contextmanager
def mount_static_file_system(content: bytes) -> Iterator[Mount]:
    with tempfile.TemporaryDirectory() as directory:
        content_path, mount_point = Path(directory, "content"), Path(directory, "mount").resolve()
        content_path.write_bytes(content)
        mount_point.mkdir()
        command = [sys.executable, "-m", __name__, str(mount_point), str(content_path)]
        process = subprocess.Popen(command, cwd=Path(__file__).parents[1], text=True)
        mount = Mount(mount_point, process)
        try:
            mount.wait_until_mounted()
            yield mount
        finally:
            mount.kill()


if __name__ == "__main__":
    serve_requests(sys.argv[1], Path(sys.argv[2]).read_bytes())
