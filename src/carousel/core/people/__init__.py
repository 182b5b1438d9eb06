"""People: their tokens and campaigns, and the hooks by which they are told of news."""
