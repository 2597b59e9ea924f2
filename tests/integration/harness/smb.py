"""An anonymous SMB 2.0.2 session, for the byte-range locks that smbclient cannot request."""

import os
import socket
import struct

READ_ACCESS, READ_WRITE_ACCESS = 0x120089, 0x12019F
_NEGOTIATE, _SESSION_SETUP, _TREE_CONNECT, _CREATE, _LOCK = 0, 1, 3, 5, 10
_HEADER_SIZE = 64
_EXCLUSIVE_NONBLOCKING = 0x12


class SmbSession:
    def __init__(self, port: int, share_name: str) -> None:
        self._socket = socket.create_connection(("127.0.0.1", port))
        self._message_id = self._session_id = self._tree_id = 0
        client_id = os.urandom(16)
        self._call(_NEGOTIATE, struct.pack("<4HI16sQH", 36, 1, 1, 0, 0, client_id, 0, 0x202))
        negotiation = struct.pack("<8sII16x", b"NTLMSSP", 1, 0x201)
        empty_fields = struct.pack("<HHI", 0, 0, 64) * 6
        authentication = struct.pack("<8sI48sI", b"NTLMSSP", 3, empty_fields, 0xA01)
        for token in (negotiation, authentication):
            self._call(_SESSION_SETUP, struct.pack("<HxB8xHH8x", 25, 1, 88, len(token)) + token)
        path = f"\\\\127.0.0.1\\{share_name}".encode("utf-16le")
        self._call(_TREE_CONNECT, struct.pack("<4H", 9, 0, 72, len(path)) + path)

    def close(self) -> None:
        self._socket.close()

    def try_exclusive_lock(self, name: str, access: int, offset: int) -> bool:
        """Open the file with every share mode, and keep it open."""
        path = name.encode("utf-16le")
        fields = (57, 2, access, 0x80, 7, 1, 0x40, 120, len(path))
        status, response = self._call(_CREATE, struct.pack("<H2xI16x5IHH8x", *fields) + path)
        if status != 0:
            raise OSError(f"cannot open name={name!r}: status={status:#x}")
        file_id = response[64:80]
        request = struct.pack("<HH4x16sQQI4x", 48, 1, file_id, offset, 1, _EXCLUSIVE_NONBLOCKING)
        return self._call(_LOCK, request)[0] == 0

    def _call(self, command: int, body: bytes) -> tuple[int, bytes]:
        ids = (self._message_id, self._tree_id, self._session_id)
        header = struct.pack("<4sH6xHH8xQ4xIQ16x", b"\xfeSMB", _HEADER_SIZE, command, 8, *ids)
        self._message_id += 1
        self._socket.sendall(struct.pack(">I", len(header + body)) + header + body)
        size = int.from_bytes(self._socket.recv(4, socket.MSG_WAITALL), "big")
        response = self._socket.recv(size, socket.MSG_WAITALL)
        self._tree_id, self._session_id = struct.unpack_from("<IQ", response, 36)
        return struct.unpack_from("<I", response, 8)[0], response[_HEADER_SIZE:]
