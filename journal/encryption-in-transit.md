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
  A forged refusal of protocol 3 only causes encryption, so a client repeats that handshake with protocol 4. Servers can therefore get the
  setting one at a time, beside running clients. A third value of the setting, or a rule that follows the map's feature level, would have needed
  two rolling restarts or a map before the first connection.
- The setting travels in the `Keyring`, which every connection pool and server already has. A process-wide variable would
  be wrong for a program that uses two clusters.

## An independent test

A model that did not write the code reviewed the handshake and the frames, and tested real processes on one machine. It found no defect.
Its own checker wrote files of up to 3 MiB through several mounts, and read each one through a random mount and at the end through a new one.

| Test | Result |
| --- | --- |
| The calls of `frame_cipher.cc` against OpenSSL: 60,000 random frames each for SSE, AVX, AVX2 and AVX-512, with empty and unaligned parts of up to 16 MiB beside guard pages | Equal ciphertext and tags |
| Two runs behind proxies that changed a bit of 414 frames, or cut, dropped, repeated, swapped, reflected, replayed or fragmented them | 3,107 files, no failed call or wrong byte. The longest write with its two reads took 11.3 s, and 10.4 s with protocol 3 |
| Those 2.4 GB of traffic, searched for names, content, extended attributes, link targets and mount points | None, and no repeated public key. A run with protocol 3 showed all five |
| Two runs with 16 kills and 13 pauses of servers, also under the [promise checker](promise-checker.md); one mount lacked the setting | 4,062 files and 121,797 operations, no violation |
| Revocation of a mount's key, with and without the setting | `EACCES`, and a new mount is told the reason |
| An upgrade from 0.2.0, and then the setting on one server at a time, in random order | 2,666 files, no failed call, at most 1.1 s |
| A mount of 0.2.0 on a new cluster | `unknown key "require_encryption"`; without that line, `the peer has protocol_version=4; expected 3` after 30 s |

Only unit tests cover the key change after 64 GiB.

## The library

The C library runs inside programs that fork and exit while its thread works ([exit](bugs/library-crash-at-exit.md),
[fork](bugs/forked-child-deadlock.md)). A small C program forked 1,000 children while two threads repeated an operation. Each child
ran that operation once, and counted as hung after 6 s.

| Hung children of 1,000 | Create a GCM context and set its key | The same after an X25519 multiplication |
| --- | --- | --- |
| libgcrypt 1.10.1, secure memory disabled | 64 | 2 |
| Nettle 3.8.1 | 0 | 0 |

A first run, with one thread, X25519 and 200 children, had no hang and would have passed libgcrypt. The probable cause is
a process-wide lock in its allocator. So RPC first used Nettle, although an earlier measurement on one Xeon core gave 2 GB/s for
its encryption and 4.7 GB/s for libgcrypt's. OpenSSL's EVP interface had failed both the fork and the exit test before.

Nettle was too slow for streams, where a client encrypts each byte three times on its event loop. Its GMAC also took 1.6 times as
long as the OpenSSL calls of 0.2.0. One run of the calls alone, in CPU time on a loaded Xeon with VAES:

| ns per frame | 128 B | 4 KiB | 128 KiB | 1 MiB |
| --- | --- | --- | --- | --- |
| GMAC, OpenSSL's low-level functions | 127 | 634 | 13,600 | 115,000 |
| GMAC, intel-ipsec-mb 1.3 | 88 | 233 | 5,900 | 45,000 |
| Encryption, those OpenSSL functions with Nettle's AES | 152 | 1,730 | 54,000 | 432,000 |
| Encryption, OpenSSL's EVP interface | 526 | 1,399 | 42,000 | 253,000 |
| Encryption, intel-ipsec-mb 1.3 | 51 | 391 | 14,500 | 88,000 |

So frames use intel-ipsec-mb: its encryption costs about as much as the earlier signature, and needs no separate copy. Its calls have no
lock, and a key takes 1 KiB. The price is that EpochFS now needs x86-64 with AES-NI. It had never been built or tested for another
architecture; a port would take `frame_cipher.cc` of `e19df87`, which uses only Nettle.

HMAC and X25519 stay with Nettle. libsodium does one end's two multiplications in 114 us against 191, but an HMAC in 1,011 ns against 230, and
a further library was not worth 77 us per connection. Unit tests compare the HMAC, the GMAC and the ciphertext with OpenSSL's.

**A failed attempt.** With only arbitrary headers, the frame fuzzer produced no stream of four accepted encrypted frames in
two million runs. Its input can now select a valid header, and it reached such a stream within 40 s.

## Cost

Before encryption became the default, it was allowed 3% of the main job, and 10% of streams and of a storm of mounts. The storm was the concern: each end of a
handshake does two X25519 multiplications on its event loop, and a server does the first before the client's proof.

Commit `7a8eb2dd` ran on an idle 32-vCPU EPYC machine with Linux 6.18, in the order off, on, on, off, with a new cluster for each run. The main job was saturated through 8 mounts
for 8 s after 2 s of warm-up, which is before deletions begin. Streams wrote for 6 s or 3 GiB. In the storm, on tmpfs, 300 mounts started at once, and then each wrote a file of 100 kB.

| Case | Off | On | Change of the median |
| --- | --- | --- | --- |
| Main job on disk, files/s | 2,178; 2,122; 2,150 | 2,198; 2,185; 2,214 | +2.2% |
| Its CPU per file, ms | 7.38; 7.36; 7.22 | 7.40; 7.57; 7.27 | +0.5% |
| Main job on tmpfs, files/s | 1,624; 2,367; 2,357 | 2,302; 2,277; 2,345 | -2.3% |
| Its CPU per file, ms | 8.41; 7.18; 7.24 | 7.30; 7.38; 7.29 | +0.8% |
| Streams on disk: write, MiB/s | 493; 475; 474 | 481; 470; 474 | -0.2% |
| Read, MiB/s | 2,959; 2,467; 2,778 | 2,917; 2,686; 2,523 | -3.3% |
| Streams on tmpfs: write, MiB/s | 1,127; 1,064; 1,072 | 1,034; 1,029; 1,033 | -3.6% |
| Read, MiB/s | 1,893; 3,733; 3,634 | 3,453; 3,385; 3,345 | -6.9% |
| Storm: all mounted, s | 0.58; 0.56; 0.55; 0.54; 0.54 | 0.55; 0.53; 0.55; 0.53; 0.53 | -4% |
| All files written, s | 0.82; 0.80; 0.81; 0.82; 0.81 | 0.86; 0.84; 0.87; 0.88; 0.84 | +6% |
| CPU time of the servers, s | 1.70; 1.62; 1.46; 1.53; 1.60 | 1.72; 1.76; 1.76; 1.62; 1.77 | +10% |

Steal time was 10% in the first run on tmpfs, 1.4% in the second unencrypted run on disk, and otherwise at most 0.1%. The gain on disk is probably noise.
Each case is within its limit. A storm of 4,000 mounts was not run; if the servers' CPU time bounds it, it is at the limit.
