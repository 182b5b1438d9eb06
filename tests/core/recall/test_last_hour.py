"""A request beside a production that is about to end."""

from tests.support.scheduler import READ_S, Site, each, tidy

FILES = 4_000


def test_a_request_does_not_wait_for_the_last_sweeps_of_a_long_production():
    site = Site(tidy(FILES + 20, 200), (200,), 2, {"grid": (4, 8)})
    site.submit("reco", each(range(FILES)), 1)
    site.until(lambda: len(site.reads) >= FILES - 150, within_s=FILES * READ_S)
    site.submit("ask", each(range(FILES, FILES + 20)), 1)
    site.until(lambda: FILES in site.reads, within_s=15 * READ_S)
