"""Locks beside requests that wait in the kernel's queue, or come from different CPUs."""

import fcntl
import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster
from harness.waiting import DEFAULT_TIMEOUT_S

CPUS = sorted(os.sched_getaffinity(0))
WAITER_COUNT = 100


def test_unlock_passes_a_burst_of_waiters_on_its_cpu(cluster: Cluster) -> None:
    def lock_and_unlock(descriptor: int) -> None:
        os.sched_setaffinity(0, CPUS[:1])
        barrier.wait()
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.close(descriptor)

    def unlock_after_waiters() -> None:
        os.sched_setaffinity(0, CPUS[:1])
        barrier.wait()
        time.sleep(0.3)
        resume_timer.start()
        fcntl.flock(descriptors[0], fcntl.LOCK_UN)

    mount = cluster.mount()
    descriptors = [os.open(mount / "lock", os.O_CREAT) for _ in range(1 + WAITER_COUNT)]
    fcntl.flock(descriptors[0], fcntl.LOCK_EX)
    barrier = threading.Barrier(1 + WAITER_COUNT)
    resume_timer = threading.Timer(0.3, mount.process.send_signal, [signal.SIGCONT])
    mount.process.send_signal(signal.SIGSTOP)  # All requests then wait in the kernel's queue.
    with ThreadPoolExecutor(1 + WAITER_COUNT) as executor:
        futures = [executor.submit(lock_and_unlock, descriptor) for descriptor in descriptors[1:]]
        for future in (executor.submit(unlock_after_waiters), *futures):
            future.result(DEFAULT_TIMEOUT_S)
    os.close(descriptors[0])


def test_close_on_one_cpu_ends_the_lock_for_another(cluster: Cluster) -> None:
    def lock_repeatedly() -> None:
        for index in range(200):
            first, second = (os.open(path, os.O_CREAT) for _ in range(2))
            fcntl.flock(first, fcntl.LOCK_EX | fcntl.LOCK_NB)
            os.close(first)
            os.sched_setaffinity(0, [CPUS[index % len(CPUS)]])
            fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)
            os.close(second)

    path = cluster.mount() / "lock"
    with ThreadPoolExecutor(1) as executor:
        executor.submit(lock_repeatedly).result()


def test_signal_before_the_delivery_interrupts_a_lock_wait(cluster: Cluster) -> None:
    script = """
import fcntl, os, signal, sys
descriptor = os.open(sys.argv[1], os.O_RDONLY)
signal.signal(signal.SIGALRM, lambda *_: os._exit(7))
print(flush=True)
sys.stdin.readline()
signal.setitimer(signal.ITIMER_REAL, 0.3)
fcntl.flock(descriptor, fcntl.LOCK_EX)
"""
    mount = cluster.mount()
    with open(mount / "lock", "w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        command = [sys.executable, "-c", script, file.name]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            assert process.stdin and process.stdout
            process.stdout.readline()
            mount.process.send_signal(signal.SIGSTOP)
            process.stdin.close()
            time.sleep(0.6)
            mount.process.send_signal(signal.SIGCONT)
            try:
                assert process.wait(DEFAULT_TIMEOUT_S) == 7
            finally:
                fcntl.flock(file, fcntl.LOCK_UN)
