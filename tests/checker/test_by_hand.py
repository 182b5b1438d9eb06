"""Payloads give the bytes of a run by hand, on a real cluster whose workers are suspended."""

from checker import by_hand
from checker.record import Recorder, read


def test_a_real_record_passes_and_doctored_ones_fail(tmp_path):
    by_hand.run(Recorder(tmp_path / "record", "by-hand"), tmp_path, 1)
    first, *others = read(tmp_path / "record")
    assert list(by_hand.broken([first, *others])) == []
    assert any(by_hand.broken(others))
    assert any(by_hand.broken([first | {"committed": ["0"]}, *others]))
