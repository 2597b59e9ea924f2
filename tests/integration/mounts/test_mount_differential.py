"""Random operations give the same results alternately on two mounts as in a local directory."""

import errno
import fcntl
import hashlib
import mmap
import os
import random
import stat
import struct
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

from harness import Cluster
from harness.acl import ACCESS_ACL, DEFAULT_ACL, draw_acl, read_acls
from harness.kernel import KERNEL_VERSION, SUPPORTS_SHARED_MAPPINGS
from harness.quota import assert_usage_matches_walk, assert_user_usage_matches_walk
from harness.system_calls import (
    FALLOC_FL_KEEP_SIZE,
    FALLOC_FL_ZERO_RANGE,
    RENAME_EXCHANGE,
    RENAME_NOREPLACE,
    fallocate,
    link_descriptor,
    punch_hole,
    renameat2,
)

OPERATION_COUNT = 3000
DESCRIPTOR_COUNT = 4
NAMES = ["a", "b", "c", os.fsdecode(b"\xff" * 255)]
USER_IDS = (61001, 61002)  # Each is also a group id, and the first group contains both users.

# The descriptors that stay open between operations, by index. Each belongs to one mount.
Descriptors = dict[int, int]


def describe_attributes(attributes: os.stat_result) -> object:
    ownership = oct(attributes.st_mode), attributes.st_uid, attributes.st_gid
    if stat.S_ISDIR(attributes.st_mode):  # The size and link count depend on the file system.
        return ownership
    return ownership, attributes.st_nlink, attributes.st_size


def describe_entry(path: Path) -> object:
    content: object = None
    if path.is_symlink():
        content = os.readlink(path)
    elif path.is_dir():
        content = sorted(os.listdir(path))
    elif path.is_file():
        content = path.read_bytes()
    return describe_attributes(path.lstat()), content, read_acls(path)


def describe_tree(root: Path) -> dict[Path, object]:
    paths = [Path(parent, name) for parent, *lists in os.walk(root) for name in sum(lists, [])]
    return {path.relative_to(root): describe_entry(path) for path in paths}


@contextmanager
def open_descriptor(path: Path, flags: int) -> Iterator[int]:
    descriptor = os.open(path, flags | os.O_NONBLOCK)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@contextmanager
def act_as_user(user_id: int | None) -> Iterator[None]:
    if user_id is None or os.geteuid() != 0:
        yield
        return
    group_id, group_ids = os.getegid(), os.getgroups()
    os.setgroups(USER_IDS[:1])
    os.setegid(user_id)
    os.seteuid(user_id)
    try:
        yield
    finally:
        os.seteuid(0)
        os.setegid(group_id)
        os.setgroups(group_ids)


def has_set_id_bits(descriptor: int) -> bool:
    """A mount also clears them for a mapping, and if root writes to a file that a user opened."""
    return os.fstat(descriptor).st_mode & (stat.S_ISUID | stat.S_ISGID) != 0


def set_range_lock(descriptor: int, lock_type: int, offset: int = 0, length: int = 0) -> None:
    lock = struct.pack("hhqqi4x", lock_type, os.SEEK_SET, offset, length, 0)
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, lock)


def close_descriptor(descriptor: int) -> None:
    # On a mount, close releases these locks asynchronously.
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    set_range_lock(descriptor, fcntl.F_UNLCK)
    os.close(descriptor)


