"""A black-box check of the promises: see README.md."""
