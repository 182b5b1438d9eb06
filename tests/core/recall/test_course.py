"""A plan that comes into force while tasks with several inputs are under way."""

from tests.support.scheduler import Site, each, tidy


def test_a_new_plan_does_not_take_running_tasks_inputs_for_stakes():
    site = Site(tidy(2_000, 50), (100,), 4, {"grid": (10, 10)})
    site.submit("pass", [[file % 4, file] for file in range(50, 1_950)], seconds=150)
    site.wait(1_000)
    mounts = len(site.mounts)
    site.submit("other", each(range(1_950, 2_000)))
    site.wait(1_001)
    assert len(site.mounts) - mounts <= 12
