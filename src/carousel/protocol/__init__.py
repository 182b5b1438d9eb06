"""What the processes say to each other. Plain data: nothing here does I/O."""

# It rises only for a change that is no mere addition, and that then takes a stop of the cluster.
VERSION = 7
