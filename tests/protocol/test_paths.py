"""The paths of outputs' files."""

import itertools

import pytest
from msgspec.structs import replace

from carousel.protocol import paths
from tests.support.exports import packed

TASKS = ["a", "a/b", "a//b", "a_b", "ab", ".", "%2E", "a\n", "a%0A"]


@pytest.mark.parametrize("between", ["/", "_", ""])
def test_of_two_tasks_with_one_path_at_least_one_may_clash(between):
    template, owners = "{campaign}/{task}" + between + "{file}", {}
    for task, file in itertools.product(TASKS, ["c", "b/c", "b_c", "bc"]):
        delivery_item = replace(packed(1, {file: b""}), task=task)
        if not paths.may_clash(delivery_item, template):
            assert owners.setdefault(paths.paths_of(delivery_item, template)[0], task) == task
    assert bool(owners) == bool(between)
