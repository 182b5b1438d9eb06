"""Coordinators that may each form the cluster never begin to do so together."""

from types import SimpleNamespace

import pytest

from carousel.consensus import forgotten, gate, witness
from carousel.consensus.frames import Head
from carousel.consensus.peers import Standing
from carousel.consensus.rules import Disk, Roster
from carousel.errors import Unavailable


@pytest.mark.parametrize("late", [None, "a late witness"])
def test_their_turns_begin_after_the_waits_that_they_share(monkeypatch, late):
    roster = Roster(["c1", "c2", "c3"], ["s1", "s2", "s3"])
    head = roster.stamp(Head(1, 1, 1, b"", ""))
    disks = dict.fromkeys(["c1", "c2"], Disk(head))
    present = dict.fromkeys(disks, Standing(roster.digest))
    restarted = dict.fromkeys(roster.witnesses, witness.WitnessReply("", False, 1, head))
    monkeypatch.setattr(forgotten, "awaited", lambda *_: late)

    def begins_at(name: str) -> int:
        its = gate.Gate(name, None, SimpleNamespace(roster=roster, url=str), None, bool, int)
        its._company_at, its._histories = 100, [None]
        for now in range(100, 200):
            monkeypatch.setattr(gate, "time", SimpleNamespace(monotonic=lambda now=now: now))
            try:
                its._await_turn(present, disks, restarted)
            except Unavailable:
                continue
            return now
        pytest.fail(f"{name} never has its turn")

    assert begins_at("c2") - begins_at("c1") == gate.TURN_S
