"""The checker's lab `pause` in virtual time, with a fixed load."""

import random

from carousel.sim.scenario import Library
from checker import archive, judge, load, scenes
from tests.support import scheduler
from tests.support.scheduler import Site, each, inventory

FILES, PER_CARTRIDGE = 1_500, 88
# The lab's EOS site, on the wall clock.
EOS = {
    "drive_bytes_per_s": 1.17e11, "locate_bytes_per_s": 2.8e13, "mount_s": 0.225,
    "unmount_s": 0.05, "locate_s": 0.0075, "mount_age_s": 9, "others_mount_s": 4.5,
}  # fmt: skip


def tasks_of_the_load(number):
    shape = load.SHAPES[number % len(load.SHAPES)]
    return list(load.draw_tasks(random.Random(f"1 {number}"), shape, FILES).values())


def test_a_paused_campaign_stops_only_the_tasks_that_are_linked_to_it(monkeypatch):
    monkeypatch.setattr(scheduler, "Library", lambda **keys: Library(**keys | EOS))
    cartridges = [file // PER_CARTRIDGE for file in range(FILES)]
    table = inventory(cartridges, [archive.size(file) for file in range(FILES)])
    site = Site(table, (3_000,) * 4, 4, {"default": (2, 16)})
    others = {f"load{number}": tasks_of_the_load(number) for number in (0, 1, 3, 5, 7)}
    for name, tasks in others.items():
        site.submit(name, tasks, 0.5)
    site.submit("paused", paused := each(range(3, FILES, 5)), scenes.TASK_S)
    site.wait(1)
    site.tell("paused", "pause")
    site.submit("beside", beside := each(range(1, FILES)), scenes.TASK_S)
    runs = None
    while runs != (runs := len(site.runs)):
        site.wait(scenes.STILL_S)

    def left(name, tasks):
        states = site.catalog.campaign(name).state
        return [files for files, state in zip(tasks, states, strict=True) if not state]

    joined = [files for name, tasks in others.items() for files in left(name, tasks)]
    linked = judge.linked(paused, joined)
    assert sum(map(linked.isdisjoint, left("beside", beside))) == 0
