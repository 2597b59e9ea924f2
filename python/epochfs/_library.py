"""The ctypes binding of epochfs.h."""

import ctypes
import errno
import functools
import itertools
import os
import sys
import threading
from collections.abc import Callable, Generator
from ctypes import c_char_p, c_int, c_int64, c_size_t, c_uint32, c_uint64, c_void_p
from typing import Any, Self

from ._user_threads import UserThreads

PathArgument = str | bytes | os.PathLike[str]


class Attributes(ctypes.Structure):
    """The fields of stat(2). Times are nanoseconds since 1970."""

    inode: int
    size: int
    atime_ns: int
    mtime_ns: int
    ctime_ns: int
    mode: int
    uid: int
    gid: int
    link_count: int

    _fields_ = [
        *((name, c_uint64) for name in ("inode", "size")),
        *((name, c_int64) for name in ("atime_ns", "mtime_ns", "ctime_ns")),
        *((name, c_uint32) for name in ("mode", "uid", "gid", "link_count")),
    ]

    def __repr__(self) -> str:
        values = ", ".join(f"{field[0]}={getattr(self, field[0])}" for field in self._fields_)
        return f"Attributes({values})"


class Entry(ctypes.Structure):
    _fields_ = [("attributes", Attributes), ("name", ctypes.c_char * 256)]


class FeedReaderOptions(ctypes.Structure):
    _fields_ = [
        ("cursors", ctypes.POINTER(c_uint64)),
        *((name, c_uint32) for name in ("cursor_count", "worker_index", "worker_count")),
        ("should_add_paths", c_uint32),
        *((name, c_char_p) for name in ("under", "types")),
    ]


class _Bytes(ctypes.Structure):
    _fields_ = [("data", c_void_p), ("length", c_size_t), ("context", c_void_p)]


_Visitor = ctypes.CFUNCTYPE(None, _Bytes)
_InterruptCheck = ctypes.CFUNCTYPE(c_int, c_void_p)

# The result type, then the types of the parameters after the first, which is always a pointer.
_SIGNATURES: dict[str, list[object]] = {
    "connect": [c_int, c_void_p],
    "disconnect": [None],
    "get_instance_id": [c_int64],
    "get_space_usage": [c_int, c_void_p, c_void_p],
    "stat": [c_int, c_char_p, c_void_p],
    "lstat": [c_int, c_char_p, c_void_p],
    "chmod": [c_int, c_char_p, c_uint32],
    "chown": [c_int, c_char_p, c_uint32, c_uint32],
    "set_times": [c_int, c_char_p, c_int64, c_int64],
    "getxattr": [c_int, c_char_p, c_char_p, _Visitor, c_void_p],
    "listxattr": [c_int, c_char_p, _Visitor, c_void_p],
    "setxattr": [c_int, c_char_p, c_char_p, c_char_p, c_size_t, c_int],
    "removexattr": [c_int, c_char_p, c_char_p],
    "mkdir": [c_int, c_char_p, c_uint32],
    "rmdir": [c_int, c_char_p],
    "unlink": [c_int, c_char_p],
    "remove_tree": [c_int, c_char_p, c_uint32],
    "rename": [c_int, c_char_p, c_char_p, c_int],
    "exchange": [c_int, c_char_p, c_char_p],
    "link": [c_int, c_char_p, c_char_p],
    "flink": [c_int, c_int64, c_char_p],
    "symlink": [c_int, c_char_p, c_char_p],
    "readlink": [c_int, c_char_p, _Visitor, c_void_p],
    "list_directory": [c_int, c_char_p, _Visitor, c_void_p],
    "scan_directory": [c_int, c_char_p, _Visitor, c_void_p],
    "open": [c_int64, c_char_p, c_int, c_uint32],
    "close": [c_int, c_int64],
    "fstat": [c_int, c_int64, c_void_p],
    "ftruncate": [c_int, c_int64, c_uint64],
    "read": [c_int64, c_int64, c_void_p, c_size_t, c_uint64],
    "write": [c_int64, c_int64, c_char_p, c_size_t, c_uint64],
    "set_lock": [c_int, c_int64, c_int, c_uint64, c_uint64, c_int],
    "feed_connect": [c_int, c_void_p],
    "feed_disconnect": [None],
    "feed_list_last_records": [c_int, c_void_p, c_uint32],
    "feed_register": [c_int, c_char_p],
    "feed_deregister": [c_int, c_char_p],
    "feed_acknowledge": [c_int, c_char_p, c_uint32, c_uint64],
    "feed_open_reader_with_options": [c_int, c_char_p, c_void_p, c_void_p],
    "feed_close_reader": [None],
    "feed_read_batch": [c_int, c_uint32, _Visitor, c_void_p],
    "feed_get_batch_cursor": [c_uint64, c_void_p],
}


