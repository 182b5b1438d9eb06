"""A restored catalog has the shares of the backup's time, and the nodes have had others since."""

import pytest

from carousel.core.catalog.records import CapSet, RestoredFromBackup
from carousel.protocol.base import first_id
from carousel.protocol.commands import ChangeNode, SetCap
from carousel.protocol.storage import Copy, StorageHello
from tests.support.node_faults import bring_back
from tests.support.restores import last_orders, restore, roomy_site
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
def test_a_restore_keeps_a_cap_that_was_lowered_later_though_the_buffer_was_full(lowered):
    site = roomy_site()
    site.submit("reco", each(range(120)), seconds=10**6)
    site.wait(5_000)
    cap_bytes = site.cap_bytes
    site.command(SetCap(cap_bytes=cap_bytes // 4))
    told = last_orders(site)
    assert all(it.sharing.total_bytes > cap_bytes // 4 for it in told.values())
    is_later = lowered == "since the backup"
    site.catalog.site.cap = None if is_later else CapSet(site.now, cap_bytes, cap_bytes)
    site.catalog.apply(RestoredFromBackup(site.now, first_id(9), holds=True))
    site.fail_over()
    for _, hello in site.nodes.wire.sent:
        if isinstance(hello, StorageHello):
            hello.last_share_bytes, hello.last_sharing = hello.share_bytes, told[hello.name].sharing
    site.wait(1_000)
    assert site.engine.context.settings.cap_bytes == cap_bytes // (4 if is_later else 1)
