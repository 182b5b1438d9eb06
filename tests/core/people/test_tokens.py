"""Storage nodes hear which named tokens a restored catalog has, even if it has none."""

from carousel.core.catalog import records as r
from carousel.protocol.storage import Readers
from tests.support.core import Harness


def test_a_restored_catalog_with_no_token_takes_back_those_that_a_node_knows():
    core = Harness()
    core.catalog.apply(r.RestoredFromBackup(0, 1 << 41))
    core.engine.tokens.greet(7)
    assert (7, Readers([])) in core.engine.context.ready.sends
