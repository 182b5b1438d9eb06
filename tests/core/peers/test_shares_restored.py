"""A restored catalog has the shares of the backup's time, and the nodes have had others since."""

import pytest

from carousel.core.catalog.records import RestoredFromBackup
from carousel.protocol.base import first_id
from carousel.protocol.commands import ChangeNode, SetCap
from carousel.protocol.storage import Copy, Sharing, StorageHello
from tests.support.node_faults import bring_back
from tests.support.restores import restore, roomy_site
from tests.support.scheduler import Site, each, tidy
from tests.support.tight_sites import shares


@pytest.mark.parametrize("ending", ["returns", "destroyed"])
def test_the_room_of_a_node_that_is_away_is_not_lent_after_a_restore(ending):
    site = Site(tidy(120), shares=[10] * 4, pools={"grid": (1, 50)})
    nodes = site.nodes.storage
    for node in nodes.values():
        node.most_bytes = site.cap_bytes
    site.fail_over()
    for name in "s3", "s4":
        site.command(ChangeNode(node=name, verb="drain"))
    site.submit("reco", each(range(120)), seconds=5_000)
    site.wait(1_000)
    nodes["s1"].kill(site.now)
    for node in nodes.values():  # copies with no edition go at the restore, and free the shares
        node.staged = {n: Copy(n, it.file, it.size) for n, it in node.staged.items()}
    for facts in site.catalog.site.nodes:
        facts.draining, facts.share_bytes = False, site.cap_bytes // 4
    site.catalog.apply(RestoredFromBackup(site.now, first_id(3)))
    site.fail_over()
    for _, hello in site.nodes.wire.sent:
        if isinstance(hello, StorageHello):
            hello.last_share_bytes = hello.share_bytes
    site.wait(1_000)
    assert nodes["s2"].used_bytes and site.used_bytes <= site.cap_bytes
    if ending == "returns":
        bring_back(site, nodes["s1"])
    else:
        site.command(ChangeNode(node="s1", verb="destroyed"))
    site.wait(100)
    assert shares(site)[1:] == [10 if ending == "returns" else 13.333] * 3


@pytest.mark.parametrize("retired", ["before the backup", "since"])
def test_a_node_that_has_been_retired_costs_no_room_after_a_restore(retired):
    site = roomy_site()
    site.command(ChangeNode(node="s4", verb="drain"))
    site.wait(100)
    site.nodes.storage["s4"].kill(site.now)
    if retired == "since":
        for facts in site.catalog.site.nodes:
            facts.draining, facts.share_bytes = False, site.cap_bytes // 4
    restore(site)
    assert min(shares(site)[:3]) >= 10
    for name in "s4", "s3":
        site.command(ChangeNode(node=name, verb="drain"))
    site.wait(100)
    assert shares(site)[:3] == [20, 20, 0]


def test_the_room_of_a_node_that_the_backup_lacks_is_not_lent():
    site = roomy_site()
    for name in "s2", "s3":
        site.command(ChangeNode(node=name, verb="drain"))
    site.wait(100)
    site.nodes.storage["s4"].kill(site.now)
    del site.catalog.site.nodes[site.catalog.node_ids.pop("s4")]
    for facts in site.catalog.site.nodes:
        facts.draining, facts.share_bytes = False, site.cap_bytes // 3
    restore(site)
    assert sum(node.share_bytes for node in site.catalog.site.nodes) == site.cap_bytes // 2


@pytest.mark.parametrize("lowered", ["since the backup", "and raised before it"])
def test_a_restore_keeps_a_lower_cap_only_if_the_nodes_heard_of_it_later(lowered):
    site = roomy_site()
    cap_bytes, edition = site.cap_bytes, first_id(2)
    site.catalog.site.sharing_edition = edition
    site.catalog.apply(RestoredFromBackup(site.now, first_id(4), holds=True))
    site.fail_over()
    told = Sharing(cap_bytes // 2, (), edition + (lowered == "since the backup"))
    for _, hello in site.nodes.wire.sent:
        if isinstance(hello, StorageHello):
            hello.last_share_bytes, hello.last_sharing = cap_bytes // 8, told
    site.wait(1_000)
    assert sum(shares(site)) == (20 if lowered == "since the backup" else 40)
    site.command(SetCap(cap_bytes=cap_bytes))
    site.wait(100)
    assert sum(shares(site)) == 40
