# NumPy could not save to or load from a library's file

**Found by** an independent test of the Python package, by a model. `numpy.save` failed and left only the header.

**Cause.** NumPy 1.24 takes every `io.BufferedReader` and `io.BufferedWriter` for a file with a descriptor.

**Fix.** A binary file is an `io.BufferedIOBase` that delegates to one of those. That costs one Python call for each method call.

**Test.** `test_numpy_saves_and_loads_an_array`.
