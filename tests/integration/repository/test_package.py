"""The Debian package and the wheel, unpacked outside the checkout."""

import json
import re
import subprocess
import sys
import zipfile
from pathlib import Path

import pytest

from harness import Cluster
from harness.links import find_broken_links
from harness.program import REPOSITORY_DIRECTORY, Argument, make_environment

pytestmark = pytest.mark.package

CMAKE_PROJECT = """\
cmake_minimum_required(VERSION 3.25)
project(example C)
find_package(EpochFS 0.1 REQUIRED)
add_executable(example {source_path})
target_link_libraries(example EpochFS::epochfs)
"""


def run_command(*command: Argument, **environment: str) -> str:
    return subprocess.check_output(
        list(map(str, command)), env=make_environment(environment), cwd="/", text=True
    )


@pytest.fixture(scope="module")
def prefix(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """The package's /usr. The wheel's content is in its subdirectory `python`."""
    root = tmp_path_factory.mktemp("package")
    script_path = REPOSITORY_DIRECTORY / "scripts" / "package.sh"
    # Each pytest worker runs this fixture, and the runs share apt and the build directory.
    run_command("flock", script_path, script_path, root / "output")
    package_path, wheel_path = sorted((root / "output").iterdir(), key=lambda path: path.suffix)
    version = run_command("dpkg-deb", "--field", package_path, "Version").strip()
    assert wheel_path.name == f"epochfs-{version}-py3-none-any.whl"
    run_command("dpkg-deb", "--extract", package_path, root)
    with zipfile.ZipFile(wheel_path) as wheel:
        wheel.extractall(root / "usr" / "python")
    return root / "usr"


def find_library_directory(prefix: Path) -> Path:
    return next(prefix.glob("lib/*/libepochfs.so.0")).parent


def test_packaged_program_runs_the_main_job(prefix: Path, unstarted_cluster: Cluster) -> None:
    cluster, program = unstarted_cluster, prefix / "bin" / "epochfs"
    run_command(program, "cluster", "up", cluster.directory)
    mount_paths = ",".join(str(cluster.mount(program=program).path) for _ in range(2))
    command = (program, "bench", "--config", cluster.config_path, "--seconds", 2, "--rate", 200)
    for client_options in ((), ("--mounts", mount_paths)):
        report = json.loads(run_command(*command, *client_options, "--json"))
        assert report["files_per_s"] > 0
        assert report["error_count"] == report["verify_failure_count"] == 0
        assert len(report["consumers"]) == 3


def test_packaged_binaries_load_no_library_from_the_checkout(prefix: Path) -> None:
    for path in (prefix / "bin/epochfs", find_library_directory(prefix) / "libepochfs.so.0"):
        output = run_command("ldd", path)
        assert str(REPOSITORY_DIRECTORY) not in output and "not found" not in output


def test_c_example_builds_with_pkg_config_and_cmake(
    prefix: Path, shared_cluster: Cluster, tmp_path: Path
) -> None:
    source_path = prefix / "share/doc/epochfs/examples/write_and_follow.c"
    library_directory = find_library_directory(prefix)
    search_path = str(library_directory / "pkgconfig")
    flags = run_command("pkg-config", "--cflags", "--libs", "epochfs", PKG_CONFIG_PATH=search_path)
    run_command("clang-19", source_path, *flags.split(), "-o", tmp_path / "direct")
    (tmp_path / "CMakeLists.txt").write_text(CMAKE_PROJECT.format(source_path=source_path))
    options = ["-GNinja", f"-DCMAKE_PREFIX_PATH={prefix}"]
    run_command("cmake", *options, "-S", tmp_path, "-B", tmp_path, CC="clang-19")
    run_command("cmake", "--build", tmp_path)
    for name in ("direct", "example"):
        output = run_command(
            tmp_path / name, shared_cluster.config_path, LD_LIBRARY_PATH=str(library_directory)
        )
        assert output.startswith("ACGT\n")


def test_wheel_runs_the_documented_example_and_registers_with_fsspec(
    prefix: Path, shared_cluster: Cluster
) -> None:
    page = (prefix / "share/doc/epochfs/docs/libraries.md").read_text()
    (script,) = re.findall(r"```python\n(.*?)```", page, re.DOTALL)
    script += "import fsspec\nwith fsspec.open('epochfs://run1/reads.fq') as f: print(f.read())"
    output = run_command(
        "env", "--unset=EPOCHFS_LIBRARY", sys.executable, "-c", script,
        PYTHONPATH=str(prefix / "python"),
        LD_LIBRARY_PATH=str(find_library_directory(prefix)),
        EPOCHFS_CONFIG=str(shared_cluster.config_path),
    )
    assert "create reads.fq" in output
    assert output.endswith("b'ACGT\\n'\n")
    assert (prefix / "python/epochfs/py.typed").exists()


def test_man_page_describes_nested_commands(prefix: Path) -> None:
    assert "epochfs feed ack" in run_command("zcat", prefix / "share/man/man1/epochfs.1.gz")


def test_packaged_pages_link_only_to_packaged_files(prefix: Path) -> None:
    pages = list((prefix / "share/doc/epochfs").rglob("*.md"))
    assert pages
    assert find_broken_links(pages) == []
