"""Stored data and running clusters of earlier releases."""
