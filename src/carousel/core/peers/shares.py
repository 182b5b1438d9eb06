"""How the cap is split among the storage nodes."""

from collections import Counter
from typing import NamedTuple

import numpy as np

from carousel.core.catalog import records as r
from carousel.core.catalog.state import COMMITTED, Catalog
from carousel.core.interface import Settings
from carousel.core.peers import domains
from carousel.core.peers.node import LiveNode
from carousel.core.plan.demand import Ints
from carousel.protocol.storage import Sharing

Shares = dict[str, int]  # by node
# The records that can change the ideal split.
MOVED_BY = r.NodeJoined | r.WrittenOff | r.NodeDraining | r.FilesAdded | r.FilesCorrected | r.CapSet


class Outage(NamedTuple):
    """The nodes that are out of use. Their shares are not lent, since they may be full."""

    kept: Shares
    room_bytes: int  # that they leave of the cap

    def within_reach(self, split: Shares) -> Shares:
        """What the other nodes get. If the room is short, at worst it is spread evenly."""
        live = sorted((name for name in split if name not in self.kept), key=split.__getitem__)
        got: Shares = {}
        for name in live:
            part_bytes = (self.room_bytes - sum(got.values())) // (len(live) - len(got))
            got[name] = min(split[name], part_bytes)
        return {name: share_bytes for name, share_bytes in got.items() if share_bytes}


def sharing(settings: Settings, catalog: Catalog) -> Sharing:
    """No node but those named has a share. Those remembered under the latest edition, and what all
    other nodes hold, never add up to more than its total. All that a leader may assume after a
    restore follows from that.
    """
    site = catalog.site
    held_bytes = sum([node.share_bytes for node in site.nodes if node.share_known])
    names = sorted(settings.storage_nodes.keys() | catalog.node_ids.keys())
    total_bytes = max(settings.cap_bytes, site.learned_total_bytes, held_bytes)
    cap = (site.cap.at, site.cap.cap_bytes) if site.cap else (0, 0)
    return Sharing(total_bytes, tuple(names), site.sharing_edition, cap)


def unheard_bytes(settings: Settings, catalog: Catalog) -> int:
    """After a restore: the most that the nodes which have yet to tell their shares may hold.

    One node's word is not enough. Those of one domain that have restarted may be on old disks that
    agree with nodes which were away for the last change. So the largest such sum does not count.
    """
    site = catalog.site
    if site.learned_bytes is None:
        return 0
    told = sum([node.share_known and node.standing != "destroyed" for node in site.nodes])
    total_bytes = max(settings.cap_bytes, site.learned_total_bytes)
    doubts, drawn = Counter[str](), domains.of_disks(site.nodes)
    for node, share_bytes in site.learned_doubts.items():
        doubts[drawn[node]] += share_bytes
    doubt_bytes = max([site.learned_doubt_bytes, *doubts.values()])
    return max(total_bytes - (site.learned_bytes - doubt_bytes) * (told > 1), 0)


def outage(settings: Settings, catalog: Catalog, nodes: list[LiveNode]) -> Outage | None:
    kept = {
        node.facts.name: node.facts.share_bytes * node.facts.share_known
        for node in nodes
        if node.given_up and (node.facts.standing != "destroyed" or not node.facts.share_known)
    }
    room_bytes = settings.cap_bytes - unheard_bytes(settings, catalog)
    return Outage(kept, max(room_bytes - sum(kept.values()), 0)) if kept else None


def idle_bytes(settings: Settings, catalog: Catalog) -> int:
    """The most that a node is given while there is no work. Whichever is lost then, the others
    have room for the largest file.
    """
    largest_bytes, cap_bytes = catalog.files.largest_bytes, settings.cap_bytes
    return cap_bytes - largest_bytes * (largest_bytes < cap_bytes)


def targets(settings: Settings, catalog: Catalog, *, with_draining: bool = False) -> Shares:
    """Each node's share once all are here: as last recorded, if the nodes can still hold that,
    and are not all written off.
    """
    kept, most = catalog.site.split, _most(settings, catalog, with_draining=with_draining)
    if _possible(settings, kept, most) and (with_draining or not _all_gone(catalog, kept)):
        return dict.fromkeys(most, 0) | kept
    return ideal(settings, catalog, with_draining=with_draining)


