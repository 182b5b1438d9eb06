"""Submits pilots to a batch system, in step with the work that waits."""
