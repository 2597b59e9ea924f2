"""The release audit: a workload on the features of 0.3.0, its faults and the checks of its record.

events      The record's format.
tree_model  The expected state of a directory tree, and the description of a real one.
tree_calls  Random calls, each with its effect on that model.
workers     The processes that make and record the calls.
faults      Random faults of nodes, disks, links and one mount.
checks      Compares a record with the promises.
"""
