"""File access. The methods follow the `os` functions of the same names."""

import contextlib
import ctypes
import io
import os
import threading
import weakref
from collections.abc import Callable, Iterator
from typing import IO, Any, cast

from ._binary_file import BinaryFile
from ._exit_handler import (
    register_exit_handlers,
    run_after_global_destructors,
    will_finalize_modules,
)
from ._file_wrappers import list_file_wrappers
from ._library import (
    Attributes,
    Entry,
    HandleOwner,
    PathArgument,
    check_range,
    connect_handle,
    encode_string,
)
from ._text_file import TextFile
from ._user_threads import ThreadIds, list_other_threads
from ._worker_exit import register_worker_exit_handler
from .file import RawFile

_FLAGS_BY_MODE = {
    "r": os.O_RDONLY,
    "w": os.O_WRONLY | os.O_CREAT | os.O_TRUNC,
    "x": os.O_WRONLY | os.O_CREAT | os.O_EXCL,
    "a": os.O_WRONLY | os.O_CREAT | os.O_APPEND,
}
_BUFFER_SIZE = 256 * 1024
_WRITE_ONLY_BUFFER_SIZE = 4 * 1024 * 1024  # Each flush waits for three disks.


@contextlib.contextmanager
def _add_path_to_error(path: PathArgument) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        error.filename = os.fspath(path)
        raise


def _run_interruptibly(function: Callable[[], None]) -> None:
    """Run `function` on a daemon thread, which a signal handler's exception abandons."""
    errors: list[BaseException] = []

    def run_function() -> None:
        try:
            function()
        except BaseException as error:
            errors.append(error)

    thread = threading.Thread(target=run_function, daemon=True)
    try:
        thread.start()
    except RuntimeError:  # Python 3.12 starts no thread in an exit handler.
        run_function()
    else:
        thread.join()
    if errors:
        raise errors[0]


def _list_files(files: weakref.WeakValueDictionary[int, Any]) -> list[Any]:
    """Unlike iteration, `valuerefs` is safe while another thread adds to `files`."""
    return [file for reference in files.valuerefs() if (file := reference()) is not None]


