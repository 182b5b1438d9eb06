"""What keeps each campaign from going on, and whom it waits for."""
