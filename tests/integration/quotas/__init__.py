"""Quotas of directories and users."""
