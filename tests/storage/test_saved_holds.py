"""A storage node keeps the holds of a `collect` across its own restarts."""

import pytest

from carousel.errors import Unavailable
from carousel.protocol.storage import SaveHolds
from carousel.storage.saved_holds import SavedHolds


async def test_a_restarted_node_has_the_holds_that_have_not_ended(tmp_path):
    saved = SavedHolds(tmp_path / "holds")
    for order in SaveHolds(1, {7: b"a", 8: b"b"}), SaveHolds(2, {9: b"c"}, ended=[7]):
        saved.follow(order)
        assert (await saved.flush(order.token)).token == order.token
    assert SavedHolds(tmp_path / "holds").holds == {8: b"b", 9: b"c"}


async def test_no_later_order_is_answered_while_a_hold_is_not_on_the_disk(tmp_path):
    saved = SavedHolds(folder := tmp_path / "holds")
    folder.touch()
    for order in SaveHolds(1, {7: b"a"}), SaveHolds(2):
        saved.follow(order)
        with pytest.raises(Unavailable):
            await saved.flush(order.token)
    folder.unlink()
    await saved.flush(2)
    assert SavedHolds(folder).holds == {7: b"a"}
