"""Keeps two good copies of each committed output on the storage nodes."""
