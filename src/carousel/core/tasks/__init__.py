"""Queues of ready tasks, workers and their attempts, commits and failures."""
