"""Reprocess a tape archive through a small disk buffer."""
