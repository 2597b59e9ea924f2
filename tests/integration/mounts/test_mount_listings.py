"""Listings of names whose hashes are equal."""

import os
from pathlib import Path

import pytest

# XXH3 ignores the 8 bytes that follow the first 8 bytes of its secret.
COLLIDING_PREFIX = bytes.fromhex("b8fe6c3923a44bbe")
# More than one reply to the kernel holds.
FILE_COUNT = 1200


@pytest.mark.parametrize("should_stat", [False, True])
def test_listing_has_every_name_with_an_equal_hash(
    mounted_directories: tuple[Path, Path], should_stat: bool
) -> None:
    names = [
        os.fsdecode(COLLIDING_PREFIX + b"%08d-sample-0001.txt" % index)
        for index in range(FILE_COUNT)
    ]
    for name in names:
        os.mknod(mounted_directories[0] / name)
    listed_names = []
    with os.scandir(mounted_directories[1]) as entries:
        for entry in entries:
            listed_names.append(entry.name)
            if should_stat:
                entry.stat()
    assert sorted(listed_names) == names
