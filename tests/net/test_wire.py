"""A number that the catalog or the ledger could not hold never gets past the link."""

import msgspec
import pytest
from msgspec.structs import replace

from carousel.net import wire
from carousel.protocol import worker
from carousel.protocol.worker import Ended, OutputFile, Report, Result

RESULT = Result(1, 0, 0, 1, 1.0, 3, bytes(32), [OutputFile("out", 3)], [])
ENDED = Ended(1, 0, 0, 1, 1.0, "failed")


def through_the_link(report: Report) -> list:
    return wire.Decoder([Report]).decode(msgspec.msgpack.encode([report]))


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


def test_a_later_releases_message_is_left_out_and_a_forbidden_one_is_not():
    decoder, encode = wire.Decoder([worker.AskLog]), msgspec.msgpack.encode
    frame = encode([["Novel", 1], ["AskLog", 7, "an added field"]])
    assert decoder.decode(frame) == [worker.AskLog(7)]
    with pytest.raises(msgspec.ValidationError):
        decoder.decode(encode([["Novel", 1], ["WorkerHello"]]))
