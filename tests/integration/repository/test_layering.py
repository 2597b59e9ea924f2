"""The #include lines of src/ follow the dependencies that src/CMakeLists.txt declares.

All modules share one include directory, so the compiler does not check this.
"""

import re
from collections import defaultdict

from harness.program import REPOSITORY_DIRECTORY

SOURCE_DIRECTORY = REPOSITORY_DIRECTORY / "src"


def read_allowed_modules() -> dict[str, set[str]]:
    """Return each module's transitive dependencies, itself included."""
    text = (SOURCE_DIRECTORY / "CMakeLists.txt").read_text()
    text = text.replace("target_link_libraries(epochfs_shared", "add_module(c_api")
    allowed_modules = {"proto": {"proto"}}
    for module, arguments in re.findall(r"^add_module\((\w+)([^)]*)\)", text, re.MULTILINE):
        dependencies = re.findall(r"epochfs_(\w+)", arguments)
        allowed_modules[module] = {module}.union(*(allowed_modules[name] for name in dependencies))
    allowed_modules["c_api"].add("epochfs")  # The public header.
    return allowed_modules


def test_modules_include_only_their_dependencies() -> None:
    allowed_modules = read_allowed_modules()
    violations = []
    for path in [*SOURCE_DIRECTORY.rglob("*.h"), *SOURCE_DIRECTORY.rglob("*.cc")]:
        module = path.relative_to(SOURCE_DIRECTORY).parts[0]
        included_modules = set(re.findall(r'^#include "(\w+)/', path.read_text(), re.MULTILINE))
        violations += [f"{path}: {name}" for name in included_modules - allowed_modules[module]]
    assert violations == []


def test_metadata_directories_include_only_earlier_ones() -> None:
    """The table in docs/architecture.md has their order."""
    text = (REPOSITORY_DIRECTORY / "docs/architecture.md").read_text()
    table = text.partition("| Directory in `src/metadata/` |")[2].partition("\n\n")[0]
    layers = re.findall(r"^\| `(\w+)` \|", table, re.MULTILINE)
    directories = [path for path in (SOURCE_DIRECTORY / "metadata").iterdir() if path.is_dir()]
    assert sorted(layers) == sorted(directory.name for directory in directories)
    violations = []
    for directory in directories:
        allowed_layers = layers[: layers.index(directory.name) + 1]
        for path in directory.iterdir():
            names = re.findall(r'^#include "metadata/(\w+)', path.read_text(), re.MULTILINE)
            violations += [f"{path}: {name}" for name in names if name not in allowed_layers]
    assert violations == []


def test_only_the_handlers_of_the_mount_see_all_of_its_state() -> None:
    """The other directories take their collaborators, so that a unit test can fake those."""
    paths = (SOURCE_DIRECTORY / "fuse").glob("*/*")
    directories = {path.parent.name for path in paths if '"fuse/ops/' in path.read_text()}
    assert directories == {"ops"}


def test_no_two_headers_define_the_same_type() -> None:
    """The linker would silently merge the members of both definitions."""
    paths_by_type = defaultdict(set)
    for path in SOURCE_DIRECTORY.rglob("*.h"):
        text = path.read_text()
        namespace = "".join(re.findall(r"^namespace (epochfs\S*)", text, re.MULTILINE)[-1:])
        for name in re.findall(r"^(?:class|struct|enum class) (\w+)[^;\n]*\{", text, re.MULTILINE):
            paths_by_type[namespace, name].add(path)
    assert {name: paths for name, paths in paths_by_type.items() if len(paths) > 1} == {}
