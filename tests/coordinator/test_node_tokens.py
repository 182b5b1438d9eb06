"""A follower vouches for a named token only while it keeps up with a leader."""

from types import SimpleNamespace

import pytest

from carousel.coordinator import node
from carousel.core.catalog.records import TokenIssued
from carousel.errors import Unavailable
from carousel.net import http, security
from tests.support.sites import running, until


@pytest.mark.parametrize("later", [None, 5], ids=["no leader in reach", "its log is cut off"])
async def test_it_stops_vouching_a_minute_after_it_was_last_current(site, monkeypatch, later):
    now, leaders_sequence, polls = 1_000, 0, []
    monkeypatch.setattr(node, "time", SimpleNamespace(monotonic=lambda: now, time=lambda: 0))
    monkeypatch.setattr(node, "VOUCH_EVERY_S", 0.001)
    request, token = SimpleNamespace(path="/v1/member"), f"{security.PERSONAL_PREFIX}0123"
    async with http.session(site, "node") as session:
        follower = node.Coordinator(site, "c1", site.data("c1"), session)
        follower.watch.leaders_sequence = lambda: polls.append(now) or leaders_sequence
        follower._replica.catalog.apply(TokenIssued(0, "ann", "reader", security.digest(token)))
        async with running(follower.keep_up()):
            await until(lambda: polls)
            now, leaders_sequence = now + 30, later
            await until(lambda: now in polls)
            assert follower.person(request, token).person == "ann"
            now += 30
            with pytest.raises(Unavailable, match="cannot vouch"):
                follower.person(request, token)
