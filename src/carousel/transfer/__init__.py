"""Moves bytes to and from storage nodes: the client, and the wire that both ends share."""
