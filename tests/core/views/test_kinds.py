"""The table of blocks words each kind from its figures."""

from carousel.core.blocks import kinds
from carousel.core.blocks.block import Kind


def test_a_clause_or_a_command_is_left_out_if_a_figure_is_missing():
    kind = Kind("slots", "{n:#task} wait[ on {host}]", ["drain {host}", "retry {name}"])
    assert (why := kind("a", n=1).why()).message == "1 task wait" and why.commands == ["retry a"]
    assert kind("a", n=0, host="h").why().message == "0 tasks wait on h"


def test_users_text_stays_text_and_is_quoted_in_commands():
    why = kinds.CARTRIDGES_HELD("a", blockers=["T 1", "{name}[x]"]).why()
    assert why.commands == ["carousel hold 'T 1' --undo", "carousel hold '{name}[x]' --undo"]
    assert kinds.LISTING_FAILS("a", trouble="[{name}]").why().message == "[{name}]"
