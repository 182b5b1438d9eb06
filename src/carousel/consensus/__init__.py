"""The replicated log, and the bulk files that it names."""