class Client(HandleOwner):
    """A thread-safe client. Paths are relative to the file system's root, and no umask applies."""

    def __init__(self, config_path: PathArgument | None = None) -> None:
        """Connect to the cluster of `config_path`, which defaults to $EPOCHFS_CONFIG."""
        self._handle = connect_handle("connect", "disconnect", config_path)
        self._open_files = weakref.WeakValueDictionary[int, IO[Any]]()
        self._raw_files = weakref.WeakValueDictionary[int, RawFile]()
        self._close_lock = threading.RLock()
        self._is_closing = False
        self._retained_files: list[Any] = []
        self._daemon_threads: ThreadIds = {}  # Those that run during the exit.
        # Without a disconnect, other clients would wait for this one's lease to expire.
        self._unregister_exit_handler = register_exit_handlers(self._defer_close, self._finish_exit)
        self._unregister_worker_exit_handler = register_worker_exit_handler(self._close_at_exit)

    def close(self) -> None:
        """Close the open files and their wrappers, wait for calls in progress, and disconnect."""
        self._unregister_exit_handler()
        self._unregister_worker_exit_handler()
        self._close_files(should_disconnect=True)

    def _close_files(self, should_disconnect: bool, raw_files: list[RawFile] | None = None) -> None:
        """`raw_files` defaults to all writable files."""
        with self._close_lock, contextlib.ExitStack() as stack:
            if self._is_closing:  # The `close` method of a wrapper has called this one.
                return
            stack.callback(setattr, self, "_is_closing", False)
            self._is_closing = True
            if should_disconnect:
                stack.callback(super().close)
            raw_files = self._list_writable_files() if raw_files is None else raw_files
            files: list[Any] = _list_files(self._open_files) if should_disconnect else raw_files
            for file in files:
                stack.callback(file.close)
            for wrapper in reversed(list_file_wrappers(raw_files)):
                stack.callback(wrapper.close)

    def get_instance_id(self) -> int:
        """Return the id that `epochfs client list` shows."""
        return self._handle.call_function("get_instance_id")

    def get_space_usage(self) -> tuple[int, int]:
        """Return the total and the available bytes."""
        total, available = ctypes.c_uint64(), ctypes.c_uint64()
        self._handle.call_function("get_space_usage", ctypes.byref(total), ctypes.byref(available))
        return total.value, available.value

    def open(
        self,
        path: PathArgument,
        mode: str = "r",
        *,
        encoding: str = "utf-8",
        errors: str | None = None,
        newline: str | None = None,
    ) -> IO[Any]:
        """Open a buffered file, like the built-in `open`. Data is durable after `flush`."""
        access_mode = mode.replace("+", "", 1).replace("b" if "b" in mode else "t", "", 1)
        flags = _FLAGS_BY_MODE.get(access_mode)
        if flags is None:
            raise ValueError(f"invalid mode: {mode!r}")
        buffered_file: Any
        if "+" in mode:
            raw_file = self.open_raw(path, flags & ~os.O_ACCMODE | os.O_RDWR)
            buffered_file = io.BufferedRandom(raw_file, _BUFFER_SIZE)
        elif flags == os.O_RDONLY:
            buffered_file = io.BufferedReader(self.open_raw(path, flags), _BUFFER_SIZE)
        else:
            buffered_file = io.BufferedWriter(self.open_raw(path, flags), _WRITE_ONLY_BUFFER_SIZE)
        file: Any
        if "b" in mode:
            file = BinaryFile(buffered_file)
        else:
            file = TextFile(buffered_file, encoding, errors, newline)
        self._open_files[id(file)] = file
        return cast(IO[Any], file)

    def open_raw(self, path: PathArgument, flags: int, mode: int = 0o644) -> RawFile:
        """Open an unbuffered file with the `flags` of `os.open`."""
        check_range("flags", flags, 2**31)
        check_range("mode", mode, 2**32)
        with _add_path_to_error(path):
            file = RawFile(self._handle, path, flags, mode)
        self._raw_files[id(file)] = file
        return file

    def stat(self, path: PathArgument, *, follow_symlinks: bool = True) -> Attributes:
        attributes = Attributes()
        self._call_with_path("stat" if follow_symlinks else "lstat", path, ctypes.byref(attributes))
        return attributes

    def chmod(self, path: PathArgument, mode: int) -> None:
        self._call_with_path("chmod", path, check_range("mode", mode, 2**32))

    def chown(self, path: PathArgument, uid: int, gid: int) -> None:
        ids = check_range("uid", uid, 2**32, -1), check_range("gid", gid, 2**32, -1)
        self._call_with_path("chown", path, *ids)

    def utime(self, path: PathArgument, *, ns: tuple[int, int]) -> None:
        atime_ns, mtime_ns = (check_range("ns", time_ns, begin=-(2**63)) for time_ns in ns)
        self._call_with_path("set_times", path, atime_ns, mtime_ns)

    def getxattr(self, path: PathArgument, name: str) -> bytes:
        return self._collect_with_path("getxattr", path, encode_string(name))[0]

    def listxattr(self, path: PathArgument) -> list[str]:
        return self._collect_strings("listxattr", path)

    def setxattr(self, path: PathArgument, name: str, value: bytes, flags: int = 0) -> None:
        check_range("flags", flags, 2**31)
        self._call_with_path("setxattr", path, encode_string(name), value, len(value), flags)

    def removexattr(self, path: PathArgument, name: str) -> None:
        self._call_with_path("removexattr", path, encode_string(name))

    def mkdir(self, path: PathArgument, mode: int = 0o755) -> None:
        self._call_with_path("mkdir", path, check_range("mode", mode, 2**32))

    def rmdir(self, path: PathArgument) -> None:
        self._call_with_path("rmdir", path)

    def unlink(self, path: PathArgument) -> None:
        self._call_with_path("unlink", path)

    def rename(self, path: PathArgument, new_path: PathArgument, *, replace: bool = True) -> None:
        self._call_with_path("rename", path, encode_string(new_path), not replace)

    def exchange(self, path: PathArgument, other_path: PathArgument) -> None:
        """Atomically swap two existing names of any types."""
        self._call_with_path("exchange", path, encode_string(other_path))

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
        data = b"".join(self._collect_with_path("scan_directory", path))
        entries = (Entry * (len(data) // ctypes.sizeof(Entry))).from_buffer_copy(data)
        return {os.fsdecode(entry.name): entry.attributes for entry in entries}

    def _list_writable_files(self) -> list[RawFile]:
        raw_files = _list_files(self._raw_files)
        return [file for file in raw_files if file.writable() and not file.closed]

    def _list_files_at_exit(self, is_shared: bool) -> list[RawFile]:
        """Return the writable files that a daemon thread has used, or else the others. That thread
        stops before the destructors of global objects, and keeps the locks of its files."""
        return [
            file
            for file in self._list_writable_files()
            if file._user_threads.includes_any(self._daemon_threads) == is_shared
        ]

    def _has_foreign_wrapper(self) -> bool:
        """Nothing records the threads that use a wrapper such as a GzipFile."""
        own_ids = set()
        for file in _list_files(self._open_files):
            own_ids |= {id(file), id(file._file if isinstance(file, BinaryFile) else file.buffer)}
        wrappers = list_file_wrappers(self._list_writable_files())
        return not own_ids.issuperset(map(id, wrappers))

    def _can_defer_close(self) -> bool:
        if not will_finalize_modules() or self._handle.is_inherited():
            return False
        self._daemon_threads = list_other_threads()
        is_shared = self._handle.user_threads.includes_any(self._daemon_threads) or bool(
            self._list_files_at_exit(is_shared=True)
        )
        return not (is_shared and self._has_foreign_wrapper())

    def _defer_close(self) -> None:
        if self._can_defer_close():
            # Otherwise the garbage collector could close a file before its wrapper or its user.
            raw_files = self._list_writable_files()
            self._retained_files = raw_files + list_file_wrappers(raw_files)
            run_after_global_destructors(self._close_after_destructors)

    def _close_after_destructors(self) -> None:
        # A signal can have abandoned the thread that closes the shared files.
        if self.closed or self._is_closing:
            return
        self._close_files(False, self._list_files_at_exit(is_shared=False))
        if self._handle.is_idle():
            super().close()

    def _finish_exit(self) -> None:
        if not self._can_defer_close():
            self._close_at_exit()
            return
        self._defer_close()  # An exit handler may have opened further files.
        if shared_files := self._list_files_at_exit(is_shared=True):
            _run_interruptibly(lambda: self._close_files(False, shared_files))
        for file in _list_files(self._open_files):
            if file in self._retained_files and not file.closed:
                file.flush()

    def _close_at_exit(self) -> None:
        if self._handle.is_inherited():
            return
        if self._handle.is_idle():
            self._close_files(should_disconnect=True)
        else:
            # A disconnect would wait for a daemon thread's call, which may never return. That
            # thread may also hold the lock of a buffered file, and a wait for it ignores signals.
            _run_interruptibly(lambda: self._close_files(should_disconnect=False))

    def _call_with_path(self, name: str, path: PathArgument, *arguments: object) -> int:
        with _add_path_to_error(path):
            return self._handle.call_function(name, encode_string(path), *arguments)

    def _collect_with_path(self, name: str, path: PathArgument, *arguments: object) -> list[bytes]:
        with _add_path_to_error(path):
            return self._handle.collect_values(name, encode_string(path), *arguments)

    def _collect_strings(self, name: str, path: PathArgument) -> list[str]:
        return list(map(os.fsdecode, self._collect_with_path(name, path)))
