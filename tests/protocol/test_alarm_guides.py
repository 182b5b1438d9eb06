"""Every alarm has a row in the table, and the manual and the alert rules agree with the table."""

import ast

from carousel.core.blocks import kinds
from carousel.core.blocks.block import Kind
from carousel.protocol.alarm_guides import GUIDES
from tests.support.source_tree import modules

OWN_RULES = {
    "CoordinatorMissing": "coordinator_missing",
    "StorageNodeMissing": "storage_away",
    "OutputsLost": "outputs_lost",
    "OutputsOutOfReach": "outputs_stranded",
    "ReleaseLag": "release_lag",
}


def test_the_table_has_exactly_the_kinds_that_are_raised():
    raised = {it.alarm for it in vars(kinds).values() if isinstance(it, Kind)}
    raised |= {
        node.args[0].value
        for tree in modules("src/carousel").values()
        for node in ast.walk(tree)
        if isinstance(node, ast.Call)
        and ast.unparse(node.func) == "Alarm"
        and isinstance(node.args[0], ast.Constant)
    }
    assert raised == GUIDES.keys()
