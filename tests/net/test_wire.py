"""A number that the catalog or the ledger could not hold never gets past the link."""

import msgspec
import pytest
from msgspec.structs import replace

from carousel.net import wire
from carousel.protocol.worker import Ended, OutputFile, Report, Result

RESULT = Result(1, 0, 0, 1, 1.0, 3, bytes(32), [OutputFile("out", 3)], [])
ENDED = Ended(1, 0, 0, 1, 1.0, "failed")


def through_the_link(report: Report) -> list:
    return wire.decoder([Report]).decode(msgspec.msgpack.encode([report]))


@pytest.mark.parametrize(
    "report",
    [
        Report(results=[replace(RESULT, attempt=2**63)]),
        Report(results=[replace(RESULT, size=2**63)]),
        Report(results=[replace(RESULT, seconds=float("nan"))]),
        Report(results=[replace(RESULT, files=[OutputFile("out", -1)])]),
        Report(ended=[replace(ENDED, attempt=2**63)]),
        Report(ended=[replace(ENDED, seconds=float("inf"))]),
    ],
)
def test_a_report_with_an_impossible_number_is_refused(report):
    good = Report([], [RESULT], [ENDED])
    assert through_the_link(good) == [good]
    with pytest.raises(msgspec.ValidationError):
        through_the_link(report)
