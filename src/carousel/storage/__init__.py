"""The storage node, with its buffer area and its output area, and the client that moves bytes."""
