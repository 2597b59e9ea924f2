"""The scale scenarios. Every host runs the same command; see docs/sizing.md."""
