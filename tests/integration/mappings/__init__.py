"""Mapped files."""
