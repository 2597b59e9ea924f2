"""The fsspec file system for epochfs:// URLs."""

import contextlib
import errno
import glob
import inspect
import os
import posixpath
import shutil
import stat
from collections.abc import Iterator
from datetime import datetime, timezone
from functools import partial
from pathlib import PurePosixPath
from typing import Any

from fsspec.compression import compr
from fsspec.core import get_compression
from fsspec.spec import AbstractBufferedFile, AbstractFileSystem

from ._compressed_writer import CompressedWriter
from ._library import Attributes
from ._shared_client import ConnectionContext, get_shared_client
from ._task_batch import TaskBatch
from ._text_file import TextFile
from .client import Client

_PATH_ERRNOS = errno.ENOENT, errno.ENOTDIR, errno.EACCES, errno.ELOOP, errno.ENAMETOOLONG
_UNLIMITED_DEPTH = 2**32 - 1


@contextlib.contextmanager
def _suppress_path_errors(client: Client) -> Iterator[None]:
    """Suppress only errors about the path, since another one does not show that it is missing."""
    try:
        yield
    except OSError as error:
        if error.errno not in _PATH_ERRNOS:
            raise
        if error.errno == errno.EACCES:
            client.stat("/")  # Needs no permission, so it raises only if the key is revoked.


class _RangeReader(AbstractBufferedFile):  # type: ignore[misc]
    """For `blockcache::`, which replaces the `cache` of a file with its own."""

    def __init__(self, file_system: "EpochFileSystem", path: str, block_size: int | None) -> None:
        self._file = file_system.client.open_raw(path, os.O_RDONLY)
        size = self._file.stat().size
        super().__init__(file_system, path, block_size=block_size, cache_type="none", size=size)

    def _fetch_range(self, start: int, end: int) -> bytes:
        return self._file.pread(max(end - start, 0), start)

    def close(self) -> None:
        if hasattr(self, "mode"):  # The destructor also runs after a failed open.
            super().close()
            self._file.close()


