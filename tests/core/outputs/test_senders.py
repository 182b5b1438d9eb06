"""Orders stay small, whatever a stored destination is like."""

import msgspec

from tests.support.deliveries import Delivering


def test_a_long_path_that_was_once_accepted_makes_no_huge_order():
    site = Delivering(settle=False, tasks=40, path="{task}/" + "x" * 900_000)
    site.down = True
    site.until(lambda: site.status("reco").committed == 40)
    site.down = False
    site.until(lambda: site.status("reco").delivered == 40)
    assert max(len(msgspec.msgpack.encode(it)) for it in site.orders_of("DeliverOutputs")) < 2**21
