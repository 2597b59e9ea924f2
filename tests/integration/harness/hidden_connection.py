"""The second FUSE connection of a mount, which has its mapped pages."""

import re
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from harness.cluster import Cluster
from harness.mount import Mount
from harness.waiting import wait_until


def get_hidden_connection(cluster: Cluster, mount: Mount) -> str:
    """Return the name of the connection in /sys/fs/fuse/connections."""
    log_path = cluster.log_directory / f"{mount.path.name}.log"
    pattern = re.compile(r"mapped pages use FUSE connection=(\d+)")
    return str(wait_until(lambda: pattern.findall(log_path.read_text()), "the log names it")[0])


@contextmanager
def prepare_abort(cluster: Cluster, mount: Mount) -> Iterator[Callable[[], None]]:
    """Yields a function that aborts both connections of `mount`, and calls it at the end.

    It opens the control file first, because a later mount can reuse the connection's name.
    """

    def abort_connections() -> None:
        assert shell.stdin is not None
        subprocess.run(["umount", "--force", "--no-canonicalize", mount.path])
        shell.stdin.close()

    script = 'mount -t fusectl none "$0" && exec 3>"$0/$1/abort"; echo; read line; echo 1 >&3'
    arguments = ["/sys/fs/fuse/connections", get_hidden_connection(cluster, mount)]
    command = ["unshare", "--mount", "sh", "-c", script, *arguments]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as shell:
        assert shell.stdout is not None
        shell.stdout.readline()
        try:
            yield abort_connections
        finally:
            abort_connections()
