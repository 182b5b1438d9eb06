"""When campaigns will end. `plan`, `status` and the page all get it from `replay.ends`."""
