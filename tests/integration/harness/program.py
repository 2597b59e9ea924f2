"""Runs the `epochfs` program."""

import os
import subprocess
from collections.abc import Mapping
from pathlib import Path

Argument = str | int | float | Path
Environment = Mapping[str, str]

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[3]
BUILD_DIRECTORY = Path(
    os.environ.get("EPOCHFS_BUILD_DIRECTORY", REPOSITORY_DIRECTORY / "build" / "release")
).resolve()
EPOCHFS = BUILD_DIRECTORY / "bin" / "epochfs"
# The program that scripts/build-previous-release.sh builds.
PREVIOUS_EPOCHFS = Path(
    os.environ.get(
        "EPOCHFS_PREVIOUS_RELEASE",
        REPOSITORY_DIRECTORY / "build/previous-release/build/release/bin/epochfs",
    )
)


def make_command(*arguments: Argument, program: Path = EPOCHFS) -> list[str]:
    return [str(argument) for argument in (program, *arguments)]


def make_environment(overrides: Environment | None) -> dict[str, str]:
    """Add `overrides` to os.environ, without the developer's own EPOCHFS_CONFIG."""
    inherited = {name: value for name, value in os.environ.items() if name != "EPOCHFS_CONFIG"}
    return {**inherited, **(overrides or {})}


def run_epochfs(
    *arguments: Argument,
    check: bool = True,
    environment: Environment | None = None,
    program: Path = EPOCHFS,
) -> subprocess.CompletedProcess[str]:
    """Run a command to its end and capture its output. With `check`, it must exit with 0."""
    result = subprocess.run(
        make_command(*arguments, program=program),
        env=make_environment(environment),
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        errors="backslashreplace",
    )
    if check and result.returncode != 0:
        raise AssertionError(
            f"{' '.join(result.args)} exited with {result.returncode}:\n"
            f"{result.stdout}{result.stderr}"
        )
    return result


class DeferredCommand:
    """A cleanup command that runs at `run`, or when this process ends, even by SIGKILL."""

    def __init__(self, *command: Argument) -> None:
        self._process = subprocess.Popen(
            ["sh", "-c", 'read -r line; exec "$@"', "sh", *map(str, command)],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        )

    def run(self) -> None:
        """Run the command, unless it already ran, and wait for its end."""
        if self._process.returncode is None:
            self._process.communicate(b"\n")
