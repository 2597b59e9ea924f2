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


def test_no_two_headers_define_the_same_type() -> None:
    """The linker would silently merge the members of both definitions."""
    paths_by_type = defaultdict(set)
    for path in SOURCE_DIRECTORY.rglob("*.h"):
        text = path.read_text()
        namespace = "".join(re.findall(r"^namespace (epochfs\S*)", text, re.MULTILINE)[-1:])
        for name in re.findall(r"^(?:class|struct|enum class) (\w+)[^;\n]*\{", text, re.MULTILINE):
            paths_by_type[namespace, name].add(path)
    assert {name: paths for name, paths in paths_by_type.items() if len(paths) > 1} == {}