@dataclass
class Operation:
    """The random arguments of one operation. `list_functions` defines what each name does."""

    user_id: int | None
    path: str
    other_path: str
    offset: int
    size: int
    flags: int
    descriptor_index: int
    data_seed: int
    name: str = ""
    uses_acls: bool = False

    def list_functions(
        self, root: Path, descriptors: Descriptors
    ) -> dict[str, tuple[int, Callable[[], object]]]:
        """Return the weight and the function of each operation name."""
        path, other_path = root / self.path, root / self.other_path
        offset, size = self.offset, self.size
        generator = random.Random(self.data_seed)
        data = generator.randbytes(size)
        xattr_name = generator.choice(["user.a", "user.b"])
        mode = generator.choice([0o777, 0o775, 0o1777, 0o2777, 0o6777, 0o750])
        if os.getuid() != 0:
            mode &= 0o1777  # Only root can keep every setgid bit.
        owner = generator.choices([-1, *USER_IDS], k=2)
        flock_type = generator.choice([fcntl.LOCK_SH, fcntl.LOCK_EX, fcntl.LOCK_UN])
        range_lock_type = generator.choice([fcntl.F_RDLCK, fcntl.F_WRLCK, fcntl.F_UNLCK])
        acl_name = generator.choice([ACCESS_ACL, DEFAULT_ACL])
        acl = draw_acl(generator, USER_IDS)
        fallocate_mode = generator.choice([0, FALLOC_FL_KEEP_SIZE])
        fallocate_mode |= generator.choice([0, FALLOC_FL_ZERO_RANGE])
        unnamed_flags = os.O_TMPFILE | self.flags & ~os.O_CREAT
        held = descriptors.get(self.descriptor_index, 1 << 30)  # The default gives EBADF.

        def apply_to_file(flags: int, function: Callable[..., object], *arguments: Any) -> object:
            with open_descriptor(path, flags) as file:
                return function(file, *arguments), describe_attributes(os.fstat(file))

        def reopen_descriptor(opened_path: Path, flags: int) -> None:
            descriptor = os.open(opened_path, os.O_RDWR | flags)
            if not stat.S_ISREG(os.fstat(descriptor).st_mode):  # A FIFO is local to a mount.
                os.close(descriptor)
                return
            if self.descriptor_index in descriptors:
                close_descriptor(held)
            descriptors[self.descriptor_index] = descriptor

        def copy_range(source: int) -> int:
            with open_descriptor(other_path, os.O_WRONLY | os.O_CREAT) as target:
                return os.copy_file_range(source, target, size, offset // 64, offset)

        def store_through_mapping(file: int) -> bytes:
            initial_mode, may_clear_bits = os.fstat(file).st_mode, has_set_id_bits(file)
            access = mmap.ACCESS_WRITE if SUPPORTS_SHARED_MAPPINGS else mmap.ACCESS_COPY
            with mmap.mmap(file, max(os.fstat(file).st_size, 1), access=access) as mapping:
                mapping[offset % len(mapping)] = size % 256
                mapping.flush()
                digest = hashlib.sha256(mapping).digest()
            if may_clear_bits:  # Only those bits may differ from a local disk.
                os.seteuid(os.getuid())
                set_id_bits = initial_mode & (stat.S_ISUID | stat.S_ISGID)
                os.fchmod(file, stat.S_IMODE(os.fstat(file).st_mode) | set_id_bits)
            return digest

        def write_to_held_file() -> int | None:
            return None if has_set_id_bits(held) else os.pwrite(held, data, offset)

        def punch_hole_in_held_file() -> None:
            # For a hole beyond the end, the ext4 of Linux 6.1 keeps the set-ID bits.
            keeps_bits = KERNEL_VERSION <= (6, 1) and offset >= os.fstat(held).st_size
            if not (keeps_bits and has_set_id_bits(held)):
                punch_hole(held, offset, size)

        def allocate_range(file: int) -> None:
            fallocate(file, fallocate_mode, offset, size)

        def set_and_get_mtime() -> int:
            os.utime(path, ns=(0, offset * 1_000_000_007))
            return path.stat().st_mtime_ns

        def rename_entry(flags: int) -> None:
            # For two links of one file, POSIX allows success as well as a permission error.
            with suppress(OSError):
                if os.path.samestat(path.lstat(), other_path.lstat()):
                    os.seteuid(os.getuid())
            renameat2(path, other_path, flags)

        def publish_unnamed_file() -> object:
            with open_descriptor(path.parent, os.O_RDWR | unnamed_flags) as file:
                os.pwrite(file, data, offset)
                unnamed_attributes = describe_attributes(os.fstat(file))
                link_descriptor(file, other_path)
                return unnamed_attributes, describe_attributes(os.fstat(file))

        def set_flock_lock() -> None:
            # Whether a refused conversion keeps the old lock is unspecified.
            fcntl.flock(held, fcntl.LOCK_UN)
            fcntl.flock(held, flock_type | fcntl.LOCK_NB)

        acl_functions: dict[str, tuple[int, Callable[[], object]]] = {
            "set_acl": (12, lambda: os.setxattr(path, acl_name, acl)),
            "set_parent_acl": (2, lambda: os.setxattr(path.parent, DEFAULT_ACL, acl)),
            "get_acl": (4, lambda: os.getxattr(path, acl_name)),
            "get_held_acl": (2, lambda: os.getxattr(held, ACCESS_ACL)),
            "remove_acl": (2, lambda: os.removexattr(path, acl_name)),
            "access": (8, lambda: os.access(path, size % 8, effective_ids=True)),
        }
        return (acl_functions if self.uses_acls else {}) | {
            "write": (8, lambda: apply_to_file(os.O_WRONLY | self.flags, os.pwrite, data, offset)),
            "read": (3, lambda: apply_to_file(os.O_RDONLY, os.pread, size, offset)),
            "copy_file_range": (3, lambda: apply_to_file(os.O_RDONLY, copy_range)),
            "mmap": (2, lambda: apply_to_file(os.O_RDWR, store_through_mapping)),
            "truncate": (2, lambda: os.truncate(path, offset)),
            "open": (2, lambda: reopen_descriptor(path, self.flags)),
            "open_unnamed": (1, lambda: reopen_descriptor(path.parent, unnamed_flags)),
            "link_unnamed": (2, publish_unnamed_file),
            "pwrite": (3, write_to_held_file),
            "pread": (3, lambda: os.pread(held, size, offset)),
            "fstat": (1, lambda: describe_attributes(os.fstat(held))),
            "seek_end": (1, lambda: os.lseek(held, 0, os.SEEK_END)),
            "ftruncate": (1, lambda: os.ftruncate(held, offset)),
            "punch_hole": (1, punch_hole_in_held_file),
            "fallocate": (3, lambda: apply_to_file(os.O_WRONLY | self.flags, allocate_range)),
            "fallocate_held": (2, lambda: allocate_range(held)),
            "flock": (2, set_flock_lock),
            "range_lock": (2, lambda: set_range_lock(held, range_lock_type, offset, size)),
            "describe": (4, lambda: describe_entry(path)),
            "mkdir": (5, lambda: os.mkdir(path)),
            "mkfifo": (1, lambda: os.mkfifo(path)),
            "rmdir": (3, lambda: os.rmdir(path)),
            "unlink": (5, lambda: os.unlink(path)),
            "rename": (5, lambda: rename_entry(0)),
            "rename_exchange": (4, lambda: rename_entry(RENAME_EXCHANGE)),
            "rename_noreplace": (2, lambda: renameat2(path, other_path, RENAME_NOREPLACE)),
            "link": (3, lambda: os.link(path, other_path)),
            "symlink": (1, lambda: os.symlink(self.other_path, path)),
            "chmod": (2, lambda: os.chmod(path, mode)),
            "chown": (1, lambda: os.chown(path, owner[0], owner[1])),
            "utime": (1, set_and_get_mtime),
            "setxattr": (3, lambda: os.setxattr(path, xattr_name, data[:100], size % 3)),
            "getxattr": (2, lambda: os.getxattr(path, xattr_name)),
            "listxattr": (1, lambda: [key for key in sorted(os.listxattr(path)) if "user." in key]),
            "removexattr": (2, lambda: os.removexattr(path, xattr_name)),
        }

    def get_outcome(self, root: Path, descriptors: Descriptors) -> tuple[str, object]:
        """Return the errno name, or "OK" and the result."""
        _, function = self.list_functions(root, descriptors)[self.name]
        try:
            with act_as_user(self.user_id):
                return "OK", function()
        except OSError as error:
            return errno.errorcode[error.errno], None
        except ValueError:  # From mmap, for an empty file.
            return "EINVAL", None


def draw_operation(generator: random.Random, uses_acls: bool) -> Operation:
    def draw_path() -> str:
        return "/".join(generator.choices(NAMES, k=generator.choice([1, 1, 1, 2, 2, 3])))

    def draw_size() -> int:
        return int(2 ** generator.uniform(0, 18)) - 1

    operation = Operation(
        user_id=generator.choice([None, None, None, *USER_IDS]),
        path=draw_path(),
        other_path=draw_path(),
        offset=draw_size(),
        size=draw_size(),
        flags=generator.choice([0, os.O_CREAT, os.O_CREAT, os.O_CREAT | os.O_EXCL])
        | generator.choice([0, 0, os.O_APPEND, os.O_TRUNC]),
        descriptor_index=generator.randrange(DESCRIPTOR_COUNT),
        data_seed=generator.getrandbits(32),
        uses_acls=uses_acls,
    )
    functions = operation.list_functions(Path(), {})
    weights = [weight for weight, _ in functions.values()]
    [operation.name] = generator.choices(list(functions), weights)
    return operation


@pytest.fixture
def local_directory() -> Iterator[Path]:
    # Other users cannot reach tmp_path. TMPDIR may be a tmpfs, which lacks FALLOC_FL_ZERO_RANGE.
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        yield Path(directory)


@pytest.mark.parametrize("uses_acls", [False, True])
@pytest.mark.parametrize("seed", range(int(os.environ.get("EPOCHFS_SEED_COUNT", 2))))
def test_mounts_match_a_local_directory(
    shared_cluster: Cluster,
    mounted_directories: tuple[Path, Path],
    local_directory: Path,
    seed: int,
    uses_acls: bool,
) -> None:
    if uses_acls and os.geteuid() != 0:
        pytest.skip("only root can compare trees with arbitrary ACLs")
    for directory in (mounted_directories[0], local_directory):
        directory.chmod(0o777)
    if uses_acls:
        shared_cluster.run("quota", "set", mounted_directories[0].name, "--bytes", "64MiB")
    user_limit = "1GiB" if seed % 2 == 1 else "none"
    shared_cluster.run("quota", "set", "--user", USER_IDS[0], "--bytes", user_limit)
    generator = random.Random(seed)
    mount_descriptors: Descriptors = {}
    local_descriptors: Descriptors = {}
    names_by_status: dict[str, set[str]] = {}
    try:
        for index in range(OPERATION_COUNT):
            operation = draw_operation(generator, uses_acls)
            outcome = operation.get_outcome(mounted_directories[index % 2], mount_descriptors)
            expected_outcome = operation.get_outcome(local_directory, local_descriptors)
            assert outcome == expected_outcome, f"{index=} {operation}"
            names_by_status.setdefault(outcome[0], set()).add(operation.name)
    finally:
        for descriptor in (*mount_descriptors.values(), *local_descriptors.values()):
            os.close(descriptor)
    for directory in mounted_directories:
        assert describe_tree(directory) == describe_tree(local_directory)
    if uses_acls:
        assert_usage_matches_walk(shared_cluster, mounted_directories[0])
    assert_user_usage_matches_walk(shared_cluster, mounted_directories[0].parent)
    # The run must not consist of trivial failures.
    assert len(names_by_status["OK"]) >= len(operation.list_functions(Path(), {})) - 2
    assert names_by_status.keys() >= {"ENOENT", "EEXIST", "ENOTDIR", "EISDIR", "ENODATA"}
