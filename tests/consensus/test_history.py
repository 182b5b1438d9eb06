"""Frames, piecing a log together from damaged files, and a witness's disk."""

from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from carousel.consensus import frames
from carousel.consensus.frames import GENESIS, Head
from carousel.consensus.history import piece_together
from carousel.consensus.witness import SLOT_BYTES, Ask, Witness
from carousel.errors import Conflict, VersionMismatch
from tests.support.logs import chain, datas_in

PIECES = st.sampled_from([frames._PREFIX, b"\x00", b"\x01", b"text"])


@settings(derandomize=True, deadline=None)
@given(st.lists(st.lists(PIECES).map(b"".join), min_size=1, max_size=5), st.randoms())
def test_a_log_is_found_in_any_order_and_among_torn_copies(datas, draw) -> None:
    whole = chain(datas)
    pieces = [*whole, *(frame[: draw.randrange(len(frame))] for frame in whole), bytes(100)]
    draw.shuffle(pieces)
    assert datas_in(b"".join(pieces)) == datas


def test_users_text_never_passes_for_a_frame() -> None:
    forged = b"".join(chain([b"forged"], epoch=99))
    assert datas_in(b"".join(chain([forged]))) == [forged]


def test_a_fenced_leaders_last_entry_loses_to_a_later_epoch() -> None:
    """It has one append in flight at most. A later generation beats a log of any length."""
    for last in (b"x", b"y", b"z"):
        fenced, later = chain([b"a", last], epoch=1), chain([b"a", b"b"], epoch=2)
        assert datas_in(b"".join(later), b"".join(fenced)) == [b"a", b"b"]
        assert datas_in(b"".join(fenced), b"".join(later)) == [b"a", b"b"]
    longer, later = chain([b"a", b"x", b"y"], epoch=3), chain([b"a", b"b"], 2, generation=2)
    assert datas_in(b"".join(longer), b"".join(later)) == [b"a", b"b"]


def test_a_frame_of_another_format_is_refused(monkeypatch) -> None:
    with monkeypatch.context() as patch:
        patch.setattr(frames, "FORMAT", 99)
        newer = b"".join(chain([b"a"]))
    with pytest.raises(VersionMismatch, match="format 99"):
        piece_together([newer])


async def test_a_witness_keeps_marks_and_seals_through_a_torn_write(tmp_path: Path) -> None:
    heads = [Head(1, 1, sequence, GENESIS, "") for sequence in range(4)]
    witness = Witness(tmp_path, "cluster")
    stranger = await witness.answer(Ask(mark=heads[3]))
    assert (stranger.mark, stranger.current) == (None, False)
    for head in (heads[2], heads[1]):
        said = await witness.answer(Ask(mark=head, incarnation=stranger.incarnation))
        assert (said.mark, said.current) == (heads[2], True)
    await witness.answer(Ask(seal=2))
    assert (await witness.answer(Ask(mark=heads[3], incarnation=said.incarnation))).mark == heads[2]

    await witness.answer(Ask(seal=3))
    with (tmp_path / "mark").open("r+b") as file:
        file.seek(SLOT_BYTES + 20)
        file.write(b"torn")
    again = await Witness(tmp_path, "cluster").answer(Ask())
    assert (again.sealed, again.mark, again.current) == (2, heads[2], False)
    with pytest.raises(Conflict):
        Witness(tmp_path, "another cluster")


def test_no_search_reaches_the_last_byte_of_a_map():
    """It would crash Python 3.11.2, which need not be the one that runs this test."""
    ends = []

    class Watched(bytes):
        def find(self, wanted, start, end=None):
            ends.append(len(self) if end is None else end)
            return super().find(wanted, start, end)

    data = Watched(b"".join(chain([b"one", b"two"])))
    assert len(list(frames.scan(data))) == 4
    assert max(ends) < len(data)
