"""Whether an order is still wanted may take until the loop has heard the leader again."""

import threading

from carousel.protocol import delivery as m
from carousel.storage.destinations import Exporter
from tests.support.sites import make_site


async def test_the_loop_does_not_ask_whether_an_order_is_wanted(tmp_path):
    askers = []
    exporter = Exporter(make_site(tmp_path / "cluster"), "s1", None, None, tmp_path)
    order = m.DeliverOutputs(1, str(tmp_path / "out"), "", [])
    answer = await exporter.carry_out(order, lambda: askers.append(threading.current_thread()))
    assert "no longer wanted" in answer.outage
    assert askers and threading.current_thread() not in askers
