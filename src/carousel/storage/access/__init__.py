"""How nodes prove themselves to a site, for its tape and for its storage."""
