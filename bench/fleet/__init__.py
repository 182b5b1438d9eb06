"""A real cluster on separate machines, under load. README.md gives the steps."""
