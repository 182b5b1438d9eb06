"""The buffer cannot gridlock: on paper, and then for each kind of event that could bring it on."""

from dataclasses import replace
from random import Random

import numpy as np
import pytest

from carousel.core.buffer import copy_snapshot
from carousel.core.plan import guard
from carousel.core.plan.guard import find_fallback
from carousel.core.plan.joins import Joins
from carousel.core.recall.steering.room import Room
from carousel.errors import TooLarge
from carousel.protocol.commands import Limit
from carousel.protocol.tape import Recall
from tests.support.scheduler import FILE_BYTES, Site, each, groups, inventory, tidy
from tests.support.tight_sites import demand, roll_back
from tests.trials.trial import Trial

# In a buffer of four files these fit only in this order, or its reverse.
CHAIN = [[0, 4, 5, 6], [0, 1, 2, 3], [1, 7, 8, 9]]


def place(file, size, free, where, rng):
    nodes = [node for node, room in enumerate(free) if room >= size[file]]
    if nodes:
        where[file] = rng.choice([rng.choice(nodes), max(nodes, key=free.__getitem__)])
        free[where[file]] -= size[file]
    return bool(nodes)


def test_a_fallback_outlasts_any_loss_of_copies_and_tasks_and_any_placement():
    found = 0
    for seed in range(300):
        rng = Random(seed)
        size = [round(FILE_BYTES * rng.lognormvariate(0, 0.5)) for _ in range(24)]
        tasks = [
            sorted({*task, rng.randrange(24)}) for task in groups(range(24), rng.randint(2, 4))
        ]
        nodes = rng.randint(1, 4)
        shares = [rng.uniform(10, 24) / nodes for _ in range(nodes)]
        asked = demand(inventory([0] * 24, size), [tasks], shares)
        free, where, is_open = list(asked.shares), {}, asked.wants[0].open
        for file in rng.sample(range(24), rng.randint(0, 6)):
            place(file, size, free, where, rng)
        first = True
        while is_open.any():
            now = replace(asked, on_disk=np.array(list(where), np.int32))
            fallback = find_fallback(now, Joins(now))  # as a new leader would
            if first and not fallback:
                break
            assert fallback, seed
            found, first, head = found + first, False, int(fallback.task[0])
            for file in rng.sample(tasks[head], len(tasks[head])):
                assert file in where or place(file, size, free, where, rng), seed
            is_open[rng.choice([head, head, rng.choice(np.flatnonzero(is_open))])] = False
            claimed = {file for task in np.flatnonzero(is_open) for file in tasks[task]}
            for file in [file for file in where if file not in claimed or rng.random() < 0.2]:
                free[where.pop(file)] += size[file]
    assert 100 < found < 290


@pytest.mark.parametrize("seed", range(12))
def test_a_tight_site_finishes_even_if_the_tasks_start_with_no_room_booked(seed, monkeypatch):
    monkeypatch.setattr(Room, "_space_for", lambda self, need: self.free_bytes)
    monkeypatch.setattr(Room, "is_clogged", lambda *_: False)
    seen = Trial(seed, ["joins", "strays", "tiny", "late"], ["node_wipe", "failover"]).run()
    assert seen["commits"] or seen["refusals"]


def middle_of_the_chain(verb):
    """Its ends are given up, and its middle task fills the buffer."""
    site = Site(tidy(10), shares=(4,))
    site.set_pool("grid", False)
    site.submit("chain", CHAIN, seconds=500)
    site.tell("chain", verb, [0, 2])
    site.set_pool("grid", True)
    site.until(lambda: site.runs)
    return site


@pytest.mark.parametrize("fail_over", [False, True])
@pytest.mark.parametrize("verb", ["defer", "abandon"])
def test_retried_tasks_wait_until_their_claims_cannot_trap_the_buffer(verb, fail_over):
    site = middle_of_the_chain(verb)
    answer = site.tell("chain", "retry", [0, 2])
    if fail_over:
        site.fail_over()
    site.finish()
    assert "2 must wait for room" in answer.message
    assert site.status("chain").committed == 3


def test_a_retried_task_that_fits_is_open_by_the_time_of_the_answer():
    site = middle_of_the_chain("abandon")
    assert "is open again" in site.tell("chain", "retry", [2]).message
    assert site.status("chain").open == 2


def test_a_campaign_does_not_come_in_on_the_strength_of_copies_that_may_be_lost():
    """The pair could run at once and make way for the wide task, but only while it is whole."""
    site = Site(tidy(14), shares=(6,), pools={"grid": (1, 1), "idle": (1, 1)})
    site.set_pool("idle", False)
    site.submit("plain", each([12, 13]), pools=["idle"])
    site.until(lambda: site.status().buffer.staged_bytes == 2 * FILE_BYTES)
    site.set_pool("grid", False)
    site.submit("joined", [list(range(6)), [12, 13]], pools=["grid"])
    assert site.status("joined").state == "queued"
    site.set_pool("grid", True)
    site.set_pool("idle", True)
    site.finish()


