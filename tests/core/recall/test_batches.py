"""A sweep that orders its files in batches decides as one that goes file by file."""

import math
from collections import Counter
from itertools import count

import pytest

from carousel.core.recall.steering import batches
from carousel.core.recall.steering.needs import OPEN, WAITING
from carousel.core.recall.steering.reading import Reading
from carousel.core.recall.steering.room import Room
from carousel.protocol.storage import Copy, Staged
from tests.support.scheduler import FILE_BYTES, Site, each, groups, tidy

FILES, PER_CARTRIDGE = 1_600, 400
SHARERS = {
    "healthy": (each(file for file in range(FILES) if file // 50 % 3), {}),
    "workerless": (each(range(200, FILES)), {"pools": ["other"]}),
    "linked": (groups(range(300, 700), 2), {}),
    "request": (each(range(500, 700)), {"priority": 1}),
}


def calibrated(files, every):
    """Each task also reads one file that all share, and one that so many files do."""
    return [list(dict.fromkeys([it, FILES - 1, (it // every * 263 + 7) % FILES])) for it in files]


CALIBRATED_SHARERS = {
    "alike": (calibrated((file for file in range(FILES) if file // 50 % 3), 200), {}),
    "otherwise": (calibrated(range(100, FILES), 330), {}),
    "single": SHARERS["healthy"],
    "stalled": (calibrated(range(200, FILES), 200), {"pools": ["other"]}),
    "pairs": SHARERS["linked"],
    "urgent": (calibrated(range(500, 700), 200), {"priority": 1}),
}


def check_the_books(site):
    """Each pin counts the unopened readers of a booked file, and open tasks have all booked."""
    books = site.engine.scheduler.steering.books
    for need in books.linked:
        inputs, marks = need.queue.campaign.inputs, need.marks.tolist()
        waiting = Counter(f for t, mark in enumerate(marks) if mark == WAITING for f in inputs(t))
        assert need.pins == {file: n for file, n in waiting.items() if books.is_booked(file)}
        assert need.open_tasks == marks.count(OPEN)
        assert not any(books.unbooked(inputs(t)) for t, mark in enumerate(marks) if mark == OPEN)


def play(monkeypatch, sharer, least_files, tasks=None):
    """Return the files in the order read, the end, and how often the rules for room were asked."""
    asked, refusal = Counter(), Room.refusal
    with monkeypatch.context() as patch:
        patch.setattr(batches, "LEAST_FILES", least_files)
        patch.setattr(Room, "refusal", lambda *all: asked.update([0]) or refusal(*all))
        site = Site(tidy(FILES, PER_CARTRIDGE), (500, 500), pools={"grid": (1, 9), "other": (1, 9)})
        site.set_pool("other", up=False)
        site.submit("reco", tasks or each(range(FILES)))
        site.submit("sharer", sharer[0], **sharer[1])
        for _ in range(12):
            site.wait(500)
            check_the_books(site)
        site.set_pool("other", up=True)
        site.finish()
    return site.read_order, site.ends, asked.total()


@pytest.mark.parametrize("sharer", SHARERS)
def test_batches_change_no_read_and_ask_for_room_less_often(monkeypatch, sharer):
    *one_by_one, asked_for_each = play(monkeypatch, SHARERS[sharer], math.inf)
    *batched, asked = play(monkeypatch, SHARERS[sharer], batches.LEAST_FILES)
    assert batched == one_by_one
    assert asked < asked_for_each - FILES / 2


@pytest.mark.parametrize("sharer", CALIBRATED_SHARERS)
def test_tasks_with_shared_inputs_are_opened_in_batches_too(monkeypatch, sharer):
    tasks, sharer = calibrated(range(FILES), 200), CALIBRATED_SHARERS[sharer]
    *one_by_one, asked_for_each = play(monkeypatch, sharer, math.inf, tasks)
    *batched, asked = play(monkeypatch, sharer, batches.LEAST_FILES, tasks)
    assert batched == one_by_one
    assert asked < asked_for_each - FILES / 4


def test_a_sweep_passes_files_that_have_turned_up_while_a_debt_is_open():
    site = Site(tidy(FILES, PER_CARTRIDGE), (1_000,), drives=1, pools={"grid": (1, 9)})
    site.submit("reco", each([*range(PER_CARTRIDGE), FILES - 1]), seconds=100)
    site.until(lambda: len(site.reads) > 5)
    steering, node = site.engine.scheduler.steering, site.nodes.storage["s1"]
    steering.room.pin(FILES - 1, steering.books.needs[0], 0)
    unordered = [file for file in range(PER_CARTRIDGE) if not steering.books.is_booked(file)]
    del unordered[100:]
    for number, file in enumerate(unordered, 1):
        node.staged[number] = Copy(number, file, FILE_BYTES)
        node.used_bytes += FILE_BYTES
    node.send(Staged([node.staged[number + 1] for number in range(len(unordered))]))
    site.finish()
    assert unordered and not site.reads.keys() & unordered


def test_a_sweep_that_has_only_debts_left_ends(monkeypatch):
    site = Site(tidy(FILES, PER_CARTRIDGE), (1_000,), drives=1, pools={"grid": (1, 9)})
    site.submit("reco", each(range(60)), seconds=100)
    site.until(lambda: site.engine.scheduler.steering.books.is_booked(59))
    steering, looks, opening = site.engine.scheduler.steering, count(), Reading._opening
    for file in range(300, 310):
        steering.room.pin(file, steering.books.needs[0], 0)
    steering.books.news[0] += 1

    def bounded(*arguments):
        assert next(looks) < FILES
        return opening(*arguments)

    monkeypatch.setattr(Reading, "_opening", bounded)
    monkeypatch.setattr(batches, "LEAST_FILES", 1)
    site.finish()
    assert next(looks) and set(site.reads.values()) == {1}
