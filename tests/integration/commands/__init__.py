"""The command line and monitoring."""