@functools.cache
def _load_library() -> ctypes.CDLL:
    library = ctypes.CDLL(os.environ.get("EPOCHFS_LIBRARY", "libepochfs.so.0"))
    library.epochfs_get_error_message.restype = c_char_p
    for name, (result_type, *parameter_types) in _SIGNATURES.items():
        function = getattr(library, f"epochfs_{name}")
        function.restype = result_type
        function.argtypes = [c_void_p, *parameter_types]
    return library


def _make_callback(
    function: Callable[[Any], None], errors: list[BaseException]
) -> Callable[[Any], int]:
    """Wrap `function` in a callback that stores exceptions in `errors` and returns their count.

    ctypes discards an exception that leaves a callback, and a signal handler can raise one before
    a function's first statement. Unlike a function, a generator is entered inside its `try` block.
    """

    def receive_calls() -> Generator[int, Any, None]:
        while True:
            try:
                while True:
                    function((yield len(errors)))
            except GeneratorExit:
                return
            except BaseException as error:
                errors.append(error)

    receiver = receive_calls()
    next(receiver)
    return receiver.send


class _SignalCheck(threading.local):
    """Lets a waiting call run Python's signal handlers. One that raises interrupts the call."""

    def __init__(self) -> None:
        self.errors: list[BaseException] = []
        if threading.current_thread() is threading.main_thread():  # Only it runs the handlers.
            # Entering the interpreter runs them, so the callback has nothing else to do.
            self._callback = _InterruptCheck(_make_callback(lambda context: None, self.errors))
            _load_library().epochfs_set_interrupt_check(self._callback, None)


_get_signal_check = functools.cache(_SignalCheck)


def _call_function(name: str, *arguments: object, results: list[int] | None = None) -> int:
    """`results` receives the return value even if a signal handler raises after the call."""
    results = [] if results is None else results
    library = _load_library()
    signal_errors = _get_signal_check().errors
    try:
        # No bytecode, and so no signal handler, runs between the call and the append.
        results.extend(itertools.starmap(getattr(library, f"epochfs_{name}"), [arguments]))
        result = results[-1] or 0
        if signal_errors:
            raise signal_errors[0]
    finally:
        signal_errors.clear()
    if result < 0:
        raise OSError(-result, library.epochfs_get_error_message().decode(errors="replace"))
    return result


def is_call_error(error: BaseException | None) -> bool:
    """Return whether `error` is a call's result, as opposed to a signal handler's exception."""
    return isinstance(error, OSError) and error.errno is not None


def encode_string(text: PathArgument) -> bytes:
    """Encode a path or name. C would truncate one that contains NUL."""
    encoded_text = os.fsencode(text)
    if b"\0" in encoded_text:
        raise ValueError(f"{text!r} contains a NUL byte")
    return encoded_text


def check_range(name: str, value: int, end: int = 2**63, begin: int = 0) -> int:
    """Return `value` if it is in [begin, end). ctypes would truncate a larger integer."""
    if not begin <= value < end:
        raise OSError(errno.EINVAL, f"{name}={value} is not in [{begin}, {end})")
    return value


