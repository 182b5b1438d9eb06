"""`up` waits for a leader only if the nodes that run can elect one."""

from types import SimpleNamespace

import pytest

from carousel.site import local


@pytest.mark.parametrize(
    ("witnesses", "running", "enough"), [(4, 2, False), (4, 3, True), (0, 0, True)]
)
def test_half_of_the_witnesses_are_too_few(witnesses, running, enough):
    names = [f"s{number}" for number in range(witnesses)]
    cluster = SimpleNamespace(coordinator=[SimpleNamespace(name="c1")], witnesses=names)
    pids = dict.fromkeys(["c1", *names[:running]], 1)
    nodes = SimpleNamespace(site=SimpleNamespace(cluster=cluster), pid=pids.get)
    assert local.LocalCluster.has_majority(nodes) == enough
