"""The C library, the Python package and the fsspec adapter."""
