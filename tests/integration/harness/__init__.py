"""Drives real EpochFS processes through the command line. conftest.py provides the fixtures."""

from harness.cluster import Cluster, Node
from harness.disk_faults import DiskFault, DiskFaultInjector
from harness.http_client import create_etcd_tls_context, fetch_url
from harness.mount import Mount
from harness.program import BUILD_DIRECTORY, EPOCHFS, run_epochfs
from harness.waiting import wait_until

__all__ = [
    "BUILD_DIRECTORY",
    "EPOCHFS",
    "Cluster",
    "DiskFault",
    "DiskFaultInjector",
    "Mount",
    "Node",
    "create_etcd_tls_context",
    "fetch_url",
    "run_epochfs",
    "wait_until",
]
