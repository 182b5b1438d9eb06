"""`Retry-After` is read in both of its forms."""

import pytest

from carousel.storage import pull


@pytest.mark.parametrize(
    ("header", "seconds"),
    [
        ("20", 20),
        ("Thu, 01 Jan 1970 00:02:00 GMT", 20),
        ("Thu, 01 Jan 1970 00:01:00 GMT", 0),
        ("Fri, 01 Jan 2100 00:00:00 GMT", pull.LONGEST_RETRY_AFTER_S),
        ("soon", 0),
        (None, 0),
    ],
)
def test_it_is_a_number_of_seconds_or_a_date(monkeypatch, header, seconds):
    monkeypatch.setattr(pull.time, "time", lambda: 100.0)
    assert pull.retry_after_s(header) == seconds
