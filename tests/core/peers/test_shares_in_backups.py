"""After a restore, what the backup says of a node's share is not what the node has told."""

import pytest

from carousel.core.catalog.records import RestoredFromBackup
from carousel.protocol.base import first_id
from carousel.protocol.commands import ChangeNode
from carousel.protocol.storage import StorageHello
from tests.support.expected_failures import known
from tests.support.node_faults import bring_back
from tests.support.restores import restore, roomy_site
from tests.support.scheduler import Site
from tests.support.tight_sites import shares


def lent_after(site: Site, ending: str) -> None:
    assert sum(shares(site)[:3]) <= 30
    if ending == "returns":
        bring_back(site, site.nodes.storage["s4"])
    else:
        site.command(ChangeNode(node="s4", verb="destroyed"))
    site.wait(100)
    assert shares(site)[:3] == [10 if ending == "returns" else 13.333] * 3


@pytest.mark.parametrize("ending", ["returns", "destroyed"])
def test_the_backups_share_of_a_node_with_a_new_disk_does_not_make_up_the_cap(ending):
    site = roomy_site()
    site.nodes.storage["s4"].kill(site.now)
    for facts, halves in zip(site.catalog.site.nodes, [1, 1, 0, 0], strict=True):
        facts.share_bytes = halves * site.cap_bytes // 2
    site.catalog.apply(RestoredFromBackup(site.now, first_id(3)))
    site.fail_over()
    for _, hello in site.nodes.wire.sent:
        if isinstance(hello, StorageHello):
            hello.last_share_bytes = None if hello.name == "s1" else hello.share_bytes
    site.wait(1_000)
    lent_after(site, ending)


@pytest.mark.parametrize("ending", ["returns", "destroyed"])
def test_a_node_that_was_destroyed_at_the_backup_may_have_been_rebuilt(ending):
    site = roomy_site()
    site.nodes.storage["s4"].kill(site.now)
    facts = site.catalog.site.nodes[site.catalog.node_ids["s4"]]
    facts.standing, facts.share_bytes = "destroyed", 0
    restore(site)
    lent_after(site, ending)


def test_a_node_that_is_still_destroyed_costs_no_room():
    site = roomy_site()
    site.nodes.storage["s4"].kill(site.now)
    site.wait(1_000)
    site.command(ChangeNode(node="s4", verb="destroyed"))
    site.wait(100)
    restore(site)
    assert shares(site)[:3] == [13.333] * 3


@pytest.mark.parametrize("forgetful", [None, pytest.param("s1", marks=known("a known issue"))])
def test_only_the_share_of_the_node_that_is_away_stays_unused(forgetful):
    site = roomy_site()
    site.nodes.storage["s4"].kill(site.now)
    site.catalog.apply(RestoredFromBackup(site.now, first_id(3)))
    site.fail_over()
    for _, hello in site.nodes.wire.sent:
        if isinstance(hello, StorageHello):
            hello.last_share_bytes = None if hello.name == forgetful else hello.share_bytes
    site.wait(1_000)
    assert sum(shares(site)[:3]) == 30


@known("journal/restores-and-rosters.md")
def test_a_node_that_has_only_restarted_keeps_its_share_while_another_is_away():
    site = roomy_site()
    site.nodes.storage["s4"].kill(site.now)
    site.catalog.apply(RestoredFromBackup(site.now, first_id(3)))
    site.fail_over()
    for _, hello in site.nodes.wire.sent:
        if isinstance(hello, StorageHello):
            hello.last_share_bytes = hello.share_bytes
            hello.share_bytes *= hello.name != "s1"  # as after a restart
    site.wait(1_000)
    assert sum(shares(site)[:3]) == 30
