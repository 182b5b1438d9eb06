"""The gateway's adapters for a site's own commands, S3 and XRootD."""
