# Altered RPC traffic was accepted

**Found by** a model that compared the README, which said only "not encrypted", with the handshake.

**Symptom.** A proxy replaced a name in a frame and corrected its two CRCs. `key revoke first-host` then revoked
`other-host` and exited with 0. An altered response was printed as the map service's answer.

**Cause.** The handshake authenticated both ends, but nothing bound the later frames to it.

**Fix.** The handshake derives one key for each direction from the client's key and both nonces. Each later frame ends
with an AES-128-GMAC of its header, message and payload, whose nonce is the frame's index. A mismatch closes the
connection, and the caller retries as after any other connection failure. A channel now encodes its identity, ping and
cancel frames when it sends them, because it has no key before the handshake.

| Option | Result |
| --- | --- |
| Sign only the header, which has the body's CRC | Not built: a CRC is linear, so a body can be altered without changing it |
| HMAC-SHA256, as in the handshake | Not built: it is slower per byte than GMAC |
| TLS | Not built: it copies each payload, and the simulator would need a second transport |

The frame fuzzer computed the body's CRC in the wrong order, so it rarely produced a valid frame with both a message
and a payload. It now follows the format.

**Tests.** `test_altered_traffic.py`, whose two cases fail on 7726553, and
`FrameTest.AcceptsOnlyTheSignedFramesInTheirOrder`.

**Cost.** RPC protocol 3, so the upgrade needs a full stop. Each frame has 16 more bytes, and both ends read each payload
once more. `openssl speed -evp aes-128-gcm`, which also encrypts, gives 2.7 GB/s per core on the test machine, so the
added CPU time is below 0.4 ms per MiB at each end. The fix was not timed alone on a cluster.
