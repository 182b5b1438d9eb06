"""The drives have enough on order to work through a failover."""

import random

from tests.support.scheduler import Site, each, groups, tidy

FILES, DRIVES = 1_200, 4
AWAY_S, RETURN_S = 15, 5  # three times the promised failover; the new leader's first seconds


def busy_drives(site):
    drives = site.nodes.tape.drives.drives(site.now)
    return sum(drive.state not in ("idle", "waiting") for drive in drives)


def test_no_drive_stops_at_a_failover_though_requests_keep_the_orders_short():
    site, draw = Site(tidy(FILES, 30), (600,), DRIVES, {"grid": (10, 10)}), random.Random(1)
    site.submit("singles", each(range(FILES)))
    site.submit("triples", groups(range(200, 900), 3))
    for number in range(20):
        site.submit(f"request{number}", each(draw.sample(range(FILES), 2)))
        site.wait(draw.uniform(50, 150))
        site.fail_over(AWAY_S)
        assert busy_drives(site) == DRIVES
        site.wait(RETURN_S)
        assert busy_drives(site) == DRIVES


def test_a_request_cuts_short_a_visit_that_the_last_leader_ordered():
    site = Site(tidy(4_001, 2_000), (8_000,), 2)
    site.submit("reco", each(range(4_000)))
    site.wait(300)
    site.fail_over()
    site.wait(100)
    site.submit("ask", [[4_000]])
    site.until(lambda: "ask" in site.ends, 300)
