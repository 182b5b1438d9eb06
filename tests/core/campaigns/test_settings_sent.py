"""Sent files in the catalog."""

from carousel.core.catalog import snapshot
from carousel.protocol.commands import Amend, Sent, SettingsChange
from tests.support.scheduler import Site, each, tidy

OLD, NEW = (Sent(sha256=digit * 64, size=1) for digit in "ab")


def test_a_checkpoint_keeps_the_sent_files_of_every_revision():
    site = Site(tidy(4))
    site.submit("all", each(range(4)), sent={"cuts": OLD})
    site.command(Amend(campaign="all", settings=SettingsChange(sent={"cuts": NEW})))
    assert site.catalog.campaign("all").facts.sent == {1: {"cuts": OLD}, 2: {"cuts": NEW}}
    assert {OLD.sha256, NEW.sha256} <= set(snapshot.blobs_of(site.catalog.campaigns[0].facts))
