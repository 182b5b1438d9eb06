"""A trace follows a hot file that moves between storage nodes."""

import polars as pl

from carousel.rehearsal.trace import with_moves


def test_a_stay_lasts_through_its_moves_but_across_no_gap():
    rows = [
        (1, 7, 10.0, 21.0, "lost"),
        (2, 7, 20.0, 31.0, "lost"),
        (3, 7, 30.0, 40.0, "released"),
        (4, 8, 10.0, 15.0, "lost"),
        (5, 8, 20.0, 40.0, "released"),
    ]
    stays = pl.DataFrame(rows, ["copy", "file", "staged", "removed", "reason"], orient="row")
    found = with_moves(stays, pl.Series([1, 4])).sort("copy").rows()
    assert (found[0], found[3]) == ((1, 7, 10.0, 40.0, "released"), rows[3])