def test_a_campaign_that_fits_only_if_its_files_land_on_the_right_nodes_is_refused():
    """Read again after the others, the large one could find a small one on each node."""
    sizes = [4 * FILE_BYTES, 3 * FILE_BYTES // 2, 3 * FILE_BYTES // 2]
    assert isinstance(Site(inventory([0] * 3, sizes), (5, 5)).submit("odd", [[0, 1, 2]]), TooLarge)
    site = Site(inventory([0] * 3, sizes), (5.5, 5.5))
    site.submit("odd", [[0, 1, 2]])
    site.finish("odd")


def test_reads_for_joined_tasks_wait_for_the_log(monkeypatch):
    """Else a deposed leader could fill the buffer for a campaign that it never managed to start."""
    site, early = Site(tidy(40)), []
    monkeypatch.setattr(site.engine.context, "send_eager", spy(site.engine.context, early))
    site.submit("pairs", groups(range(40), 2))
    site.finish()
    assert early and Recall not in early


def spy(context, kinds):
    real = context.send_eager
    return lambda peer, message: (kinds.append(type(message)), real(peer, message))


def test_a_new_leader_lets_no_joined_campaign_in_before_it_knows_what_is_on_order():
    site = Site(tidy(40), shares=(8,))
    site.submit("plain", each(range(40)))
    site.fail_over()
    site.nodes.tape.disconnect()
    assert "queued" in site.submit("pairs", groups(range(40), 2)).message
    site.dial()
    site.finish()


def with_old_copies(tasks, files):
    site = Site(tidy(20), shares=(6,))
    site.command(Limit(drives=0))
    site.submit("late", tasks)
    roll_back(site, files)
    site.command(Limit(lift=True))
    return site


def test_copies_that_an_old_disk_brings_back_are_kept_and_worked_off_in_an_order_of_their_own():
    tasks = [[0, 1, 2, 3, 4], [5, 6], [7, 8, 9, 10, 11, 12], [13, 14, 15]]
    site = with_old_copies(tasks, [0, 5, 7, 13, 14])
    site.finish()
    assert not {0, 5, 7, 13, 14} & site.reads.keys()


@pytest.mark.parametrize("failover", [False, True])
def test_copies_that_were_gone_and_return_to_leave_no_way_at_all_are_written_off(failover):
    site = with_old_copies(groups(range(18), 6), [0, 6, 12])
    if failover:
        site.fail_over()
    site.finish()
    assert set(site.reads) == set(range(1, 18))  # the first task's own file is in nobody's way


def test_copies_that_no_census_has_as_gone_are_kept_even_then_and_why_names_the_cure(monkeypatch):
    monkeypatch.setattr(copy_snapshot, "take", lambda *_: True)
    site = with_old_copies(groups(range(18), 6), [0, 6, 12])
    site.wait(5_000)
    assert {0, 6, 12} <= {copy.file for copy in site.nodes.storage["s1"].staged.values()}
    assert site.status("late").why.commands == ["carousel suspend late"]
    site.tell("late", "suspend")
    site.tell("late", "resume")
    site.finish()


@pytest.mark.parametrize("seed", range(2))
def test_a_campaign_that_only_the_order_of_the_tape_fits_finishes_through_faults(seed, monkeypatch):
    monkeypatch.setattr(guard, "MAX_IMPROVISING_STEPS", 0)  # as for a large campaign
    rng = Random(seed)
    files = rng.sample(range(1_600), 1_600)
    tasks = [
        sorted({*rng.sample(files[first : first + 40], 3), *rng.sample(files, rng.random() < 0.3)})
        for first in range(0, 1_600, 40)
        for _ in range(25)
    ]
    rng.shuffle(tasks)
    site = Site(inventory((np.argsort(files) // 40).tolist()), shares=(60,) * 4, drives=3)
    site.submit("shuffled", tasks)
    assert site.status("shuffled").state == "running" and site.engine.scheduler.steering.guard
    for node in site.nodes.storage.values():
        site.wait(rng.uniform(100, 1_000))
        node.kill(site.now)
        node.lose([*node.staged, *node.arriving], site.now)
        some = rng.sample(range(len(tasks)), 200)
        site.tell("shuffled", "defer", some)
        site.fail_over()
        site.wait(rng.choice([1, 500]))
        node.restart(site.now)
        site.dial()
        site.tell("shuffled", "retry", some)
    site.finish()
