"""Seeded trials of the real core: a small random site, faults, checkers, and a healed finish."""
