"""Every alarm has a row in the table, and the manual and the alert rules agree with the table."""

import ast
import re
from importlib.resources import files

from carousel.core.blocks import kinds
from carousel.core.blocks.block import Kind
from carousel.protocol.alarm_guides import GUIDES
from tests.support import alarm_page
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


def test_the_manual_has_the_table():
    assert alarm_page.PAGE.read_text() == alarm_page.text(), "python -m tests.support.alarm_page"


def test_an_alert_rule_has_the_severity_of_its_kind():
    rules = (files("carousel") / "deploy/alerts/carousel.rules.yml").read_text()
    assert set(re.findall(r'kind!~"(.*)"', rules)[0].split("|")) == set(OWN_RULES.values())
    for alert, kind in OWN_RULES.items():
        (severity,) = re.findall(rf"Carousel{alert}\n.*?severity: (\w+)", rules, re.DOTALL)
        assert severity == GUIDES[kind].severity, alert
