"""A campaign's id may be another's after a restore, and its forgotten outputs are never read."""

import hashlib

import pytest

from carousel.core.catalog.records import RestoredFromBackup
from carousel.errors import NoRoom
from carousel.protocol.base import first_id
from carousel.protocol.commands import Destination
from carousel.protocol.storage import OutputKey, PaceOutputs
from carousel.storage.outputs import Outputs
from tests.support.productions import Works
from tests.support.scheduler import each

DATA = bytes(1_000)


def order_of_leader(restored: bool) -> PaceOutputs:
    site, orders = Works(3), []
    node = site.nodes.storage["s1"]
    receive = node.receive
    node.receive = lambda m, now: orders.append(m) if type(m) is PaceOutputs else receive(m, now)
    if restored:
        site.catalog.apply(RestoredFromBackup(site.now, first_id(2)))
        site.fail_over()
    nowhere = Destination(url="/nowhere", drop=True)
    site.submit("reco", each(range(3)), seconds=10**7, destination=nowhere)
    site.until(lambda: orders)
    return orders[0]


@pytest.mark.parametrize("restored", [False, True], ids=["restart", "restore"])
async def test_what_a_campaign_has_stored_counts_until_a_restore(tmp_path, restored):
    area = Outputs(tmp_path / "outputs", 20_000, lambda _: None)
    await area.pace(order_of_leader(restored=False))
    for number in range(9):
        await area.put_one(OutputKey(0, number, number), hashlib.sha256(DATA).digest(), DATA)
    await area.close()
    area = Outputs(tmp_path / "outputs", 20_000, lambda _: None)
    await area.pace(order_of_leader(restored))
    if restored:
        area.hold(OutputKey(0, 0, 99), 2_000)
    else:
        with pytest.raises(NoRoom, match="their part"):
            area.hold(OutputKey(0, 0, 99), 2_000)
    await area.close()
