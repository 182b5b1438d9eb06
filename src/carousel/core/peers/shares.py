"""How the cap is split among the storage nodes."""

from carousel.core.catalog.state import Catalog
from carousel.core.interface import Settings


def targets(settings: Settings, catalog: Catalog, *, with_draining: bool = False) -> dict[str, int]:
    """Each node's share once all are here: in proportion to the most that it will stage.

    A file lies whole on one node. So if the largest would fit on none, one node gets more.
    """
    most = dict(settings.storage_nodes)
    for node in catalog.site.nodes:
        out = node.standing == "destroyed" or node.draining
        most[node.name] = 0 if out and not with_draining else node.most_bytes
    even = _in_proportion(most, settings.cap_bytes)
    if not even or catalog.files.largest_bytes <= max(even.values()):
        return even
    roomiest = max(most, key=most.__getitem__)
    room_bytes, size = min(most.pop(roomiest), settings.cap_bytes), catalog.files.size
    largest_bytes = int(size[size <= room_bytes].max(initial=0))
    if largest_bytes <= even[roomiest]:
        return even
    share_bytes = min(2 * largest_bytes, room_bytes)
    return _in_proportion(most, settings.cap_bytes - share_bytes) | {roomiest: share_bytes}


def _in_proportion(most: dict[str, int], cap_bytes: int) -> dict[str, int]:
    total_bytes = max(sum(most.values()), cap_bytes, 1)
    return {name: most_bytes * cap_bytes // total_bytes for name, most_bytes in most.items()}
