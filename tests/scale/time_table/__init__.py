"""Measures where the main job's time goes; see journal/where-the-time-goes.md."""
