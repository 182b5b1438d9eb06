"""Delivers outputs to their destinations, writes manifests, and removes what `collect` names."""
