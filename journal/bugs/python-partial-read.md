# Python's `read()` returned a prefix of one write

**Found by** an independent test of the libraries, by a model.

**How it showed.** While one client replaced 10 bytes by 1,000 in one write, another's `read()` returned
the first 10 of the new bytes, which the file had never held alone.

**Cause.** `RawFile.readall` asked for the size and then read that many bytes. fsspec's `cat_file` did the
same with a size from the time of `open`.

**Fix.** `readall` requests one byte more than the size, and repeats with a larger buffer until one atomic
read comes back short. `cat_file` computes negative offsets from that read.

**Test.** `test_python_files.py::test_read_returns_one_version_of_a_file_that_changes_after_stat`.

**Cost.** A file that grows during the call is read again.
