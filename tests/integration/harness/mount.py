"""One FUSE client."""

import os
import signal
import subprocess
from pathlib import Path

from harness.program import PREVIOUS_EPOCHFS, DeferredCommand
from harness.waiting import DEFAULT_TIMEOUT_S, wait_until

# Command prefixes, which only a read-only mount accepts.
WITHOUT_PTRACE = ("setpriv", "--bounding-set=-sys_ptrace")
# Like a mount by another user than root, it cannot call open_by_handle_at.
WITHOUT_FILE_HANDLES = ("setpriv", "--bounding-set=-dac_read_search")


class Mount:
    """An `epochfs mount` process and its mount point `path`. Cluster.mount creates it."""

    def __init__(self, path: Path, process: subprocess.Popen[str]) -> None:
        self.path = path
        self.process = process
        self._detach = DeferredCommand("fusermount3", "-uz", path)

    def __truediv__(self, relative_path: str | Path) -> Path:
        return self.path / relative_path

    def is_mounted(self) -> bool:
        """Check the mount table. Unlike os.path.ismount, this sends the process no request."""
        return f" {self.path} " in Path("/proc/self/mounts").read_text()

    def is_previous_release(self) -> bool:
        arguments = self.process.args
        return isinstance(arguments, list) and str(PREVIOUS_EPOCHFS) in map(str, arguments)

    def wait_until_mounted(self) -> None:
        wait_until(
            lambda: self.is_mounted() or self.process.poll() is not None, f"{self.path} is mounted"
        )
        assert self.process.poll() is None, f"epochfs mount exited with {self.process.returncode}"

    def write_filler(self, size: int) -> None:
        """Use calls of 1 MiB, because a single call that does not fit takes no space."""
        with open(self / "filler", "wb", buffering=0) as file:
            while file.tell() < size:
                file.write(bytes(1 << 20))

    def pause(self) -> None:
        self.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self) -> None:
        self.process.send_signal(signal.SIGCONT)

    def unmount(self) -> None:
        """Unmount as a user would. The process must then exit with 0."""
        subprocess.run(["fusermount3", "-u", self.path], check=True)
        exit_code = self.process.wait(DEFAULT_TIMEOUT_S)
        assert exit_code == 0, f"epochfs mount exited with {exit_code}"

    def kill(self) -> None:
        """Crash the process and detach the mount point. Repeated calls have no effect."""
        self.process.kill()
        self.process.wait()
        self._detach.run()
