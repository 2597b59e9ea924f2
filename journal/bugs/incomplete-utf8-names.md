# A name that ends in incomplete UTF-8 aborted mounts and metadata servers

**Found by** an independent test of unusual names, by a model.

**Symptom.** `stat $'caf\xe9'` aborted the mount. One `getxattr` or a repeated `mkdir` with such a name aborted the
shard's server; the client resent the request to each standby, so that no metadata server was left after 3 s.

**Cause.** Error messages quote names with fmt's `{:?}`. Debian's `libspdlog.so` exports functions of an older fmt under
the same symbol names as `libfmt.so`, and the dynamic linker preferred them. That version steps past the end of a string
whose last UTF-8 sequence is incomplete, and then fails an assertion.

**Fix.** spdlog is compiled from its headers, in `base/log.cc`, so a process has only one fmt. Replacing the 61 uses of
`{:?}` by an own function was rejected: it would have left widths and the next use open to the same fault.

**Test.** `test_name_encodings.py`, through a mount and through the library. Both cases fail on 7726553. **Cost:** none.
