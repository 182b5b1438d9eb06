"""A node's epoch file gives the number that was written, or an error that names it."""

import pytest

from carousel.errors import Corrupt
from carousel.net import epoch


def test_no_flipped_bit_gives_another_epoch(tmp_path):
    (path := tmp_path / "epoch").write_text("7\n")  # as 0.4.0 wrote it
    assert epoch.read(path) == 7
    epoch.write(path, 11)
    assert epoch.read(path) == 11
    sound = path.read_bytes()
    for bit in range(8 * len(sound)):
        path.write_bytes((int.from_bytes(sound) ^ 1 << bit).to_bytes(len(sound)))
        with pytest.raises(Corrupt, match=str(path)):
            epoch.read(path)
