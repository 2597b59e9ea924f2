"""No call is checked against an old mode or owner, although the kernel ignores some replies.

See journal/bugs/check-against-an-old-mode.md.
"""

import os
import stat
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import AbstractContextManager, ExitStack, contextmanager
from pathlib import Path
from threading import get_native_id
from typing import TypeVar

import pytest

from harness import Cluster, Mount, wait_until
from harness.delayed_replies import delay_reply, requires_reply_delays
from harness.kernel import is_in_request
from harness.mount import WITHOUT_FILE_HANDLES
from harness.system_calls import AT_EMPTY_PATH, AT_FDCWD, libc
from mounts.test_mount_delayed_threads import BLOCKED_CALL_DURATION_S, pause_mount
from mounts.test_mount_eviction import get_errno

T = TypeVar("T")
Directories = tuple[Path, Path]
AT_EACCESS = 0x200
USER_ID = 1000
OTHER_USER_ID = 1001

pytestmark = requires_reply_delays


@contextmanager
def open_path(path: Path) -> Iterator[int]:
    descriptor = os.open(path, os.O_PATH)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@contextmanager
def start_user_thread() -> Iterator[ThreadPoolExecutor]:
    with ThreadPoolExecutor(1, initializer=libc.setfsuid, initargs=(USER_ID,)) as executor:
        yield executor


def is_readable(descriptor: int) -> bool:
    return bool(libc.faccessat(descriptor, b"", os.R_OK, AT_EMPTY_PATH | AT_EACCESS) == 0)


def call_beside_late_reply(
    mount: Mount,
    descriptor: int,
    change: Callable[[], object],
    call: Callable[[], T],
    kernel_function: str,
    blocker: AbstractContextManager[object],
) -> T:
    """Make the kernel store attributes from before `change` while `call` awaits its reply.

    `blocker` must delay that reply, which `call` requests from `kernel_function`.
    """
    with start_user_thread() as executor, ExitStack() as stack:
        thread_id = executor.submit(get_native_id).result()
        with delay_reply(lambda: is_readable(descriptor), "getattr", pause_mount(mount)) as check:
            change()
            stack.enter_context(blocker)
            result = executor.submit(call)
            wait_until(lambda: is_in_request(thread_id, kernel_function), "the request is sent")
        check.result()
    return result.result()


@pytest.mark.parametrize(
    "file_type, old_mode, new_mode, has_privileges",
    [
        (stat.S_IFREG, 0o644, 0o600, True),
        (stat.S_IFREG, 0o600, 0o644, True),
        (stat.S_IFIFO, 0o644, 0o600, True),
        (stat.S_IFREG, 0o644, 0o600, False),
        (stat.S_IFDIR, 0o755, 0o711, False),
    ],
)
def test_late_reply_does_not_hide_a_new_mode(
    shared_cluster: Cluster,
    shared_mounts: tuple[Mount, Mount],
    mounted_directories: Directories,
    file_type: int,
    old_mode: int,
    new_mode: int,
    has_privileges: bool,
) -> None:
    path, mount = mounted_directories[0] / "file", shared_mounts[1]
    if not has_privileges:
        mount = shared_cluster.mount("-o", "ro", command_prefix=WITHOUT_FILE_HANDLES)
    if file_type == stat.S_IFDIR:
        path.mkdir(old_mode)
    else:
        os.mknod(path, file_type | old_mode)
    with open_path(mount / path.parent.name / "file") as descriptor:
        is_allowed = call_beside_late_reply(
            mount,
            descriptor,
            lambda: path.chmod(new_mode),
            lambda: is_readable(descriptor),
            "permission",
            pause_mount(mount),
        )
    assert is_allowed == bool(new_mode & stat.S_IROTH)


def test_late_reply_does_not_hide_a_new_mode_of_the_working_directory_without_privileges(
    shared_cluster: Cluster, mounted_directories: Directories, monkeypatch: pytest.MonkeyPatch
) -> None:
    directory = mounted_directories[0]
    mount = shared_cluster.mount("-o", "ro", command_prefix=WITHOUT_FILE_HANDLES)
    monkeypatch.setenv("PYTHONSAFEPATH", "1")  # The busy loop must not import from a paused mount.
    monkeypatch.chdir(mount / directory.name)
    assert not call_beside_late_reply(
        mount,
        AT_FDCWD,
        lambda: directory.chmod(0o711),
        lambda: is_readable(AT_FDCWD),
        "permission",
        pause_mount(mount),
    )


def test_late_reply_does_not_hide_a_new_owner_from_chmod(
    shared_mounts: tuple[Mount, Mount], mounted_directories: Directories
) -> None:
    """Only a lookup precedes the kernel's check of the owner."""
    first, second = mounted_directories
    (first / "file").touch()
    os.chown(first / "file", OTHER_USER_ID, -1)

    def change_owner() -> None:
        os.chown(first / "file", USER_ID, -1)
        file.write(b"x")  # The lookup then needs an answer of the writer's mount.

    with (
        open(first / "file", "wb", buffering=0) as file,
        open_path(second) as parent,
        open_path(second / "file") as descriptor,
    ):
        error_number = call_beside_late_reply(
            shared_mounts[1],
            descriptor,
            change_owner,
            lambda: get_errno(lambda: os.chmod("file", 0o600, dir_fd=parent)),
            "revalidate",
            pause_mount(shared_mounts[0]),
        )
    assert error_number is None


def test_extending_copy_does_not_hide_a_new_mode(cluster: Cluster) -> None:
    """The kernel ignores each reply for the target until the copy has ended."""
    first, path, paused = cluster.mount(), cluster.mount() / "file", cluster.mount()
    (first / "source").write_bytes(bytes(100))
    with (
        open(first / "source", "rb") as source,
        open(first / "file", "wb") as file,
        open(paused / "file", "rb"),
        ThreadPoolExecutor() as executor,
        start_user_thread() as user_thread,
    ):
        file.truncate(1)  # Revokes the read grant of `paused`.
        with pause_mount(paused):
            copy = executor.submit(os.copy_file_range, source.fileno(), file.fileno(), 100)
            wait_until(lambda: path.stat().st_size == 100, "the copy is visible")
            path.chmod(0o600)
            assert stat.S_IMODE(os.fstat(file.fileno()).st_mode) == 0o600
            assert not copy.done()
            check: Future[bool] = user_thread.submit(is_readable, file.fileno())
            wait([check], BLOCKED_CALL_DURATION_S)
        assert (copy.result(), check.result()) == (100, False)
