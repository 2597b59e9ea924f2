"""A compressor that owns its file."""

import io
from typing import IO, TYPE_CHECKING, Any

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer


class CompressedWriter(io.BufferedIOBase):
    """Closes `file` after `compressor`.

    The compressors of gzip, bz2 and lzma leave their file open. Its destructor would then write the
    buffered data, and discard any error.
    """

    def __init__(self, compressor: Any, file: IO[bytes]) -> None:
        self._compressor = compressor
        self._file = file
        self.raw: Any = getattr(file, "raw", None)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._compressor, name)

    @property
    def closed(self) -> bool:
        return self._file.closed

    def writable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return bool(self._compressor.seekable())

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        return int(self._compressor.seek(offset, whence))

    def tell(self) -> int:
        return int(self._compressor.tell())

    def write(self, buffer: "ReadableBuffer") -> int:
        self._compressor.write(buffer)
        return memoryview(buffer).nbytes

    def flush(self) -> None:
        self._compressor.flush()
        self._file.flush()

    def close(self) -> None:
        try:
            self._compressor.close()
        finally:
            self._file.close()
