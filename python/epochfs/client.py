"""File access. The methods follow the `os` functions of the same names."""

import atexit
import contextlib
import ctypes
import io
import os
import weakref
from typing import IO, Any

from ._library import (
    Attributes,
    Entry,
    Handle,
    HandleOwner,
    PathArgument,
    connect_handle,
    encode_string,
)
from .file import RawFile

_FLAGS_BY_MODE = {
    "r": os.O_RDONLY,
    "w": os.O_WRONLY | os.O_CREAT | os.O_TRUNC,
    "x": os.O_WRONLY | os.O_CREAT | os.O_EXCL,
    "a": os.O_WRONLY | os.O_CREAT | os.O_APPEND,
}
_BUFFER_SIZE = 256 * 1024


class Client(HandleOwner):
    """A thread-safe client. Paths are relative to the file system's root, and no umask applies."""

    def __init__(self, config_path: PathArgument | None = None) -> None:
        """Connect to the cluster of `config_path`, which defaults to $EPOCHFS_CONFIG."""
        self._handle = Handle(connect_handle("connect", config_path), "disconnect")
        self._open_files: weakref.WeakSet[IO[Any]] = weakref.WeakSet()
        # Without a disconnect, other clients would wait for this one's lease to expire.
        atexit.register(self._close_at_exit)

    def close(self) -> None:
        """Flush and close the open files, wait for the calls in progress, and disconnect."""
        atexit.unregister(self._close_at_exit)
        with contextlib.ExitStack() as stack:
            stack.callback(super().close)
            for file in list(self._open_files):
                stack.callback(file.close)

    def get_instance_id(self) -> int:
        """Return the id that `epochfs client list` shows."""
        return self._handle.call_function("get_instance_id")

    def get_space_usage(self) -> tuple[int, int]:
        """Return the total and the available bytes."""
        total, available = ctypes.c_uint64(), ctypes.c_uint64()
        self._handle.call_function("get_space_usage", ctypes.byref(total), ctypes.byref(available))
        return total.value, available.value

    def open(self, path: PathArgument, mode: str = "r", encoding: str = "utf-8") -> IO[Any]:
        """Open a buffered file, like the built-in `open`. Data is durable after `flush`."""
        flags = _FLAGS_BY_MODE.get(mode[:1])
        if flags is None or mode[1:].replace("+", "", 1) not in ("", "b", "t"):
            raise ValueError(f"invalid mode: {mode!r}")
        buffered_file: IO[bytes]
        if "+" in mode:
            raw_file = self.open_raw(path, flags & ~os.O_ACCMODE | os.O_RDWR)
            buffered_file = io.BufferedRandom(raw_file, _BUFFER_SIZE)
        elif flags == os.O_RDONLY:
            buffered_file = io.BufferedReader(self.open_raw(path, flags), _BUFFER_SIZE)
        else:
            buffered_file = io.BufferedWriter(self.open_raw(path, flags), _BUFFER_SIZE)
        file: IO[Any] = buffered_file
        if "b" not in mode:
            file = io.TextIOWrapper(buffered_file, encoding)
        self._open_files.add(file)
        return file

    def open_raw(self, path: PathArgument, flags: int, mode: int = 0o644) -> RawFile:
        """Open an unbuffered file with the `flags` of `os.open`."""
        descriptor = self._call_with_path("open", path, flags & ~os.O_APPEND, mode)
        return RawFile(self._handle, descriptor, flags)

    def stat(self, path: PathArgument, *, follow_symlinks: bool = True) -> Attributes:
        attributes = Attributes()
        self._call_with_path("stat" if follow_symlinks else "lstat", path, ctypes.byref(attributes))
        return attributes

    def chmod(self, path: PathArgument, mode: int) -> None:
        self._call_with_path("chmod", path, mode)

    def chown(self, path: PathArgument, uid: int, gid: int) -> None:
        self._call_with_path("chown", path, uid, gid)

    def utime(self, path: PathArgument, *, ns: tuple[int, int]) -> None:
        self._call_with_path("set_times", path, *ns)

    def getxattr(self, path: PathArgument, name: str) -> bytes:
        return self._handle.collect_values("getxattr", encode_string(path), encode_string(name))[0]

    def listxattr(self, path: PathArgument) -> list[str]:
        return self._collect_strings("listxattr", path)

    def setxattr(self, path: PathArgument, name: str, value: bytes, flags: int = 0) -> None:
        self._call_with_path("setxattr", path, encode_string(name), value, len(value), flags)

    def removexattr(self, path: PathArgument, name: str) -> None:
        self._call_with_path("removexattr", path, encode_string(name))

    def mkdir(self, path: PathArgument, mode: int = 0o755) -> None:
        self._call_with_path("mkdir", path, mode)

    def rmdir(self, path: PathArgument) -> None:
        self._call_with_path("rmdir", path)

    def unlink(self, path: PathArgument) -> None:
        self._call_with_path("unlink", path)

    def rename(self, path: PathArgument, new_path: PathArgument, *, replace: bool = True) -> None:
        self._call_with_path("rename", path, encode_string(new_path), not replace)

    def link(self, path: PathArgument, new_path: PathArgument) -> None:
        self._call_with_path("link", path, encode_string(new_path))

    def symlink(self, target: PathArgument, path: PathArgument) -> None:
        self._call_with_path("symlink", target, encode_string(path))

    def readlink(self, path: PathArgument) -> str:
        return self._collect_strings("readlink", path)[0]

    def listdir(self, path: PathArgument) -> list[str]:
        return self._collect_strings("list_directory", path)

    def scandir(self, path: PathArgument) -> dict[str, Attributes]:
        """Return each name with its attributes, without following symbolic links."""
        data = b"".join(self._handle.collect_values("scan_directory", encode_string(path)))
        entries = (Entry * (len(data) // ctypes.sizeof(Entry))).from_buffer_copy(data)
        return {os.fsdecode(entry.name): entry.attributes for entry in entries}

    def _close_at_exit(self) -> None:
        if self._handle.is_idle():
            self.close()

    def _call_with_path(self, name: str, path: PathArgument, *arguments: object) -> int:
        try:
            return self._handle.call_function(name, encode_string(path), *arguments)
        except OSError as error:
            error.filename = os.fspath(path)
            raise

    def _collect_strings(self, name: str, path: PathArgument) -> list[str]:
        return list(map(os.fsdecode, self._handle.collect_values(name, encode_string(path))))
