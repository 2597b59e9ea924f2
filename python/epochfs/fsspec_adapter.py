"""The fsspec file system for epochfs:// URLs."""

import contextlib
import os
import posixpath
import shutil
import stat
import weakref
from datetime import datetime, timezone
from functools import partial
from typing import Any

from fsspec import AbstractFileSystem

from ._library import Attributes
from ._task_batch import TaskBatch
from .client import Client


class EpochFileSystem(AbstractFileSystem):  # type: ignore[misc]  # fsspec has no type hints.
    protocol = "epochfs"
    root_marker = "/"

    def __init__(self, config_path: str | None = None, **options: Any) -> None:
        super().__init__(**options)
        self.client = Client(config_path)
        # At exit, the client closes itself unless another thread is inside a call.
        weakref.finalize(self, self.client.close).atexit = False

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        if isinstance(path, list):
            return [cls._strip_protocol(item) for item in path]
        return "/" + super()._strip_protocol(path).lstrip("/")

    def info(self, path: str, **options: Any) -> dict[str, Any]:
        path = self._strip_protocol(path)
        return self._describe_entry(path, self.client.stat(path, follow_symlinks=False))

    def _describe_entry(self, path: str, attributes: Attributes) -> dict[str, Any]:
        is_link = stat.S_ISLNK(attributes.mode)
        if is_link:
            # A link to a directory stays a link, so a recursive removal does not follow it.
            with contextlib.suppress(OSError):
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
        path = self._strip_protocol(path)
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
            if not (exist_ok and self.isdir(f"{path}/.")):
                raise

    def rmdir(self, path: str) -> None:
        self.client.rmdir(self._strip_protocol(path))

    def rm_file(self, path: str) -> None:
        if self.isdir(path):
            self.rmdir(path)
        else:
            self.client.unlink(self._strip_protocol(path))

    def rm(self, path: Any, recursive: bool = False, maxdepth: int | None = None) -> None:
        directories = []
        with TaskBatch() as batch:
            for item in reversed(self.expand_path(path, recursive=recursive, maxdepth=maxdepth)):
                if self.isdir(item):
                    directories.append(item)
                else:
                    batch.add_task(partial(self.client.unlink, item))
        for directory in directories:
            self.rmdir(directory)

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

    def copy(
        self, path1: Any, path2: Any, recursive: bool = False, on_error: Any = None, **options: Any
    ) -> None:
        on_error = on_error or ("ignore" if recursive else "raise")
        with TaskBatch(() if on_error == "raise" else (FileNotFoundError,)) as batch:
            super().copy(path1, path2, recursive, on_error=on_error, batch=batch, **options)

    def mv(self, path1: str, path2: str, **options: Any) -> None:
        """Rename atomically. If `path2` is a directory, move `path1` into it."""
        if self.isdir(path2):
            path2 = posixpath.join(path2, posixpath.basename(self._strip_protocol(path1)))
        self.client.rename(self._strip_protocol(path1), self._strip_protocol(path2))

    def cp_file(self, path1: str, path2: str, batch: TaskBatch | None = None, **_: Any) -> None:
        path1, path2 = self._strip_protocol([path1, path2])
        if self.isdir(path1):
            self.makedirs(path2, exist_ok=True)
        elif batch is not None:
            batch.add_task(partial(self.cp_file, path1, path2), path1, path2)
        elif self.isfile(path2) and self.client.stat(path1).inode == self.client.stat(path2).inode:
            raise shutil.SameFileError(f"{path1!r} and {path2!r} are the same file")
        else:
            with self._open(path1, "rb") as source, self._open(path2, "wb") as target:
                shutil.copyfileobj(source, target)

    def _open(self, path: str, mode: str = "rb", autocommit: bool = True, **options: Any) -> Any:
        if not autocommit and mode != "rb":
            raise NotImplementedError("fsspec transactions (autocommit=False) are not supported")
        file: Any = self.client.open(self._strip_protocol(path), mode)
        file.fs = self  # Keeps the client connected while the file exists.
        file.size = file.raw.stat().size
        return file
