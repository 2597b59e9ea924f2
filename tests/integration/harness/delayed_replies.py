"""Keeps a thread from running between a mount's reply and the kernel's use of that reply."""

import os
import re
import socket
import statistics
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path
from threading import get_native_id
from typing import TypeVar

import pytest

from harness.kernel import is_in_request
from harness.waiting import wait_until

T = TypeVar("T")

MAX_DELAY_S = 8  # The loop can stall other processes, and must not cause their eviction.
BUSY_LOOP = f"import signal\ninput()\nsignal.alarm({MAX_DELAY_S})\nprint(flush=True)\nwhile 1: pass"
# BUSY_LOOP blocks in a page fault while memory compaction migrates one of its pages. This loop then
# occupies the core. It is another program, so that it runs on other pages.
BACKUP_LOOP = "echo; read deadline; while ((EPOCHSECONDS < deadline)); do :; done"
NAME_LOCK_FUNCTIONS = re.compile("d_alloc_parallel|lock_rename|start_renaming|filename_create")

requires_reply_delays = pytest.mark.skipif(
    len(os.sched_getaffinity(0)) < 2
    or subprocess.run(
        ["chrt", "--fifo", "3", "cat", "/proc/self/stack"], capture_output=True
    ).returncode != 0,
    reason="needs two cores, SCHED_FIFO and kernel stacks",
)


def read_thread_state(thread_id: int) -> str:
    return Path(f"/proc/{thread_id}/stat").read_text().rpartition(") ")[2][0]


def wait_until_stopped(pid: int) -> None:
    tasks = Path(f"/proc/{pid}/task")
    wait_until(
        lambda: all(read_thread_state(int(name)) == "T" for name in os.listdir(tasks)),
        f"all threads of {pid=} have stopped",
    )


@contextmanager
def reserve_core() -> Iterator[int]:
    """Allow one busy loop at a time: overlapping ones can stall the kernel's per-CPU work."""

    def try_reserve_core() -> bool:
        with suppress(OSError):
            reservation.bind("\0epochfs-test-busy-loop")
            return True
        return False

    with socket.socket(socket.AF_UNIX) as reservation:
        wait_until(try_reserve_core, "no other busy loop runs")
        yield statistics.median_low(os.sched_getaffinity(0))  # The last one can be the disk's.


@contextmanager
def delay_reply(
    call: Callable[[], T], kernel_function: str, blocker: AbstractContextManager[object]
) -> Iterator[Future[T]]:
    """Run the body after the reply to the request that `call` sends from `kernel_function`.

    `blocker` must delay that reply. The thread of `call` gets no CPU time until the body has ended
    or MAX_DELAY_S has elapsed.
    """

    def set_priority(thread_id: int, priority: int) -> None:
        os.sched_setaffinity(thread_id, {core})
        os.sched_setscheduler(thread_id, os.SCHED_FIFO, os.sched_param(priority))

    def start_loop(program: str, script: str) -> subprocess.Popen[bytes]:
        command = [program, "-c", script]
        return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)

    with (
        reserve_core() as core,
        # A later child's close of an inherited descriptor could wait for the call.
        start_loop(sys.executable, BUSY_LOOP) as loop,
        start_loop("bash", BACKUP_LOOP) as backup_loop,
        ThreadPoolExecutor(1) as executor,
    ):
        assert loop.stdin is not None and loop.stdout is not None
        assert backup_loop.stdin and backup_loop.stdout and backup_loop.stdout.readline()
        wait_until(lambda: read_thread_state(backup_loop.pid) == "S", "the backup loop reads")
        thread_id = executor.submit(get_native_id).result()
        try:
            with blocker:
                result = executor.submit(call)
                wait_until(lambda: is_in_request(thread_id, kernel_function), "the request is sent")
                set_priority(thread_id, 1)  # An ordinary thread would get 5% of the core.
                set_priority(backup_loop.pid, 2)
                set_priority(loop.pid, 3)
                start_time = time.monotonic()
                loop.stdin.write(b"\n")
                assert loop.stdout.readline()
                backup_loop.stdin.write(b"%d\n" % (time.time() + MAX_DELAY_S))
                assert not result.done(), f"the blocker did not delay {kernel_function}"
            wait_until(
                lambda: result.done() or read_thread_state(thread_id) == "R", "the reply is sent"
            )
            yield result
            has_ended_early = result.done() and time.monotonic() - start_time < MAX_DELAY_S
            assert not has_ended_early, f"the reply to {kernel_function} was not delayed"
        finally:
            backup_loop.kill()
            loop.kill()


def run_beside_delayed_reply(executor: ThreadPoolExecutor, call: Callable[[], T]) -> Future[T]:
    """Return once `call` has ended or waits for a name's lock. `executor` must have one thread."""

    def is_blocked() -> bool:
        top_frame = Path(f"/proc/{thread_id}/stack").read_text().partition("\n")[0]
        return bool(NAME_LOCK_FUNCTIONS.search(top_frame)) and read_thread_state(thread_id) == "D"

    thread_id = executor.submit(get_native_id).result()
    result = executor.submit(call)
    wait_until(lambda: result.done() or is_blocked(), "the call is blocked")
    return result
