"""The map service, etcd, and restores of the map."""