def options(
    settings: Settings, catalog: Catalog, used: Shares, out: Outage | None = None
) -> tuple[list[Shares], int]:
    """The splits that work may choose from, the best for traffic first, and which is in force."""
    most = _most(settings, catalog, with_draining=False)
    tightest = [_tightest(most, settings.cap_bytes, held) for held in ({}, used)]
    unfinished = (c.facts for c in catalog.unsealed() if any(c.facts.counts[:COMMITTED]))
    earlier = (facts.split for facts in unfinished if facts.phase != r.Phase.CANCELLED)
    even, size = ideal(settings, catalog), catalog.files.size
    others = [split for split in (*tightest, *earlier) if _possible(settings, split, most)]
    if catalog.files.largest_bytes > max(even.values(), default=0):
        # Queued campaigns have no claims, and any file may be theirs.
        large = np.flatnonzero(size > max(even.values(), default=0))
        claimed = large[catalog.files.claims[large] > 0]
        others[:0] = [
            roomy(settings, catalog, size[files], sparing=sparing)
            for files in (claimed, large)
            for sparing in (True, False)
        ]
    if out:
        kept = {name: min(share_bytes, most.get(name, 0)) for name, share_bytes in out.kept.items()}
        live = {name: most_bytes for name, most_bytes in most.items() if name not in kept}
        gathered = [kept | _tightest(live, out.room_bytes, held) for held in (used, {})]
        others[:0] = [split for split in gathered if _possible(settings, split, most)]
    splits = [even, targets(settings, catalog)]
    splits += [split for split in others if not _all_gone(catalog, split)]
    found = [{name: share for name, share in split.items() if share} for split in splits]
    distinct = [split for number, split in enumerate(found) if split not in found[:number]]
    return distinct, distinct.index(found[1])


def ideal(settings: Settings, catalog: Catalog, *, with_draining: bool = False) -> Shares:
    """In proportion to the most that each node will stage.

    A lost node's share is not lent, so all but one have no more than the largest file leaves of
    the cap. For a file that nobody may ever read, they give up less than half.
    """
    most, cap_bytes = _most(settings, catalog, with_draining=with_draining), settings.cap_bytes
    even = _in_proportion(most, cap_bytes)
    if len(even) < 2 or catalog.files.largest_bytes <= cap_bytes - max(even.values()):
        return even
    roomiest, size = max(most, key=most.__getitem__), catalog.files.size
    others = {name: share_bytes for name, share_bytes in even.items() if name != roomiest}
    served = (size <= most[roomiest]) & (size < cap_bytes - max(others.values()) / 2)
    left_bytes = cap_bytes - int(size.max(initial=0, where=served))
    others = {name: min(share_bytes, left_bytes) for name, share_bytes in others.items()}
    given_bytes = sum(even.values()) - even[roomiest] - sum(others.values())
    return even | others | {roomiest: min(even[roomiest] + given_bytes, most[roomiest])}


def roomy(
    settings: Settings,
    catalog: Catalog,
    size: Ints,
    *,
    with_draining: bool = False,
    sparing: bool = False,
) -> Shares:
    """A file lies whole on one node. So if one of these would fit on none, one node gets more.
    `sparing`: never all. The others then keep half of what the file leaves, in case it is lost.
    """
    most = _most(settings, catalog, with_draining=with_draining)
    even = _in_proportion(most, settings.cap_bytes)
    if not even or catalog.files.largest_bytes <= max(even.values()):
        return even
    roomiest = max(most, key=lambda name: (most[name], not _all_gone(catalog, {name: 1})))
    room_bytes = min(most.pop(roomiest), settings.cap_bytes)
    largest_bytes = int(size[size <= room_bytes].max(initial=0))
    if largest_bytes <= even[roomiest]:
        return even
    share_bytes = min(2 * largest_bytes, room_bytes)
    if sparing and share_bytes == settings.cap_bytes and any(most.values()):
        share_bytes = min(share_bytes, (settings.cap_bytes + largest_bytes) // 2)
    return _in_proportion(most, settings.cap_bytes - share_bytes) | {roomiest: share_bytes}


def _possible(settings: Settings, split: Shares, most: Shares) -> bool:
    held = all(share_bytes <= most.get(name, 0) for name, share_bytes in split.items())
    return bool(split) and held and sum(split.values()) <= settings.cap_bytes


def _all_gone(catalog: Catalog, split: Shares) -> bool:
    gone = {node.name for node in catalog.site.nodes if node.standing != "good"}
    return gone.issuperset(name for name, share_bytes in split.items() if share_bytes)


def _tightest(most: Shares, cap_bytes: int, used: Shares) -> Shares:
    """Each node keeps what it holds, and the free room is on as few as will take it. That leaves
    the fewest gaps.
    """
    shares = {name: min(used.get(name, 0), most_bytes) for name, most_bytes in most.items()}
    for name in sorted(most, key=lambda name: shares[name] - most[name]):
        left_bytes = max(cap_bytes - sum(shares.values()), 0)
        shares[name] = min(most[name], shares[name] + left_bytes)
    return shares


def _most(settings: Settings, catalog: Catalog, *, with_draining: bool) -> Shares:
    """Room is kept for the nodes that have yet to join only until the first campaign comes."""
    most = {} if catalog.campaigns and catalog.site.nodes else dict(settings.storage_nodes)
    for node in catalog.site.nodes:
        out = node.standing == "destroyed" or node.draining
        most[node.name] = 0 if out and not with_draining else node.most_bytes
    return most


def _in_proportion(most: Shares, cap_bytes: int) -> Shares:
    total_bytes = max(sum(most.values()), cap_bytes, 1)
    return {name: most_bytes * cap_bytes // total_bytes for name, most_bytes in most.items()}
