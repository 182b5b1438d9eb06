"""Steps in virtual time."""

from carousel.client.answers import ending


def ends_whole(site):
    site.settle()
    assert list(map(len, site.given("merge"))) == [12]
    assert ending(site.status("merge")) == "complete"


EACH_BYTES = 65  # an output of one byte, on a node
