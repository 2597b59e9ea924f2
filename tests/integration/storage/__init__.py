"""Storage nodes, their disks and their space."""
