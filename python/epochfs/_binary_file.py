"""Buffered binary files that no library takes for files with a descriptor."""

import io
from typing import TYPE_CHECKING, Any

from ._user_threads import get_user_threads

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer, WriteableBuffer


class BinaryFile(io.BufferedIOBase):
    """NumPy 1.24 calls `fileno` of every io.BufferedReader and io.BufferedWriter."""

    def __init__(self, file: io.BufferedIOBase) -> None:
        self._file = file
        self._user_threads = get_user_threads(file)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._file, name)

    @property
    def closed(self) -> bool:
        return self._file.closed

    def readable(self) -> bool:
        return self._file.readable()

    def writable(self) -> bool:
        return self._file.writable()

    def seekable(self) -> bool:
        return self._file.seekable()

    def read(self, size: int | None = -1) -> bytes:
        return self._file.read(size)

    def read1(self, size: int = -1) -> bytes:
        return self._file.read1(size)

    def readinto(self, buffer: "WriteableBuffer") -> int:
        return self._file.readinto(buffer)

    def readline(self, size: int | None = -1) -> bytes:
        return self._file.readline(size)

    def write(self, buffer: "ReadableBuffer") -> int:
        self._user_threads.add_current_thread()
        return self._file.write(buffer)

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        return self._file.seek(offset, whence)

    def tell(self) -> int:
        return self._file.tell()

    def truncate(self, size: int | None = None) -> int:
        return self._file.truncate(size)

    def flush(self) -> None:
        self._file.flush()

    def detach(self) -> io.RawIOBase:
        return self._file.detach()

    def close(self) -> None:
        self._file.close()
