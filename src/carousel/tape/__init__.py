"""Tape back ends: the simulated library, and a gateway to the WLCG Tape REST API."""
