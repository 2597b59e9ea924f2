"""Keys, authorization and encryption."""
