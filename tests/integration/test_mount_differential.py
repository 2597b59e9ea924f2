"""Random operations give the same results alternately on two mounts as in a local directory."""

import errno
import os
import random
import stat
from collections.abc import Callable
from pathlib import Path

import pytest

Operation = Callable[[Path], object]
OPERATION_COUNT = 1000


def describe_entry(path: Path) -> object:
    attributes = path.lstat()
    if stat.S_ISDIR(attributes.st_mode):  # The size and link count depend on the file system.
        return attributes.st_mode, sorted(os.listdir(path))
    content = os.readlink(path) if path.is_symlink() else path.read_bytes()
    return attributes.st_mode, attributes.st_nlink, attributes.st_size, content


def describe_tree(root: Path) -> dict[Path, object]:
    paths = [Path(parent, name) for parent, *lists in os.walk(root) for name in sum(lists, [])]
    return {path.relative_to(root): describe_entry(path) for path in paths}


def apply_to_file(path: Path, flags: int, function: Callable[[int], object]) -> object:
    descriptor = os.open(path, flags)
    try:
        return function(descriptor), os.fstat(descriptor).st_mode
    finally:
        os.close(descriptor)


def set_and_get_mtime(path: Path, time_ns: int) -> int:
    os.utime(path, ns=(0, time_ns))
    return path.stat().st_mtime_ns


def draw_operation(generator: random.Random) -> tuple[str, Operation]:
    """Return a description, and a function that takes the root directory."""

    def draw_path() -> str:
        return "/".join(generator.choices("abcd", k=generator.choice([1, 1, 2, 2, 3])))

    def on_file(flags: int, function: Callable[[int], object]) -> Operation:
        return lambda root: apply_to_file(root / path, flags, function)

    path, other_path = draw_path(), draw_path()
    offset, size = (int(2 ** generator.uniform(0, 18)) - 1 for _ in range(2))
    data = generator.randbytes(size)
    create_flag = generator.choice([0, os.O_CREAT, os.O_CREAT, os.O_CREAT | os.O_EXCL])
    write_flags = os.O_WRONLY | create_flag | generator.choice([0, 0, os.O_APPEND, os.O_TRUNC])
    xattr_name = generator.choice(["user.a", "user.b"])
    operations: dict[str, tuple[int, Operation]] = {
        "write": (8, on_file(write_flags, lambda file: os.pwrite(file, data, offset))),
        "read": (3, on_file(os.O_RDONLY, lambda file: os.pread(file, size, offset))),
        "ftruncate": (1, on_file(os.O_RDWR, lambda file: os.ftruncate(file, offset))),
        "truncate": (1, lambda root: os.truncate(root / path, offset)),
        "describe": (4, lambda root: describe_entry(root / path)),
        "mkdir": (5, lambda root: os.mkdir(root / path)),
        "rmdir": (2, lambda root: os.rmdir(root / path)),
        "unlink": (3, lambda root: os.unlink(root / path)),
        "rename": (5, lambda root: os.rename(root / path, root / other_path)),
        "link": (3, lambda root: os.link(root / path, root / other_path)),
        "symlink": (1, lambda root: os.symlink(other_path, root / path)),
        "chmod": (1, lambda root: os.chmod(root / path, 0o700 | size % 0o100)),
        "utime": (1, lambda root: set_and_get_mtime(root / path, offset * 1_000_000_007)),
        "setxattr": (1, lambda root: os.setxattr(root / path, xattr_name, data[:100], size % 3)),
        "getxattr": (1, lambda root: os.getxattr(root / path, xattr_name)),
        "removexattr": (1, lambda root: os.removexattr(root / path, xattr_name)),
    }
    [name] = generator.choices(list(operations), [weight for weight, _ in operations.values()])
    return f"{name} {path=} {other_path=} {offset=} {size=} {write_flags=:#o}", operations[name][1]


def get_outcome(operation: Operation, root: Path) -> object:
    try:
        return operation(root)
    except OSError as error:
        return errno.errorcode[error.errno]


@pytest.mark.parametrize("seed", range(int(os.environ.get("EPOCHFS_SEED_COUNT", 2))))
def test_mounts_match_a_local_directory(
    mounted_directories: tuple[Path, Path], tmp_path: Path, seed: int
) -> None:
    generator = random.Random(seed)
    for index in range(OPERATION_COUNT):
        description, operation = draw_operation(generator)
        outcome = get_outcome(operation, mounted_directories[index % 2])
        assert outcome == get_outcome(operation, tmp_path), f"operation {index}: {description}"
    for directory in mounted_directories:
        assert describe_tree(directory) == describe_tree(tmp_path)
