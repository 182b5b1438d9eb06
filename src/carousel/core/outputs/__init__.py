"""Committed outputs: their two copies, their repair and their delivery."""
