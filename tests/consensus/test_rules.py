"""The gate's rules hold in every state of the model, and each of its parts is needed."""

from dataclasses import replace

import pytest

from carousel.consensus import rules
from carousel.consensus.frames import Head
from tests.support.gate_model import BLANK, Model, Violation


@pytest.mark.parametrize(
    "model",
    [Model(3, 3, 1), Model(3, 2, 1), Model(3, 5, 1), Model(3, 0, 2), Model(5, 0, 1)],
    ids=repr,
)
def test_no_acknowledged_entry_is_lost_and_the_gate_opens(model: Model) -> None:
    assert model.explore() > 20


@pytest.mark.parametrize("part", ["gate", "seal", "doubt_restarts", "confirm"])
def test_entries_are_lost_without(part: str) -> None:
    with pytest.raises(Violation, match="is lost in"):
        Model(3, 3, 1, **{part: False}).explore()


@pytest.mark.parametrize("witnesses", [4, 5])
def test_nothing_is_lost_with_a_rack_so_long_as_it_is_doubted_whole(witnesses: int) -> None:
    model = Model(3, witnesses, 1, rack=2)
    assert model.explore() > 20
    with pytest.raises(Violation, match="is lost in"):
        replace(model, doubt_racks=False).explore()


@pytest.mark.parametrize("witnesses", [2, 3, 4, 5, 6])
def test_coordinators_that_are_all_on_old_disks_wait(witnesses: int) -> None:
    assert Model(3, witnesses, 1, all_old=True).explore() > 20


TO_OTHER_WITNESSES = Model(1, 2, 2, changes=(("0", "2"),))
THERE_AND_ON = Model(1, 1, 3, changes=(("0", "1"), ("0", "2")))
TO_ONE_COORDINATOR = Model(3, 2, 2, changes=(("0", "2"),))


@pytest.mark.parametrize("witnesses", [2, 3, 4])
def test_a_single_coordinator_loses_nothing_by_a_roll_back(witnesses: int) -> None:
    assert Model(1, witnesses, 2).explore() > 20


@pytest.mark.parametrize(
    "model",
    [
        Model(1, 3, 1),
        Model(1, 5, 1, rack=2),
        Model(1, 6, 1, rack=2),
        Model(1, 3, 1, changes=(("0", "3"),)),
    ],
    ids=repr,
)
def test_a_single_coordinator_loses_nothing_if_a_rack_goes_back_with_it(model: Model) -> None:
    assert model.explore() > 20
    with pytest.raises(Violation, match="is lost in"):
        replace(model, doubt_restarts=False).explore()


@pytest.mark.parametrize("model", [TO_OTHER_WITNESSES, THERE_AND_ON, TO_ONE_COORDINATOR], ids=repr)
def test_nothing_is_lost_by_a_change_of_roster_so_long_as_it_is_handed_over(model: Model) -> None:
    assert model.explore() > 20
    with pytest.raises(Violation, match=r"is lost in|is not the greatest"):
        replace(model, hand_over=False).explore()


@pytest.mark.parametrize("witnesses", [("s1", "s2", "s3"), ("s3", "s4", "s5")])
def test_a_wait_for_witnesses_names_the_silent_ones(witnesses: tuple[str, ...]) -> None:
    head = rules.Roster(["c1"], ["s1", "s2", "s3"]).stamp(Head(1, 1, 1, b"", ""))
    heard = dict.fromkeys(["s3", "s4", "s5"], BLANK)
    obstacle = rules.witnesses_obstacle(rules.Roster(["c1"], witnesses), head, heard)
    assert obstacle and set(obstacle.nodes) == {"s1", "s2"}
