"""Status, reasons and alarms. They read the other folders' state, and change none of it."""
