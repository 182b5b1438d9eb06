# The open data channel

See docs/security.md. The figures follow.
