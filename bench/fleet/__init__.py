"""A real cluster on separate machines, under load. docs/scaling.md gives the steps."""
