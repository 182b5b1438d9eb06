"""Campaigns' phases, and the operators' commands."""
