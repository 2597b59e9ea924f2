"""Fault scenarios under load, and the tests of their checker."""
