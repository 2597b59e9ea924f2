"""The libraries resolve paths as Linux does."""

import errno
import itertools
import json
import os
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from epochfs import Client
from harness import Cluster

NAMES = ["file", "directory", "file_link", "directory_link", "dangling_link", "missing"]
PATHS = ["", *NAMES, *(f"{name}/" for name in NAMES)]


def run_in_new_tree(module: Any, root: str, operation: str, paths: tuple[str, ...]) -> object:
    """Return the error and the resulting names. `module` is `os` or a Client."""
    module.mkdir(root)
    module.mkdir(f"{root}/directory")
    open_file: Callable[..., Any] = getattr(module, "open") if module is not os else open
    open_file(f"{root}/file", "x").close()
    for target in ("file", "directory", "dangling"):
        module.symlink(target, f"{root}/{target}_link")
    error_name = None
    try:
        getattr(module, operation)(*(path and f"{root}/{path}" for path in paths))
    except OSError as error:
        error_name = errno.errorcode[error.errno or 0]
    return error_name, sorted(module.listdir(root))


@pytest.mark.parametrize(
    "operation", ["stat", "listdir", "mkdir", "rmdir", "unlink", "symlink", "link", "rename"]
)
def test_results_equal_those_of_a_local_file_system(
    shared_cluster: Cluster, tmp_path: Path, operation: str
) -> None:
    sources = {"symlink": ["file"], "link": ["file"], "rename": PATHS[:3] + PATHS[7:]}
    cases = itertools.product(*([sources[operation]] if operation in sources else []), PATHS)
    expected, actual = {}, {}
    with Client(shared_cluster.config_path) as client:
        for index, paths in enumerate(cases):
            expected[paths] = run_in_new_tree(os, f"{tmp_path}/{index}", operation, paths)
            actual[paths] = run_in_new_tree(client, f"/{operation}{index}", operation, paths)
    assert actual == expected


def test_paths_resolve_while_a_symbolic_link_is_replaced(shared_cluster: Cluster) -> None:
    config_path = shared_cluster.config_path
    with Client(config_path) as writer, Client(config_path) as reader:
        writer.mkdir("/release")
        writer.open("/release/file", "x").close()
        writer.symlink("release", "/current")

        def replace_link() -> None:
            for _ in range(500):
                writer.symlink("release", "/next")
                writer.rename("/next", "/current")

        def resolve_paths() -> None:
            while not replacements.done():
                assert reader.listdir("/current") == ["file"]
                reader.open("/current/file").close()

        with ThreadPoolExecutor() as executor:
            replacements = executor.submit(replace_link)
            resolutions = executor.submit(resolve_paths)
        replacements.result()
        resolutions.result()


@pytest.mark.parametrize("path", ["directory/.", "directory/..", "file/.", "missing/."])
@pytest.mark.parametrize("operation", ["mkdir", "symlink", "link"])
def test_creation_of_a_dot_entry_fails_as_on_a_local_file_system(
    shared_cluster: Cluster, tmp_path: Path, operation: str, path: str
) -> None:
    paths = (path,) if operation == "mkdir" else ("file", path)
    with Client(shared_cluster.config_path) as client:
        actual = run_in_new_tree(client, f"/{tmp_path.name}", operation, paths)
    assert actual == run_in_new_tree(os, f"{tmp_path}/root", operation, paths)


def test_modes_and_flags_are_not_truncated(shared_cluster: Cluster) -> None:
    with Client(shared_cluster.config_path) as client:
        calls: list[Callable[[], object]] = [
            lambda: client.mkdir("/large-mode", 2**32),
            lambda: client.setxattr("/", "user.name", b"", 2**32),
            lambda: client.open_raw("/large-mode", os.O_CREAT, 2**32),
            lambda: client.open_raw("/large-flags", os.O_CREAT | 2**32),
        ]
        for call in calls:
            with pytest.raises(OSError, match="is not in"):
                call()


@pytest.mark.parametrize("flag", [os.O_DIRECTORY, os.O_PATH, os.O_TMPFILE | os.O_PATH])
def test_unsupported_open_flag_truncates_nothing(shared_cluster: Cluster, flag: int) -> None:
    with Client(shared_cluster.config_path) as client:
        with client.open(f"/flag{flag}", "w") as file:
            file.write("data")
        with pytest.raises(OSError, match="opens only regular files"):
            client.open_raw(f"/flag{flag}", os.O_WRONLY | os.O_TRUNC | flag)
        assert client.stat(f"/flag{flag}").size == 4


def test_no_file_is_created_through_a_link_that_ends_with_a_slash(shared_cluster: Cluster) -> None:
    with Client(shared_cluster.config_path) as client:
        client.symlink("slash-target/", "/slash-link")
        with pytest.raises(IsADirectoryError):
            client.open("/slash-link", "w")
        assert "slash-target" not in client.listdir("/")


PROTECTED_CALLS_SCRIPT = """
import json, os, sys
from epochfs import Client
config_path, root = sys.argv[1:]
def run_call(call, *arguments):
    try:
        call(*arguments)
    except OSError as error:
        return error.errno
with Client(config_path) as owner:
    for name, mode in (("", 0o1777), ("/group", 0o1775)):
        owner.mkdir(root + name, mode)
        owner.open(f"{root}{name}/file", "x").close()
        owner.chown(f"{root}{name}/file", 61001, 61001)
    os.seteuid(61002)
    with Client(config_path) as user:
        user.symlink("file", f"{root}/symlink")
        results = [run_call(user.link, f"{root}/file", f"{root}/link")]
    os.seteuid(0)
    results.append(run_call(owner.stat, f"{root}/symlink"))
    results += [run_call(owner.open, f"{root}/{name}", "w") for name in ("file", "group/file")]
print(json.dumps(results))
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user requires root")
@pytest.mark.parametrize(
    ("level", "expected_errors"),
    [
        (0, [None, None, None, None]),
        (1, [errno.EPERM, errno.EACCES, errno.EACCES, None]),
        (2, [errno.EPERM, errno.EACCES, errno.EACCES, errno.EACCES]),
    ],
)
def test_protected_settings_of_the_host_apply(
    shared_cluster: Cluster, tmp_path: Path, level: int, expected_errors: list[int | None]
) -> None:
    """The settings are files in a private mount namespace, so the host's own stay unchanged."""
    tmp_path.chmod(0o755)
    key_directory = shared_cluster.config_path.with_name("keys")
    for path in (key_directory, key_directory / "client.key"):
        os.chown(path, 61002, -1)
    for name in ("hardlinks", "symlinks", "regular"):
        (tmp_path / f"protected_{name}").write_text(f"{level}\n")
    shell_script = 'mount --bind "$0" /proc/sys/fs && exec "$@"'
    command = ["unshare", "--mount", "sh", "-c", shell_script, str(tmp_path), sys.executable]
    command += ["-c", PROTECTED_CALLS_SCRIPT, str(shared_cluster.config_path), f"/level{level}"]
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    assert json.loads(subprocess.check_output(command, env=environment)) == expected_errors