def resolve_config_path(config_path: PathArgument | None) -> str:
    config_path = config_path or os.environ.get("EPOCHFS_CONFIG")
    if not config_path:
        raise ValueError("pass config_path, or set EPOCHFS_CONFIG to the cluster's epochfs.toml")
    return os.fsdecode(config_path)


class Handle:
    """Owns a C handle, and raises ValueError where C has undefined behavior."""

    def __init__(self, pointer: c_void_p, destructor_name: str, parent: "Handle | None") -> None:
        """Closing `parent` closes this handle before it frees its own."""
        self._pointer = pointer
        self._destructor_name = destructor_name
        self._process_id = os.getpid()
        self._shared_condition = threading.Condition()
        self._calling_thread_ids: dict[object, int] = {}  # By call.
        self.user_threads = UserThreads()
        self.is_closed = False
        self._children: set[Handle] = set()
        self._parent = parent
        if parent is not None:
            parent._children.add(self)

    @property
    def _condition(self) -> threading.Condition:
        """The interpreter's finalization stops the daemon threads, which keep their locks."""
        return threading.Condition() if sys.is_finalizing() else self._shared_condition

    def call_function(self, name: str, *arguments: object, results: list[int] | None = None) -> int:
        """Call epochfs_`name` with this handle and `arguments`. A failure raises OSError."""
        if self.is_inherited():
            raise ValueError(f"the connection belongs to process {self._process_id}: connect again")
        call = object()
        self.user_threads.add_current_thread()
        try:
            with self._condition:
                if self.is_closed:
                    raise ValueError(f"{name} on a closed connection")
                self._calling_thread_ids[call] = threading.get_ident()
            return _call_function(name, self._pointer, *arguments, results=results)
        finally:
            self._calling_thread_ids.pop(call, None)
            with (condition := self._condition):
                condition.notify_all()

    def collect_values(self, name: str, *arguments: object) -> list[bytes]:
        """Call a function whose last parameters are a visitor and its context."""
        values: list[bytes] = []
        errors: list[BaseException] = []

        def append_value(value: _Bytes) -> None:
            values.append(ctypes.string_at(value.data, value.length))

        self.call_function(name, *arguments, _Visitor(_make_callback(append_value, errors)), None)
        if errors:
            raise errors[0]
        return values

    def is_inherited(self) -> bool:
        """Return whether the handle belongs to the process from which this one was forked."""
        return os.getpid() != self._process_id

    def is_idle(self) -> bool:
        """Return whether no thread is inside a call."""
        return not self._calling_thread_ids

    def close(self) -> None:
        """Wait for the calls in progress and free the handle."""
        if self.is_inherited():
            return
        with (condition := self._condition):
            if self._has_call_of_current_thread():
                raise RuntimeError("a signal handler cannot close the connection during a call")
            self.is_closed = True
            condition.wait_for(lambda: not self._calling_thread_ids)
            for child in list(self._children):
                child.close()
            pointer, self._pointer = self._pointer, c_void_p()
            if pointer:
                _call_function(self._destructor_name, pointer)
        if self._parent is not None:
            self._parent._children.discard(self)

    def _has_call_of_current_thread(self) -> bool:
        return any(
            threading.get_ident() in list(handle._calling_thread_ids.values())
            for handle in [self, *self._children]
        )


def create_handle(
    create: Callable[[object], int], destructor_name: str, parent: Handle | None = None
) -> Handle:
    """Pass `create` the address for a new C handle, which is freed after an exception."""
    pointer = c_void_p()
    handle = Handle(pointer, destructor_name, parent)
    try:
        create(ctypes.byref(pointer))
    except BaseException:  # A signal handler may raise after the call has succeeded.
        handle.close()
        raise
    return handle


def connect_handle(name: str, destructor_name: str, config_path: PathArgument | None) -> Handle:
    encoded_path = encode_string(resolve_config_path(config_path))
    return create_handle(functools.partial(_call_function, name, encoded_path), destructor_name)


class HandleOwner:
    """A context manager that closes its handle."""

    _handle: Handle

    @property
    def closed(self) -> bool:
        return self._handle.is_closed

    def close(self) -> None:
        self._handle.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
