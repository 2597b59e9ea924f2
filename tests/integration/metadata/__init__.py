"""Shards, split directories and their repair."""
