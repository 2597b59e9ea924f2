# Threads that shared a Python text file lost lines

**Found by** an independent test of the libraries, by a model: 208 to 343 of 400,000 lines were missing.

**Cause.** CPython's `TextIOWrapper` is not thread-safe, but the manual lets threads share a file.

**Fix.** `Client.open` and the adapter's `open` return a subclass with a lock. `fsspec.open` adds its own wrapper, which the adapter cannot replace.

**Test.** `test_threads_write_and_read_each_text_line_once`. **Cost.** One Python call and one lock for each line.
