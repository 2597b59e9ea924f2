"""Snapshots and clones."""
