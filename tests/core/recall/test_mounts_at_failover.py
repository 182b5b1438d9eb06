"""A failover cuts no visit short. The checker's `streams` would count the further mount as work."""

import random

from tests.support.expected_failures import need
from tests.support.scheduler import Site, each, tidy

FILES, PER_CARTRIDGE, AWAY_S = 1_200, 30, 15


def test_twenty_failovers_cost_a_production_no_mount():
    site = Site(tidy(FILES, PER_CARTRIDGE), (600,), 4, {"grid": (10, 10)})
    site.submit("singles", each(range(FILES)))
    draw = random.Random(1)
    for _ in range(20):
        site.wait(draw.uniform(50, 150))
        site.fail_over(AWAY_S)
    need(len(site.reads) < FILES)
    site.finish()
    assert len(site.mounts) == FILES // PER_CARTRIDGE and set(site.reads.values()) == {1}
