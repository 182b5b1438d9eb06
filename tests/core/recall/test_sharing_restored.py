"""After a restore, the nodes know who has a part of the cap, and of which cap."""

from dataclasses import replace

import msgspec
import pytest

from carousel.consensus.interface import Restored
from carousel.coordinator.replica import Replica
from carousel.core.catalog.records import RestoredFromBackup
from carousel.protocol.base import first_id
from carousel.protocol.commands import ChangeNode
from carousel.protocol.storage import SetShare, StorageHello
from tests.support.node_faults import bring_back
from tests.support.restores import last_orders, roomy_site
from tests.support.scheduler import FILE_BYTES, Site
from tests.support.tight_sites import shares


def restore(site: Site, orders: dict[str, SetShare], epoch: int = 9) -> None:
    site.catalog.apply(RestoredFromBackup(site.now, first_id(epoch)))
    site.engine.context.epoch = epoch - 1
    site.fail_over()
    for _, hello in site.nodes.wire.sent:
        if isinstance(hello, StorageHello):
            hello.last_share_bytes = orders[hello.name].share_bytes
            hello.last_sharing = orders[hello.name].sharing
    site.wait(1_000)


def set_up(site: Site, **changes) -> None:
    settings = site.nodes.settings
    site.nodes.settings = lambda *given: replace(settings(*given), **changes)


@pytest.mark.parametrize("ending", ["returns", "destroyed"])
@pytest.mark.parametrize("in_toml", [False, True])
def test_a_node_that_the_backup_lacks_keeps_its_room_until_it_is_accounted_for(in_toml, ending):
    site = roomy_site()
    orders = last_orders(site)
    site.nodes.storage["s4"].kill(site.now)
    del site.catalog.site.nodes[site.catalog.node_ids.pop("s4")]
    if not in_toml:
        set_up(site, storage_nodes=dict.fromkeys(["s1", "s2", "s3"], site.cap_bytes))
    restore(site, orders)
    restore(site, orders, 20)
    assert sum(shares(site)[:3]) <= 30
    if ending == "returns":
        bring_back(site, site.nodes.storage["s4"])
    else:
        site.command(ChangeNode(node="s4", verb="destroyed"))
    site.wait(100)
    assert shares(site)[:3] == [10 if ending == "returns" else 13.333] * 3


@pytest.mark.parametrize("lowered", ["at the restore", "before it"])
def test_an_absent_nodes_part_of_the_old_cap_counts_against_a_lowered_one(lowered):
    site = roomy_site()
    orders = last_orders(site)
    site.nodes.storage["s4"].kill(site.now)
    set_up(site, cap_bytes=20 * FILE_BYTES)
    if lowered == "before it":
        site.fail_over()
        site.wait(100)
    restore(site, orders)
    assert 0 < sum(shares(site)[:3]) <= 10
    site.command(ChangeNode(node="s4", verb="destroyed"))
    site.wait(100)
    assert shares(site)[:3] == [6.666] * 3


def remembered_during_a_drain(site: Site, orders: dict[str, SetShare], *names) -> dict:
    for name in names:
        site.command(ChangeNode(node=name, verb="drain"))
    site.wait(100)
    old = dict(orders)
    for name in names:
        site.command(ChangeNode(node=name, verb="undrain"))
    site.wait(100)
    return old


def away_and_drained(site: Site, *names: str) -> None:
    """They hold their shares, and the backup has them as drained."""
    for name in names:
        site.nodes.storage[name].kill(site.now)
        site.catalog.site.nodes[site.catalog.node_ids[name]].draining = True


@pytest.mark.parametrize("ending", ["returns", "destroyed"])
@pytest.mark.parametrize("drained", [["s4"], ["s3", "s4"]])
@pytest.mark.parametrize("rolled_back", ["s1", "s2"])
def test_a_rolled_back_disk_does_not_lend_an_absent_nodes_share(rolled_back, drained, ending):
    site = roomy_site()
    orders = last_orders(site)
    old = remembered_during_a_drain(site, orders, *drained)
    away_and_drained(site, "s4")
    orders[rolled_back] = old[rolled_back]
    for epoch in 9, 20:
        restore(site, orders, epoch)
        assert 20 <= sum(shares(site)[:3]) <= 30
    if ending == "returns":
        bring_back(site, site.nodes.storage["s4"])
    else:
        site.command(ChangeNode(node="s4", verb="destroyed"))
    site.wait(100)
    assert shares(site)[:3] == [13.333] * 3


