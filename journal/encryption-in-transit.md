# Encryption in transit

**Problem.** Protocol 3 [signs frames](signed-frames.md) but sends names and content in plaintext. Its keys follow from
the key file and two public nonces. It also used a hand-written HMAC and AES calls that OpenSSL 3 deprecates.

**Design.** Protocol 4 adds X25519 to the handshake and encrypts each body with AES-128-GCM; `src/rpc/handshake.h` and
`frame.h` have the formats.

- The body's CRC moves into the ciphertext, because in the header it would confirm a guess of the content. It remains
  because it also detects a payload that changed in the sender's memory after the caller's checksum.
- The sender encrypts a copy, because three replicas share a payload. The receiver decrypts in place.
- Both ends count a direction's bytes and derive the next key after 64 GiB, so a key change needs no frame. The nonce keeps counting.
- The client chooses the version and never falls back. A refusal precedes authentication, so anyone on the path could forge it.
- The setting travels in the `Keyring`, which every connection pool and server already has. A process-wide variable would
  be wrong for a program that uses two clusters.

## The library

The C library runs inside programs that fork and exit while its thread works ([exit](library-crash-at-exit.md),
[fork](forked-child-deadlock.md)). A small C program forked 1,000 children while two threads repeated an operation. Each child
ran that operation once, and counted as hung after 6 s.

| Hung children of 1,000 | Create a GCM context and set its key | The same after an X25519 multiplication |
| --- | --- | --- |
| libgcrypt 1.10.1, secure memory disabled | 64 | 2 |
| Nettle 3.8.1 | 0 | 0 |

A first run, with one thread, X25519 and 200 children, had no hang and would have passed libgcrypt. The probable cause is
a process-wide lock in its allocator. So RPC uses Nettle, although an earlier measurement on one Xeon core gave 2 GB/s for
its encryption and 4.7 GB/s for libgcrypt's. OpenSSL's EVP interface had failed both the fork and the exit test before.

Nettle's GCM context has a table of 4 KiB, which for 8,000 connections would be 64 MiB. A connection therefore stores only
the AES key schedule, and each frame computes the table on the stack.

Protocol 3 and key derivation use Nettle too. Unit tests compare the HMAC, the GMAC and the ciphertext with OpenSSL's.

**A failed attempt.** With only arbitrary headers, the frame fuzzer produced no stream of four accepted encrypted frames in
two million runs. Its input can now select a valid header, and it reached such a stream within 40 s.

## Before it becomes the default

`require_encryption` is off, and new clusters do not set it. These steps remain:

1. An independent test under faults and load, and a review of the handshake by someone who did not write it.
2. The cost, which is unmeasured: at most 3% for the main job, and 10% for streams and for a storm of 4,000 mounts. Each end of a
   handshake does two X25519 multiplications on its event loop, and a server does the first before the client's proof.
3. The cost for streams of protocol 3's GMAC, which now also uses Nettle. In three alternating runs of the calls alone, on a loaded EPYC machine, a frame of
   128 bytes took 59 to 79 ns of CPU time against OpenSSL's 139 to 203, and one of 1 MiB took 249 to 296 us against 141 to 180.
4. Seeds with protocol 4 in `simulation_test`, which uses protocol 3. A key change has run only with a lowered threshold.
5. Turning it on without restarting all servers together. That needs a step in which a server opens protocol 4 and still accepts 3.
6. Then `cluster up` and `cluster init` write the setting, and `cluster upgrade` tells the operator to add it.
