"""Calls, caches and the life cycle of a mount."""
