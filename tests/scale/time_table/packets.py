"""Classifies the TCP packets that this host sends to or from a node, by their headers."""

import socket
import struct
import time
from collections import Counter
from contextlib import suppress

from scale.host import Host
from scale.time_table.timeline import find_interface

CAPTURE_DURATION_S = 2
ETH_P_ALL = 3
MAX_HEADER_SIZE = 80
FIN_SYN_RST = 0x07


def count_packets(host: Host) -> Counter[str]:
    """Return counts with keys such as "to storage, data" and "from metadata, bare ACK"."""
    roles = {}
    for node in host.all_nodes:
        name, _, port = node.address.rpartition(":")
        roles[socket.inet_aton(socket.gethostbyname(name)), int(port)] = node.role
    counts: Counter[str] = Counter()
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as capture, suppress(TimeoutError):
        capture.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**30)
        capture.bind((find_interface(host), ETH_P_ALL))
        capture.settimeout(CAPTURE_DURATION_S)
        end_time = time.monotonic() + CAPTURE_DURATION_S
        while time.monotonic() < end_time:
            header, (_, _, packet_type, *_) = capture.recvfrom(MAX_HEADER_SIZE)
            is_tcp = header[0] == 0x45 and header[9] == socket.IPPROTO_TCP  # IPv4 without options.
            if packet_type != socket.PACKET_OUTGOING or not is_tcp:
                continue
            fields = struct.unpack_from("!2xH8x4s4sHH8xBB", header)
            size, source, destination, source_port, destination_port, data_offset, flags = fields
            kind = "data" if size != 20 + (data_offset >> 2) else "bare ACK"
            if flags & FIN_SYN_RST:
                kind = "SYN or FIN"
            if role := roles.get((destination, destination_port)):
                counts[f"to {role}, {kind}"] += 1
            elif role := roles.get((source, source_port)):
                counts[f"from {role}, {kind}"] += 1
    return counts
