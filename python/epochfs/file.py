"""Unbuffered files."""

import contextlib
import ctypes
import errno
import io
import os
import threading
from typing import TYPE_CHECKING

from ._library import Attributes, Handle, PathArgument, check_range, encode_string
from ._user_threads import UserThreads

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer, WriteableBuffer

_APPEND_OFFSET = 2**64 - 1


def _convert_to_bytes(buffer: "ReadableBuffer") -> bytes:
    return buffer if isinstance(buffer, bytes) else memoryview(buffer).tobytes()


class RawFile(io.RawIOBase):
    """An open file. Each write is atomic, and durable when it returns."""

    def __init__(self, client: Handle, path: PathArgument, flags: int, mode: int) -> None:
        self._open_results: list[int] = []  # The descriptor or an error, once the open has ended.
        self.name = os.fsdecode(path)
        self.mode = {os.O_RDONLY: "rb", os.O_WRONLY: "wb"}.get(flags & os.O_ACCMODE, "rb+")
        self._client = client
        self._user_threads = UserThreads()  # Also those of its buffer.
        self._user_threads.add_current_thread()
        self._flags = flags
        self._position_lock = threading.RLock()  # A signal handler may use the file too.
        try:
            arguments = encode_string(path), flags & ~os.O_APPEND, mode
            client.call_function("open", *arguments, results=self._open_results)
            self._position = self.stat().size if flags & os.O_APPEND else 0
        except BaseException:
            self.close()
            raise

    def readable(self) -> bool:
        return self._flags & os.O_ACCMODE != os.O_WRONLY

    def writable(self) -> bool:
        return self._flags & os.O_ACCMODE != os.O_RDONLY

    def seekable(self) -> bool:
        return True

    def stat(self) -> Attributes:
        attributes = Attributes()
        self._call_function("fstat", ctypes.byref(attributes))
        return attributes

    def pread(self, length: int, offset: int) -> bytes:
        buffer = io.BytesIO(bytes(length))  # Unlike a bytearray, it yields bytes without a copy.
        with buffer.getbuffer() as view:
            byte_count = self._read_into_buffer(view, offset)
        buffer.truncate(byte_count)
        return buffer.getvalue()

    def pwrite(self, buffer: "ReadableBuffer", offset: int) -> None:
        data = _convert_to_bytes(buffer)
        self._call_function("write", data, len(data), check_range("offset", offset))

    def append(self, buffer: "ReadableBuffer") -> int:
        """Write at the end of the file, and return the offset of the first byte."""
        data = _convert_to_bytes(buffer)
        return self._call_function("write", data, len(data), _APPEND_OFFSET)

    def readinto(self, buffer: "WriteableBuffer") -> int:
        with self._position_lock:
            byte_count = self._read_into_buffer(buffer, self._position)
            self._position += byte_count
        return byte_count

    def readall(self) -> bytes:
        """Read to the end of the file in one atomic read."""
        with self._position_lock:
            length = max(self.stat().size - self._position, 0) + 1
            while len(data := self.pread(length, self._position)) == length:  # The file has grown.
                length = max(self.stat().size - self._position + 1, 2 * length)
            self._position += len(data)
        return data

    def write(self, buffer: "ReadableBuffer") -> int:
        data = _convert_to_bytes(buffer)
        results: list[int] = []
        try:
            with self._position_lock:
                offset = _APPEND_OFFSET if data and self._flags & os.O_APPEND else self._position
                offset = self._call_function("write", data, len(data), offset, results=results)
                self._position = offset + len(data)
                return len(data)
        except BaseException:
            # After a signal handler's exception, the write may have taken effect. A buffered file
            # would repeat it at its close, which waits again and duplicates an append.
            if not results or results[0] >= 0 or results[0] == -errno.EINTR:
                self.close()
            raise

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        with self._position_lock:
            if whence == os.SEEK_CUR:
                offset += self._position
            elif whence == os.SEEK_END:
                offset += self.stat().size
            elif whence != os.SEEK_SET:
                message = f"whence={whence} is not SEEK_SET, SEEK_CUR or SEEK_END"
                raise OSError(errno.EINVAL, message)
            self._position = check_range("offset", offset)
        return offset

    def truncate(self, size: int | None = None) -> int:
        size = self._position if size is None else check_range("size", size)
        self._call_function("ftruncate", size)
        return size

    def link(self, new_path: PathArgument) -> None:
        """Add a name to this file, which may have been opened with `os.O_TMPFILE`."""
        self._call_function("flink", encode_string(new_path))

    def set_lock(self, lock_type: int, offset: int = 0, length: int = 0, wait: bool = True) -> None:
        """Lock a range with fcntl.F_RDLCK, F_WRLCK or F_UNLCK. A `length` of 0 has no end."""
        byte_range = check_range("offset", offset), check_range("length", length)
        self._call_function("set_lock", lock_type, *byte_range, wait)

    def close(self) -> None:
        if not self.closed:
            super().close()
            with contextlib.suppress(ValueError):  # A disconnect has closed the descriptor.
                if self._open_results and self._open_results[0] >= 0:
                    self._client.call_function("close", self._open_results[0])

    def _read_into_buffer(self, buffer: "WriteableBuffer", offset: int) -> int:
        length = memoryview(buffer).nbytes
        array = (ctypes.c_char * 0).from_buffer(buffer)
        return self._call_function("read", array, length, check_range("offset", offset))

    def _call_function(
        self, name: str, *arguments: object, results: list[int] | None = None
    ) -> int:
        self._user_threads.add_current_thread()
        if self.closed:
            raise ValueError(f"{name} on the closed file {self.name!r}")
        return self._client.call_function(name, self._open_results[0], *arguments, results=results)
