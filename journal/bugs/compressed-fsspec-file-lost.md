# A compressed fsspec file was empty after a successful `close`

**Found by** an independent test of the Python package, by a model.

**Symptom.** At a quota or after an eviction, `with fs.open(path, "wb", compression="gzip")` raised nothing and left an empty file.

**Cause.** `open` returned fsspec's compressor, which does not close its file. The file's destructor wrote the 4 MiB buffer, and discarded the error.

**Rule.** Whatever `open` returns owns every buffer below it, and its `close` reports their errors.

**Fix.** A writer with compression is a `CompressedWriter`, which closes both, also in text mode. `fsspec.open` closes each of its layers itself, and `put`, `pipe` and
`copy` use `open`. Replacing the compressor's `close` attribute would have made a reference cycle, which delays the write of a file that is never closed.

**Cost.** One Python call per write. **Test.** `test_compressed_file_is_stored_or_its_close_fails`.
