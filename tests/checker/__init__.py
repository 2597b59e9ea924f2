"""Records client histories and checks them against the guarantees of docs/guarantees.md.

It uses only system calls on mounts, the Python library, the command line and the audit trace.
"""
