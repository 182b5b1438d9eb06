"""The gate's rules hold in every state of the model, and each of its parts is needed."""

import pytest

from tests.consensus.model import Model, Violation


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
