# Buffered text was lost when a Python client closed

**Found by** an independent test of the libraries, by a model.

**How it showed.** A program wrote to `fsspec.open(url, "w").open()` and ended without closing the file.
A local file had the text; the EpochFS file was empty, and no error appeared. `Client.close`, and wrappers
such as `gzip.open(client.open(...))`, lost data in the same way.

**Cause.** The client closed the files that it had returned. fsspec and applications put their own
buffers around those, and Python destroys them after the client's exit handler has disconnected.

**Fix.** `Client.close` finds the wrappers of its writable files through the garbage collector, and closes
them from the outside in. It closes only the kinds whose destructor would do so: `io.IOBase` and `ZipFile`.

Rejected by analysis: tracking the result of the adapter's `open` misses `fsspec.open` and `gzip.open`,
which wrap it afterwards. Staying connected at exit does not help `Client.close`, and makes other clients
wait for the lease.

**Test.** `test_python_files.py::test_wrappers_of_open_files_are_flushed`.

**Cost.** Closing a client that still has writable files scans the heap with `gc.get_referrers`. An independent test
measured 9.5 s for 1,000 files and 2.5 million objects, since that compares each reference with each file.
A faster scan with `gc.get_objects` (141e492) was undone: another independent test showed that its list refers to tuples that other
threads are building, which then get `SystemError` (`test_close_does_not_break_a_tuple_that_another_thread_builds`).
A first version missed wrappers after `gc.freeze`. The scan now unfreezes the heap and freezes it again,
which also freezes newer objects.
