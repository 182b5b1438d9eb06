"""An answer that is remembered is the one that the rules would give."""

from collections import Counter

import pytest

from carousel.core.recall.steering.remembering_room import RememberingRoom
from carousel.core.recall.steering.room import Room
from tests.support.scheduler import FILE_BYTES, Site, each, inventory

FILES = 1_200
TASKS = {
    "single": each,
    "calibrated": lambda files: [[file, FILES - 1] for file in files],
}


def play(monkeypatch, tasks, remembers):
    """Return the reads and the ends, and how often the two rules were worked out."""
    asked = Counter()
    with monkeypatch.context() as patch:
        for name in ("_is_over_budget", "_holds_up"):
            rule = getattr(Room, name)

            def counted(*arguments, name=name, rule=rule):
                asked[name] += 1
                return rule(*arguments)

            patch.setattr(Room, name, counted)
            if not remembers:
                patch.setattr(RememberingRoom, name, counted)
        sizes = [FILE_BYTES // 2 + file * 37 % FILE_BYTES for file in range(FILES)]
        table = inventory([file // 300 for file in range(FILES)], sizes)
        site = Site(table, (100, 100), pools={"grid": (1, 9), "other": (1, 9)})
        site.set_pool("other", up=False)
        site.submit("reco", tasks(range(FILES - 1)))
        site.submit("stalled", tasks(it for it in range(FILES - 1) if it % 40), pools=["other"])
        site.wait(6_000)
        site.set_pool("other", up=True)
        site.finish()
    return (site.read_order, site.ends), asked


@pytest.mark.parametrize("tasks", TASKS)
def test_a_run_of_refusals_works_the_rules_out_once_and_changes_no_read(monkeypatch, tasks):
    afresh, asked_each_time = play(monkeypatch, TASKS[tasks], remembers=False)
    remembered, asked = play(monkeypatch, TASKS[tasks], remembers=True)
    assert remembered == afresh
    assert all(count < asked_each_time[name] - FILES / 2 for name, count in asked.items())
