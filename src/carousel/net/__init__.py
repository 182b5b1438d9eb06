"""How processes reach each other: tokens, TLS, HTTP, and the link between nodes and the leader."""
