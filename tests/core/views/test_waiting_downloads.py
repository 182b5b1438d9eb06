"""What the progress line of `get` and of fsspec says while a request waits."""

from carousel.protocol.commands import DOWNLOAD
from tests.support.expected_failures import known, need
from tests.support.scheduler import Site, each, tidy


@known("journal/trial-of-files-and-bundles.md")
def test_a_download_whose_client_has_not_joined_is_not_told_to_take_leases():
    site = Site(tidy(10))
    site.submit("get-1", each(range(10)), command=[DOWNLOAD])
    site.wait(1)
    status = site.status("get-1")
    need(status.state == "running" and status.why.message)
    assert "client.leases" not in status.why.message
