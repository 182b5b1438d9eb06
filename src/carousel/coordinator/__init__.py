"""The process around the core: the log below it, and the links and the HTTP API above."""
