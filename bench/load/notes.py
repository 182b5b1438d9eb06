"""What noting_players.py notes. Each kind is a file of 64-bit rows, with times in microseconds."""

STORAGE_NODES = 12
COLUMNS = {
    "acknowledged": ("at", "wait", "campaign", "task_id", "attempt"),
    "begun": ("at", "campaign", "task_id"),
    "given": ("attempt", "files"),  # the sum of its files' rows in the inventory, each plus one
    "read": ("attempt", "output"),  # an attempt of a step, and the attempt that made an input
    "released": ("at", "file"),
    "delivered": ("at", "attempt"),
    "listed": ("at", "attempt"),  # in a manifest at the destination
    "collected": ("at", "attempt"),
}
