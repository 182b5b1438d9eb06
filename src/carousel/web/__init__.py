"""What people and monitors see: the live page, the report of a simulation, and metrics."""