@pytest.mark.parametrize("away", [["s4"], ["s2", "s3", "s4"]])
def test_one_node_is_not_believed_that_it_had_all_of_the_cap(away):
    site = roomy_site()
    orders = last_orders(site)
    old = remembered_during_a_drain(site, orders, "s3", "s4")
    away_and_drained(site, *away)
    orders["s1"] = msgspec.structs.replace(old["s1"], share_bytes=site.cap_bytes)
    restore(site, orders)
    assert sum(shares(site)[: 4 - len(away)]) <= 40 - 10 * len(away)


def test_a_rack_on_old_disks_is_not_believed_that_it_had_all_of_the_cap():
    site = roomy_site()
    orders = last_orders(site)
    old = remembered_during_a_drain(site, orders, "s3", "s4")
    for name in "s1", "s2":
        site.command(ChangeNode(node=name, verb="drain"))
    site.wait(100)
    assert orders["s3"].share_bytes + orders["s4"].share_bytes == site.cap_bytes
    away_and_drained(site, "s3", "s4")
    for name in "s1", "s2":
        site.command(ChangeNode(node=name, verb="undrain"))
        (node := site.nodes.storage[name]).kill(site.now)
        node.rack = "north"
        node.restart(site.now)
    restore(site, old)
    assert shares(site)[:2] == [0, 0]


def test_the_disk_of_a_node_that_was_declared_destroyed_does_not_bring_its_share_back():
    site = roomy_site()
    orders, nodes = last_orders(site), site.nodes.storage
    nodes["s1"].kill(site.now)
    site.wait(100)
    site.command(ChangeNode(node="s1", verb="destroyed"))
    site.wait(100)
    nodes["s4"].kill(site.now)
    nodes["s1"].restart(site.now)
    restore(site, orders)
    assert 26 < sum(shares(site)[:3]) < 27


@pytest.mark.parametrize("ending", ["returns", "destroyed"])
def test_an_old_disk_that_agrees_with_a_node_that_was_away_lends_no_absent_nodes_share(ending):
    site = roomy_site()
    orders, nodes = last_orders(site), site.nodes.storage
    for name in "s3", "s4":
        site.command(ChangeNode(node=name, verb="drain"))
    site.wait(100)
    old = dict(orders)
    nodes["s2"].kill(site.now)
    for name in "s3", "s4":
        site.command(ChangeNode(node=name, verb="undrain"))
    site.wait(100)
    assert [old[name].share_bytes for name in ("s1", "s2")] == [20 * FILE_BYTES] * 2
    absent_bytes = orders["s3"].share_bytes + orders["s4"].share_bytes
    away_and_drained(site, "s3", "s4")
    for name in "s1", "s2":
        nodes[name].kill(site.now)
        nodes[name].restart(site.now)
    restore(site, old)
    assert absent_bytes and 0 < sum(shares(site)[:2]) * FILE_BYTES <= site.cap_bytes - absent_bytes
    for name in "s3", "s4":
        if ending == "returns":
            bring_back(site, nodes[name])
        else:
            site.command(ChangeNode(node=name, verb="destroyed"))
    site.wait(100)
    assert shares(site)[:2] == [20, 20]


async def test_a_restore_that_an_earlier_release_made_leaves_the_shares_as_they_were():
    site = roomy_site()
    site.nodes.storage["s4"].kill(site.now)
    site.wait(100)
    site.command(ChangeNode(node="s4", verb="destroyed"))
    site.wait(100)

    class Log:
        async def follow(self, after):
            yield msgspec.convert([1, 3], Restored)

    replica = Replica(None, None)
    replica.catalog = site.catalog
    with pytest.raises(RuntimeError, match="the log ended"):
        await replica.follow(Log())
    site.fail_over()
    site.wait(100)
    assert shares(site)[:3] == [13.333] * 3
