"""The manual, the source layout and the packages."""
