"""Reads the files that users write: inventories, campaigns and lists of inputs."""
