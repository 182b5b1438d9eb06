"""What a person's client sends reaches the core only as bounded fields, and as text."""

import math
from unittest.mock import Mock

import msgspec
import pytest

from carousel.coordinator import calls, detours, downloads
from carousel.core.campaigns.signer import Signature
from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import TaskBatch
from carousel.errors import Forbidden, TooLarge, Unavailable
from carousel.net import http, security
from carousel.net.security import Identity
from carousel.protocol import worker as w
from carousel.protocol.alarms import Alarm
from carousel.protocol.commands import DOWNLOAD, EXTERNAL, CampaignSpec
from carousel.protocol.status import Stop
from tests.support.core import Harness, task_table
from tests.support.scheduler import Site, each, tidy

LONG = "x\n" * 100_000


def hello(**changes) -> w.WorkerHello:
    usual = w.WorkerHello("w", "laptop", w.lease_pool("mine"), 2, w.Resources(), [])
    return msgspec.structs.replace(usual, **changes)


def link(identify=lambda: Identity("operator")) -> downloads.ClientLink:
    core = Harness()
    spec = CampaignSpec(name="mine", command=[DOWNLOAD])
    core.engine.submit(0, 1, spec, "tasks", TaskBatch(task_table([[0]])))
    core.settle()
    return downloads.ClientLink(core.catalog, identify)


def test_no_long_text_and_no_log_gets_through():
    result = w.Result(1, 0, 0, 1, 1, 0, bytes(32), [], [], counters=LONG, tree=LONG)
    ended = w.Ended(2, 0, 0, 1, 1, "failed", LONG, LONG)
    report = w.Report([1], [result], [ended], logs=[w.LogTail(7, "forged")], extra=2**20)
    greeting, passed = link().screen([hello(worker=LONG, host=LONG, release=LONG), report])
    assert len(msgspec.msgpack.encode([greeting, passed])) < 2_000 and "\n" not in greeting.host
    assert (passed.logs, passed.extra) == ([], downloads.MAX_SLOTS)
    assert [it.attempt for it in passed.results + passed.ended] == [1, 2]


MANY = downloads.MAX_ATTEMPTS + 1


@pytest.mark.parametrize(
    "messages",
    [
        [hello(attempts=[w.Held(n, 0, 0, 1, 1) for n in range(MANY)])],
        [hello(), hello()],
        [hello(), w.Report(started=[1] * MANY)],
        [hello(), *[w.Report(ended=[w.Ended(1, 0, 0, 1, 0, "returned")] * 1_000)] * 5],
        [hello(), *[w.Report()] * MANY],
    ],
)
def test_a_frame_with_more_than_a_download_can_hold_is_refused(messages):
    with pytest.raises(TooLarge):
        link().screen(messages)


def test_a_link_whose_token_has_ended_may_be_opened_again_with_another():
    def ended():
        raise Forbidden("the sign-in of ann has expired")

    with pytest.raises(Unavailable):
        link(ended).screen([hello()])


def test_a_reason_cannot_begin_a_line():
    said = {"kind": "pause", "subject": "reco", "what": "paused reco", "who": "bob", "at": 0}
    assert "later\\nALARM" in Stop(**said, reason="later\nALARM", undo="").text
    assert Alarm("campaign_stalled", "reco", "later\nALARM").text == "later\\nALARM"


def test_a_request_ends_with_its_sign_in_though_the_catalog_has_forgotten_that(monkeypatch):
    core, digest = Harness(), security.digest("first")
    core.context.record(r.TokenIssued(0, "eve", "operator", digest, None, "account-1", 100))
    monkeypatch.setattr(http, "token_of", lambda _: "first")

    class Request(dict):
        headers = {"Carousel-Call": "0123456789abcdef.1"}  # noqa: RUF012

    request = Request({http.IDENTITY: Identity("operator", "eve")})
    token = calls.SIGNATURE.set(None)
    calls.sign(core, request, signature := Signature("eve", "token create", "", None), lambda: None)
    calls.SIGNATURE.reset(token)
    signature.require_right()
    core.context.record(r.TokenRevoked(1, digest))
    core.context.record(r.TokenIssued(2, "eve", "reader", "2" * 64, None, "account-1", 100))
    with pytest.raises(Forbidden, match="revoked"):
        signature.require_right()


@pytest.mark.parametrize("command", [DOWNLOAD, EXTERNAL])
def test_a_client_that_is_gone_or_detoured_raises_no_alarm_about_the_site(command):
    site = Site(tidy(4))
    site.submit("mine", each(range(4)), command=[command])
    site.engine.receive(site.now, 999, [hello()])
    site.wait(1)
    site.engine.gone(site.now, 999)
    site.wait(site.engine.context.durations.peer_alarm_s + 1)
    kinds = [it.kind for it in site.status().alarm_details]
    assert ("node_out_of_reach" in kinds) == (command == EXTERNAL)
    leader = Mock(engine=site.engine, hub=Mock(detoured=lambda: [hello()]))
    assert detours.alarm("c1", leader, -math.inf) is None
