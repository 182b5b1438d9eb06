"""The worker: a pilot that dials the leader and runs attempts in its slots."""
