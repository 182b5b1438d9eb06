"""The files of one output lie in an attempt's folder as they were written."""

import pytest

from carousel.protocol.template import Template
from carousel.protocol.worker import Input, OutputPart
from carousel.worker.folder import complete_inputs
from carousel.worker.outcomes import NoResult

TEMPLATE = Template(["true"], [])


def wanted(name, task="0", empty_folders=""):
    part = OutputPart(0, 0, 1, 0, b"", ["s1"], b"", name.count("/"), False, empty_folders)
    return Input(-1, -1, "s1", 1, path=f"reco/{task}/{name}", part=part)


@pytest.mark.parametrize(
    ("names", "paths"),
    [
        (["a/b/x", "a/y", "z"], ["0/a/b/x", "0/a/y", "0/z"]),
        (["A", "a/x", "a/x.idx"], ["0/A", "1/x", "1/x.idx"]),
        (["A/x", "a/x", "a/y"], ["0/A/x", "1/x", "1/y"]),
        (["A/x", "a"], ["0/A/x", "1/a"]),
        (["../x"], ["0/%2E%2E/x"]),
        (["a", ("d" * 200 + "/") * 19 + "x"], ["0/a", "1/x"]),
    ],
)
def test_subfolders_stay_unless_their_names_are_taken_or_too_long(names, paths):
    found = TEMPLATE.input_paths("", [*map(wanted, names), wanted("a/x", task="1")])
    assert found == [f"/in/{path}" for path in [*paths, f"{len(names)}/a/x"]]


@pytest.mark.parametrize("folders", [None, "/".join(["d" * 200] * 21)])
def test_empty_folders_that_cannot_be_given_fail_the_attempt(tmp_path, folders):
    with pytest.raises(NoResult) as raised:
        complete_inputs(str(tmp_path), [wanted("x", empty_folders=folders)], ["x"], TEMPLATE)
    assert raised.value.outcome == "failed" and "folder" in raised.value.cause
