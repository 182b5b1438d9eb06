"""Keeping a busy process from waiting for memory. Nothing here changes what it computes."""
