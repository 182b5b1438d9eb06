"""The durable facts. They change only by applying a record of the log."""
