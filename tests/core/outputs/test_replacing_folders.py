"""Campaigns that deliver to one folder by different ways."""

from pathlib import Path

import pytest

from carousel.core.outputs import replacing
from carousel.protocol import commands as c
from carousel.protocol.storage import OutputsDelivered
from carousel.storage.export import mounts
from tests.support.step_scenes import Delivering

NAMES = {"/out": ["/real"], "/link": ["/real/deep"]}


class Named(Delivering):
    def answer(self, peer, order):
        delivered = [parcel.key.attempt for parcel in order.parcels]
        done = OutputsDelivered(order.token, delivered, names=NAMES.get(order.url, []))
        self.nodes.wire.nodes[peer].send(done)


def test_a_newcomer_by_another_way_waits_for_a_removal_that_is_under_way():
    site = Named()
    site.answer(*site.late[0])
    change = c.DestinationChange(url="/out", path="deep/{task}/{file}")
    site.command(c.Amend(campaign="reco", destination=change))
    site.wait(20)
    site.holds = lambda order: order.url == "/out"
    site.redo("reco", [0])
    site.until(lambda: len(site.late) == 2)
    site.head("other", destination=c.Destination(url="/link", path="{task}/{file}"))
    other = site.catalog.campaign("other")
    site.until(lambda: other.ended)
    site.wait(5)
    assert other.facts.folder_names and not other.facts.delivered
    site.holds = lambda order: False
    site.answer(*site.late[1])
    site.wait(5)
    assert other.facts.delivered == 1
    site.restart()
    assert site.catalog.campaign("other").facts.folder_names == {"/link/": ["/real/deep/"]}


OPEN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/redo-removes-file-behind-a-link.md"
)


@pytest.mark.parametrize("host", ["host", pytest.param("192.0.2.1", marks=OPEN)])
def test_a_redo_looks_for_shared_files_behind_another_mount(tmp_path, monkeypatch, host):
    """Both mounts are of one machine's share, which the second may name by its address."""
    monkeypatch.setattr(mounts, "MOUNTS", tmp_path / "mounts")
    mounts.MOUNTS.write_text(
        f"2 1 0:8 / /out rw - nfs host:/share rw\n3 1 0:9 / /link rw - nfs {host}:/share/deep rw\n"
    )
    for url in NAMES:
        monkeypatch.setitem(NAMES, url, mounts.names_of(Path(url)))
    site = Named()
    site.answer(*site.late[0])
    change = c.DestinationChange(url="/out", path="deep/{task}/{file}")
    site.command(c.Amend(campaign="reco", destination=change))
    site.head("other", destination=c.Destination(url="/link", path="{task}/{file}"))
    other = site.catalog.campaign("other")
    site.until(lambda: other.facts.delivered)
    site.wait(20)
    site.holds = lambda order: order.url == "/out"
    site.redo("reco", [0])
    site.until(lambda: len(site.late) == 2)
    redo = site.catalog.campaigns[-1]
    assert other.id in dict(replacing.sharers(site.catalog, redo, redo.spec.destination))
