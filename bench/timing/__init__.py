"""Shows where the time of the main job goes, in the simulator and on separate machines."""
