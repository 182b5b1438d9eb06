"""The simulated library: cartridges as files, read at a real drive's pace."""
