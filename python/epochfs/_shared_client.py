"""One client per process and cluster. Each client has its own threads, sessions and cache."""

import contextlib
import os
import threading
import weakref

from ._library import resolve_config_path
from .client import Client


class SharedClient:
    """Disconnects when its last reference is dropped."""

    def __init__(self, config_path: str) -> None:
        self._config_path = config_path
        self._client: Client | None = None
        self._lock = threading.Lock()

    def get_client(self) -> Client:
        """Return the client. Connect at the first call, and after a user has closed the client."""
        with self._lock:
            if self._client is None or self._client.closed:
                self._client = Client(self._config_path)
                # At exit, the client closes its files itself.
                weakref.finalize(self, self._client.close).atexit = False
            return self._client


# By configuration path and credentials: a client keeps the credentials of its start.
_shared_clients: weakref.WeakValueDictionary[tuple[str, tuple[int, ...]], SharedClient]
_shared_clients = weakref.WeakValueDictionary()
_lock = threading.Lock()


def _reset_registry() -> None:
    global _shared_clients, _lock
    _shared_clients, _lock = weakref.WeakValueDictionary(), threading.Lock()


os.register_at_fork(after_in_child=_reset_registry)


def _get_credentials() -> tuple[int, ...]:
    return os.geteuid(), os.getegid(), *os.getgroups()


class ConnectionContext:
    """A descriptor for the process state on which the result of `get_shared_client` depends."""

    def __get__(self, instance: object, owner: type) -> tuple[object, ...]:
        working_directory = None
        with contextlib.suppress(FileNotFoundError):
            working_directory = os.getcwd()
        return _get_credentials(), os.environ.get("EPOCHFS_CONFIG"), working_directory


def get_shared_client(config_path: str | None) -> SharedClient:
    absolute_path = os.path.abspath(resolve_config_path(config_path))
    key = absolute_path, _get_credentials()
    with _lock:
        return _shared_clients.setdefault(key, SharedClient(absolute_path))
