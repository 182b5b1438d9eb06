"""The core in virtual time: scenarios, the world that plays them, and the traces they leave."""
