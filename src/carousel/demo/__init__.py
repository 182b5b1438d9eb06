"""`carousel demo`: a small archive through a real cluster, with the promises checked afterwards."""
