"""Plays a scenario on a real local cluster, and judges it by what the nodes themselves recorded."""
