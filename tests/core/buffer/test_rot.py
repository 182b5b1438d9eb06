"""Bytes that have failed a pin's checksum are not taken for the truth."""

import pytest

from carousel.protocol.base import NO_CHECKSUM
from carousel.protocol.storage import Removed
from tests.support.node_faults import holder
from tests.support.scheduler import Site, tidy


@pytest.mark.parametrize(("edition", "expected"), [(0, 1234), (5, NO_CHECKSUM)])
def test_a_file_whose_pin_has_rotted_is_read_with_its_first_sum(edition, expected):
    site, sums = Site(tidy(1)), []
    site.submit("reco", [[0]], seconds=10_000)
    site.until(lambda: site.runs)
    site.tell("reco", "pause")
    for adler32 in (1234, 99):
        holder(site, 0).send(Removed([], [(0, edition, adler32), (7, 0, 1)]))
    site.wait(1)
    site.fail_over()
    site.wait(5)
    for node in site.nodes.storage.values():
        node.admit = lambda read, now, admit=node.admit: (
            sums.append(read.adler32) or admit(read, now)
        )
    holder(site, 0).wipe(site.now)
    site.tell("reco", "resume")
    site.until(lambda: sums)
    assert sums == [expected]
