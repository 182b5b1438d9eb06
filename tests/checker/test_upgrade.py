"""The checker gives an earlier release whole orders, and knows what it leaves behind."""

import json
from types import SimpleNamespace

import pytest

from carousel.protocol.commands import Amend, DestinationChange
from checker import lineage
from checker.upgrade import Bridge

LEFT = {"1/a/out": "x", "2/b/out": "y"}


def test_the_bridge_passes_on_an_order_to_drop(monkeypatch):
    sent = []
    monkeypatch.setattr(Bridge, "_ask", lambda _, path, body: sent.append(body) or b"{}")
    order = Amend(campaign="reco", destination=DestinationChange(drop=True))
    Bridge(SimpleNamespace(program="earlier")).command(order)
    assert json.loads(sent[0])["destination"] == {"drop": True}


@pytest.mark.parametrize(
    ("inherited", "listed", "kept"),
    [
        ({"reco": LEFT}, {}, True),
        ({"reco": LEFT}, LEFT, True),
        ({"reco": LEFT}, {"1/a/out": "x"}, False),
        ({"reco": {"1/a/out": "x"}}, {}, False),
        ({"other": LEFT}, {}, False),
        ({}, {}, False),
    ],
)
def test_only_an_unchanged_destination_may_lack_manifests(monkeypatch, inherited, listed, kept):
    look = {"at": 1, "moment": "ended", "rows": {}, "there": {"reco": LEFT}}
    look |= {"listed": {"reco": listed}, "shown": {"reco": {"a": [1, True], "b": [2, True]}}}
    production = lineage.Production({"at": 0, "destinations": ["reco"]}, [look], {})
    monkeypatch.setattr(lineage, "productions", lambda _: [production])
    rows = {
        "made": [{"attempt": 1, "files": {"out": "x"}}, {"attempt": 2, "files": {"out": "y"}}],
        "inherited": [{"campaign": name, "there": there} for name, there in inherited.items()],
    }
    history = SimpleNamespace(rows=rows, during=lambda *_: [])
    assert (not list(lineage.delivers(history))) == kept
