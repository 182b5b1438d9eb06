"""Says which version of an inventory entry a staged copy was read for.

A correction or a restore can make a file's id mean other bytes. Each takes a number that no other
history of the catalog has, and that number is the *edition* of the entries that it changes or that
are added after it. A node stores each copy with its entry's edition. A leader uses the copy only
if the two still agree.

Copies from before release 0.6.0 have no edition. A node gives them a negative one, which says how
much it knew of the inventory as a whole when it was upgraded.
"""

UNKNOWN = -1  # the node knew nothing of the inventory's history
VOID = -2  # the node had been told that the copy is never to be used


def as_of(inventory_edition: int) -> int:
    """Return the edition of an old copy whose node last knew this edition of the inventory."""
    return VOID - 1 - inventory_edition
