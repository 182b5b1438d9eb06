"""Applies the records about known storage nodes and tape services to the site's facts."""

from collections.abc import Callable
from typing import Any

from carousel.core.catalog import records as r
from carousel.core.catalog.site_facts import SiteFacts
from carousel.protocol.tape import MAIN


def _share_changed(site: SiteFacts, record: r.ShareChanged) -> None:
    node = site.nodes[record.node]
    edition = record.sharing_edition
    if node.share_known or site.learned_bytes is None:
        site.sharing_edition = max(site.sharing_edition, edition)
    else:
        if edition > site.learned_edition:
            site.learned_bytes, site.learned_doubt_bytes, site.learned_edition = 0, 0, edition
            site.learned_doubts = {}
        counted_bytes = record.share_bytes * (edition == site.learned_edition)
        site.learned_bytes += counted_bytes
        if record.restarted:
            site.learned_doubt_bytes = max(site.learned_doubt_bytes, counted_bytes)
            site.learned_doubts[node.id] = counted_bytes
        site.learned_total_bytes = max(site.learned_total_bytes, record.total_bytes)
    node.share_bytes, node.share_known = record.share_bytes, True


def _shares_known(site: SiteFacts, _: r.SharesKnown) -> None:
    site.learned_bytes, site.learned_total_bytes = None, 0
    for node in site.nodes:
        node.share_bytes, node.share_known = node.share_bytes * node.share_known, True


def _written_off(site: SiteFacts, record: r.WrittenOff) -> None:
    node = site.nodes[record.node]
    node.write_off_floor = record.floor
    node.standing = "destroyed" if record.destroyed else "written_off"
    if record.destroyed:
        node.share_bytes, node.share_known, node.copy_floor = 0, True, record.floor
        site.sharing_edition = record.floor


def _absent(site: SiteFacts, record: r.Absent) -> None:
    site.nodes[record.node].absent_s = record.seconds


def _deletes_written_off(site: SiteFacts, record: r.DeletesWrittenOff) -> None:
    site.nodes[record.node].deletes_written_off_at = record.at


def _tape_relieved(site: SiteFacts, record: r.TapeRelieved) -> None:
    site.reliefs[record.library] = record
    site.read_floor = record.floor or site.read_floor
    if record.library == MAIN:
        site.tape_service = record.service


def _node_draining(site: SiteFacts, record: r.NodeDraining) -> None:
    site.nodes[record.node].draining = record.draining


def _node_tidied(site: SiteFacts, record: r.NodeTidied) -> None:
    site.nodes[record.node].tidied_floor = site.restored_floor


def _copies_listed(site: SiteFacts, record: r.CopiesListed) -> None:
    site.copies_listed = record


def _outputs_vouched(site: SiteFacts, record: r.OutputsVouched) -> None:
    site.nodes[record.node].vouched = record.incarnation, record.restored_floor
    site.nodes[record.node].vouched_at = record.at


APPLIERS: dict[type, Callable[[SiteFacts, Any], None]] = {
    r.ShareChanged: _share_changed,
    r.SharesKnown: _shares_known,
    r.WrittenOff: _written_off,
    r.Absent: _absent,
    r.DeletesWrittenOff: _deletes_written_off,
    r.TapeRelieved: _tape_relieved,
    r.NodeDraining: _node_draining,
    r.NodeTidied: _node_tidied,
    r.CopiesListed: _copies_listed,
    r.OutputsVouched: _outputs_vouched,
}