class EpochFileSystem(AbstractFileSystem):  # type: ignore[misc]  # fsspec has no type hints.
    protocol = "epochfs"
    root_marker = "/"
    _connection_context = ConnectionContext()
    _extra_tokenize_attributes = ("_connection_context",)  # Part of fsspec's instance cache key.

    def __init__(
        self, config_path: str | None = None, auto_mkdir: bool = False, **options: Any
    ) -> None:
        super().__init__(**options)
        self.auto_mkdir = auto_mkdir
        self._shared_client = get_shared_client(config_path)  # fsspec has an instance per thread.
        self._shared_client.get_client()

    @property
    def client(self) -> Client:
        return self._shared_client.get_client()

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        if isinstance(path, list):
            return [cls._strip_protocol(item) for item in path]
        return "/" + super()._strip_protocol(path).lstrip("/")

    def info(self, path: str, **options: Any) -> dict[str, Any]:
        path = self._strip_protocol(path)
        attributes = self.client.stat(path, follow_symlinks=False)
        if stat.S_ISLNK(attributes.mode):
            return self._describe_entry(path, self.client.stat(path)) | {"islink": True}
        return self._describe_entry(path, attributes)

    # The inherited `exists`, `isfile`, `isdir` and `walk` take any error for a missing entry.
    def exists(self, path: str, **options: Any) -> bool:
        return self._find_type(path) is not None

    def isfile(self, path: str) -> bool:
        return self._find_type(path) == "file"

    def isdir(self, path: str) -> bool:
        return self._find_type(path) == "directory"

    def walk(self, path: str, *arguments: Any, **options: Any) -> Iterator[Any]:
        listing_errors: list[OSError] = []
        yield from super().walk(path, *arguments, **options | {"listing_errors": listing_errors})
        for error in listing_errors:
            with _suppress_path_errors(self.client):
                raise error

    def _find_type(self, path: str) -> str | None:
        with _suppress_path_errors(self.client):
            if "\0" not in self._strip_protocol(path):
                return str(self.info(path)["type"])
        return None

    def lexists(self, path: str, **options: Any) -> bool:
        return self._find_entry(self._strip_protocol(path)) is not None

    def _find_entry(self, path: str) -> Attributes | None:
        try:
            return self.client.stat(path, follow_symlinks=False)
        except (FileNotFoundError, NotADirectoryError):
            return None

    def _describe_entry(self, path: str, attributes: Attributes) -> dict[str, Any]:
        is_link = stat.S_ISLNK(attributes.mode)
        if is_link:
            # In a listing, a link to a directory stays a link, so `walk` does not follow it.
            with _suppress_path_errors(self.client):
                if stat.S_ISREG((target := self.client.stat(path)).mode):
                    attributes = target
        type_names = {stat.S_IFREG: "file", stat.S_IFDIR: "directory", stat.S_IFLNK: "link"}
        return {
            "name": path,
            "size": attributes.size,
            "type": type_names.get(stat.S_IFMT(attributes.mode), "other"),
            "islink": is_link,
            "mode": attributes.mode,
            "mtime": attributes.mtime_ns / 1e9,
        }

    def ls(self, path: str, detail: bool = True, **options: Any) -> list[Any]:
        try:
            return self._list_entries(self._strip_protocol(path), detail)
        except OSError as error:
            options.get("listing_errors", []).append(error)  # For `walk`.
            raise

    def _list_entries(self, path: str, detail: bool) -> list[Any]:
        try:
            if not detail:
                return [posixpath.join(path, name) for name in sorted(self.client.listdir(path))]
            entries = self.client.scandir(path)
        except NotADirectoryError:
            entry = self.info(path)
            return [entry if detail else path]
        return [
            self._describe_entry(posixpath.join(path, name), entries[name])
            for name in sorted(entries)
        ]

    def modified(self, path: str) -> datetime:
        return datetime.fromtimestamp(self.info(path)["mtime"], timezone.utc)

    def cat_file(
        self, path: str, start: int | None = None, end: int | None = None, **options: Any
    ) -> bytes:
        """Return `content[start:end]` of one version of the file."""
        if options:  # They may select a decompression.
            return bytes(super().cat_file(path, start, end, **options))
        start = start or 0
        with self.client.open_raw(self._strip_protocol(path), os.O_RDONLY) as file:
            if start >= 0 and end is not None and end >= 0:
                return file.pread(max(end - start, 0), start)
            while True:
                offset = file.seek(start if start >= 0 else max(file.stat().size + start, 0))
                data = file.readall()
                if start >= 0 or offset == 0 or len(data) >= -start:  # Else it was truncated.
                    first, last, _ = slice(start, end).indices(offset + len(data))
                    return data[first - offset:max(last - offset, 0)]

    def mkdir(self, path: str, create_parents: bool = True, **options: Any) -> None:
        path = self._strip_protocol(path)
        if create_parents and not self.exists(parent := posixpath.dirname(path)):
            self.makedirs(parent, exist_ok=True)
        self.client.mkdir(path)

    def makedirs(self, path: str, exist_ok: bool = False) -> None:
        if exist_ok and self.isdir(path):  # Unlike a failing mkdir, this needs no request.
            return
        try:
            self.mkdir(path)
        except OSError:
            if not (exist_ok and self.isdir(path)):
                raise

    def rmdir(self, path: str) -> None:
        self.client.rmdir(self._strip_protocol(path))

    def rm_file(self, path: str) -> None:
        path = self._strip_protocol(path)
        is_directory = stat.S_ISDIR(self.client.stat(path, follow_symlinks=False).mode)
        (self.client.rmdir if is_directory else self.client.unlink)(path)

    def rm(self, path: Any, recursive: bool = False, maxdepth: int | None = None) -> None:
        """Remove entries, never the target of a link. A path that exists is not a pattern."""
        if maxdepth is not None and maxdepth < 1:
            raise ValueError(f"maxdepth={maxdepth} must be at least 1")
        patterns = [path] if isinstance(path, (str, os.PathLike)) else path
        roots = [root for pattern in patterns for root in self._match_entries(pattern, recursive)]
        if not roots:
            raise FileNotFoundError(errno.ENOENT, f"no entry matches path={path!r}")
        modes: dict[str, int] = {}
        for root in roots:
            if posixpath.basename(root) in ("", ".", ".."):
                raise ValueError(f"cannot remove path={root!r}: it is / or ends with . or ..")
            modes[root] = self.client.stat(root, follow_symlinks=False).mode
        # Directories, and links that other paths pass through, are removed last.
        ancestors = {str(parent) for root in roots for parent in PurePosixPath(root).parents}
        deferred = {item for item, mode in modes.items() if stat.S_ISDIR(mode) or item in ancestors}
        with TaskBatch() as batch:
            for item in sorted(modes.keys() - deferred):
                batch.add_task(partial(self.client.unlink, item))
        depth = min(maxdepth or _UNLIMITED_DEPTH, _UNLIMITED_DEPTH) if recursive else 0
        for item in sorted(deferred, reverse=True):
            self.client._call_with_path("remove_tree", item, depth)

    def _match_entries(self, pattern: str, may_be_missing: bool) -> list[str]:
        pattern = self._strip_protocol(pattern)
        if self.lexists(pattern):
            return [pattern]
        if glob.has_magic(pattern):
            return list(self.glob(pattern))
        return [] if may_be_missing else [pattern]

    # fsspec's `put` and `copy` pass their options on to `put_file` and `cp_file`.
    def put(self, *arguments: Any, **options: Any) -> None:
        with TaskBatch() as batch:
            super().put(*arguments, batch=batch, **options)

    def put_file(
        self,
        lpath: str,
        rpath: str,
        *arguments: Any,
        batch: TaskBatch | None = None,
        **options: Any,
    ) -> None:
        upload_file = partial(super().put_file, lpath, rpath, *arguments, **options)
        if batch is None or os.path.isdir(lpath):
            upload_file()
        else:
            batch.add_task(upload_file, self._strip_protocol(rpath))

    def copy(self, *arguments: Any, **options: Any) -> None:
        # The position of `on_error` depends on the version of fsspec.
        values = inspect.signature(super().copy).bind(*arguments, **options).arguments
        on_error = values.get("on_error") or ("ignore" if values.get("recursive") else "raise")
        with TaskBatch(() if on_error == "raise" else (FileNotFoundError,)) as batch:
            super().copy(*arguments, batch=batch, **options)

    def mv(
        self,
        path1: str,
        path2: str,
        recursive: bool = False,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        """Rename atomically. If `path2` is a directory or a link to one, move `path1` into it."""
        source, target = self._strip_protocol([path1, path2])
        if maxdepth is not None and self.isdir(source):
            raise ValueError(f"maxdepth={maxdepth} is not supported: {source!r} moves as a whole")
        if source != target and self.isdir(target):
            target = posixpath.join(target, posixpath.basename(source))
        elif os.fspath(path2).endswith("/") and self.info(source)["type"] != "directory":
            raise NotADirectoryError(errno.ENOTDIR, f"path2={path2!r} is not a directory")
        replaced = self._find_entry(target)
        if replaced and self.isfile(source) and self.info(source)["islink"]:
            if self.client.stat(source).inode == replaced.inode:
                raise shutil.SameFileError(f"{source!r} is a symbolic link to {target!r}")
        self.client.rename(source, target)

    def cp_file(self, path1: str, path2: str, batch: TaskBatch | None = None, **_: Any) -> None:
        path1, path2 = self._strip_protocol([path1, path2])
        if self.isdir(path1):
            self.makedirs(path2, exist_ok=True)
        elif batch is not None:
            batch.add_task(partial(self._copy_with_parents, path1, path2), path1, path2)
        elif self.isfile(path2) and self.client.stat(path1).inode == self.client.stat(path2).inode:
            raise shutil.SameFileError(f"{path1!r} and {path2!r} are the same file")
        else:
            with self._open(path1, "rb") as source, self._open(path2, "wb") as target:
                shutil.copyfileobj(source, target)

    def _copy_with_parents(self, path1: str, path2: str) -> None:
        """A recursive `copy` ignores FileNotFoundError, and with `maxdepth` makes no directory."""
        try:
            self.cp_file(path1, path2)
        except FileNotFoundError:
            if not self.exists(path1):
                raise
            self.makedirs(posixpath.dirname(path2), exist_ok=True)
            self.cp_file(path1, path2)

    def open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        cache_options: Any = None,
        compression: str | None = None,
        **options: Any,
    ) -> Any:
        if "b" in mode and not mode.startswith("r") and compression is not None:
            if compression := get_compression(self._strip_protocol(path), compression):
                file = super().open(path, mode, block_size, cache_options, **options)
                return CompressedWriter(compr[compression](file, mode=mode[0]), file)
        file = super().open(path, mode, block_size, cache_options, compression, **options)
        if "b" in mode:
            return file
        newline = options.get("newline")
        return TextFile(file.detach(), file.encoding, file.errors, newline)

    def _open(self, path: str, mode: str = "rb", autocommit: bool = True, **options: Any) -> Any:
        if not autocommit and mode != "rb":
            raise NotImplementedError("fsspec transactions (autocommit=False) are not supported")
        if mode == "rb" and options.get("cache_type") == "none":
            return _RangeReader(self, self._strip_protocol(path), options.get("block_size"))
        if self.auto_mkdir and not mode.startswith("r"):
            self.makedirs(self._parent(path), exist_ok=True)
        file: Any = self.client.open(self._strip_protocol(path), mode)
        file.fs = self  # Keeps the client connected while the file exists.
        file.size = file.raw.stat().size
        return file
