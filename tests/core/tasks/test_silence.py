"""A worker that cannot reach storage nodes keeps no task from the workers that can."""

import random
from functools import partial

import pytest

from carousel.protocol.storage import Complaints, Directory, OutputSpace
from carousel.protocol.worker import Ended
from tests.support.expected_failures import known, need
from tests.support.node_faults import bring_back, complain, holder
from tests.support.scheduler import Site, each, groups, tidy

NODES = ["s1", "s2", "s3"]
FOR_EVER = 10**6


def cut_off(site, workers, nodes):
    for worker in workers:
        worker.send(Complaints(nodes, unreached=nodes))
    site.wait(0.1)


def stuck_attempt(tasks=1, **spec):
    """The first attempt never ends, like one that waits to store its output."""
    site = Site(tidy(5), pools={"grid": (3, 1)})
    site.submit("reco", each(range(tasks)), straggle={0: FOR_EVER}, **spec)
    site.until(lambda: site.runs)
    return site, site.runs[0].worker


@pytest.mark.parametrize("estimate_s", [None, 20, 10**5])
@pytest.mark.parametrize("max_running", [0, 1])
def test_a_worker_that_is_cut_off_keeps_neither_a_task_nor_its_limit(max_running, estimate_s):
    site, worker = stuck_attempt(3, max_running=max_running, estimate_s=estimate_s)
    cut_off(site, [worker], NODES)
    site.wait(10**5 if estimate_s == 10**5 else 200)
    assert site.status("reco").committed == 3
    in_turn = all(a.end_s <= b.start_s for a, b in zip(site.runs, site.runs[1:], strict=False))
    assert in_turn or not max_running


@pytest.mark.parametrize("max_running", [0, 1])
def test_an_attempt_outlasts_a_cut_that_is_shorter_than_its_run_so_far(max_running):
    site, worker = stuck_attempt(max_running=max_running)
    site.wait(1_000)
    cut_off(site, [worker], NODES)
    site.wait(900)
    assert len(site.runs) == len(worker.running) == 1


@pytest.mark.parametrize("max_running", [0, 1])
def test_nothing_runs_again_if_all_workers_were_cut_off_and_come_back_in_turn(max_running):
    site, worker = stuck_attempt(max_running=max_running, estimate_s=2)
    cut_off(site, site.nodes.workers, NODES)
    site.wait(1_000)
    cut_off(site, [other for other in site.nodes.workers if other is not worker], [])
    site.wait(10)
    cut_off(site, [worker], [])
    site.wait(100)
    assert len(site.runs) == len(worker.running) == 1


def test_nor_does_it_if_a_worker_is_the_last_to_see_that_one_node_of_two_is_back():
    site = Site(tidy(5), shares=(10, 10), pools={"grid": (3, 1)})
    site.submit("reco", each([0]), straggle={0: FOR_EVER}, estimate_s=2)
    site.until(lambda: site.runs)
    (node := site.nodes.storage["s1"]).kill(site.now)
    cut_off(site, site.nodes.workers, ["s1"])
    site.wait(30)
    bring_back(site, node)
    cut_off(site, [it for it in site.nodes.workers if not it.running], [])
    site.wait(10)
    assert len(site.runs) == 1


def test_no_attempt_is_stopped_for_workers_that_have_yet_to_find_that_they_are_cut_off_too():
    def probe_if_asked(other, really, message, now):
        if isinstance(message, Directory) and all(node.doubted for node in message.nodes):
            other.send(Complaints(NODES, unreached=NODES))
        really(message, now)

    site, worker = stuck_attempt(max_running=1)
    for other in site.nodes.workers:
        other.receive = partial(probe_if_asked, other, other.receive)
    cut_off(site, [worker], NODES)
    site.wait(1_000)
    assert len(site.runs) == len(worker.running) == 1
    assert not any(node.doubted for node in site.engine._roster.directory.nodes)


@pytest.mark.parametrize("is_full", [True, False], ids=["full", "short_of_room"])
def test_a_worker_keeps_no_task_if_one_of_the_two_nodes_that_it_reaches_lacks_room(is_full):
    site, worker = stuck_attempt()
    cut_off(site, [worker], ["s1"])
    site.nodes.storage["s3"].send(OutputSpace(90, 100, is_full, not is_full))
    site.wait(200)
    site.submit("more", each(range(5)))
    site.until(lambda: site.ends.keys() == {"reco", "more"}, 1_000)
    assert [run.worker for run in site.runs].count(worker) == 1
    site.nodes.storage["s3"].send(OutputSpace(0, 100, False))
    site.submit("last", each(range(5)), seconds=200)
    site.until(lambda: worker.running, 1_000)


def test_a_task_whose_duplicate_is_cut_off_too_comes_to_the_last_worker():
    site, first = stuck_attempt(seconds=500)
    cut_off(site, [first], NODES)
    site.until(lambda: len(site.runs) == 2, 200)
    cut_off(site, [site.runs[1].worker], NODES)
    site.until(lambda: len({run.worker for run in site.runs}) == 3, 200)


@pytest.mark.parametrize(("count", "is_slow"), [(1, False), (1, True), (2, False)])
def test_a_worker_gets_no_task_if_it_misses_one_of_two_racks(count, is_slow):
    site = Site(tidy(20), shares=[10] * 4, pools={"grid": (4, 1)})
    for node, rack in zip(site.nodes.storage.values(), "aabb", strict=True):
        node.kill(site.now)
        node.rack = rack
        bring_back(site, node)
    unlucky = site.nodes.workers[:count]
    complain(site, unlucky, "s1", "s2") if is_slow else cut_off(site, unlucky, ["s1", "s2"])
    site.submit("reco", each(range(10)), seconds=200)
    site.finish()
    assert any(run.worker in unlucky for run in site.runs) == is_slow
    cut_off(site, unlucky, ["s1"])
    site.submit("more", each(range(10)), seconds=200)
    site.until(lambda: all(worker.running for worker in unlucky))


def hand_back_from(site, worker, node):
    def start(a, now, really=worker._start):
        if all(wanted.node != node for wanted in a.inputs):
            return really(a, now)
        names = a.attempt, a.campaign, a.task, a.revision
        return worker._news().ended.append(Ended(*names, 0, "returned", "out of reach"))

    worker._start = start
    cut_off(site, [worker], [node])


@pytest.mark.parametrize(
    "tasks", [each(range(120)), groups(range(120), 4), [[0, file] for file in range(1, 120)]]
)
def test_a_small_pool_that_misses_one_node_gets_its_inputs_on_the_others(tasks):
    site = Site(tidy(120), shares=(10, 10, 10), pools={"small": (1, 2), "grid": (4, 2)})
    hand_back_from(site, site.nodes.workers[0], "s1")
    site.submit("reco", tasks, seconds=200, pools=["small"])
    site.finish()
    assert set(site.reads.values()) == {1}
    assert site.ends["reco"] < 1.2 * 200 * len(tasks) / 2


def test_a_shared_input_is_not_moved_from_under_attempts_that_read_it_in_place():
    site = Site(tidy(40), shares=(10, 10, 10), pools={"small": (1, 2), "grid": (4, 2)})
    site.submit("long", [[0, 1], [0, 2]], seconds=5_000, pools=["grid"], in_place=True)
    site.until(lambda: len(site.runs) == 2)
    node = holder(site, 0)
    hand_back_from(site, site.nodes.workers[0], node.name)
    site.submit("cut", [[0, 3]], pools=["small"])
    site.wait(4_000)
    assert holder(site, 0) is node
    assert any("cut" in alarm for alarm in site.status().alarms)
    site.finish()
    assert set(site.reads.values()) == {1}


def test_it_is_moved_once_its_reader_in_place_has_committed():
    site = Site(tidy(40), shares=(10, 10, 10), pools={"small": (1, 2), "grid": (4, 2)})
    site.submit("other", [[0]], seconds=FOR_EVER, pools=["grid"])
    site.submit("long", [[0], [1]], seconds=[300, FOR_EVER], pools=["grid"], in_place=True)
    site.until(lambda: len(site.runs) == 3)
    hand_back_from(site, site.nodes.workers[0], holder(site, 0).name)
    site.submit("cut", [[0]], pools=["small"])
    site.until(lambda: "cut" in site.ends, 1_000)


@known("journal/bugs/moved-shared-input-stops-in-place-pools.md")
def test_a_pool_that_misses_a_node_does_not_wait_for_a_reader_in_place():
    site = Site(tidy(40), shares=(10, 10, 10), pools={"small": (1, 2), "grid": (4, 2)})
    site.submit("long", [[0]], seconds=FOR_EVER, pools=["grid"], in_place=True)
    site.wait(300)
    need(site.runs)
    hand_back_from(site, site.nodes.workers[0], holder(site, 0).name)
    site.submit("cut", [[0]], pools=["small"])
    site.wait(4_000)
    assert "cut" in site.ends


@known("no file is moved away to make room for a wanted one")
def test_it_does_so_even_if_the_others_are_full():
    for seed in range(8):  # whether the other nodes fill up depends on the order of the reads
        site = Site(tidy(120), shares=(13, 4, 3), pools={"small": (1, 2), "grid": (4, 2)})
        hand_back_from(site, site.nodes.workers[0], "s1")
        files = random.Random(seed).sample(range(60), 60)
        site.submit("reco", groups(files, 3), seconds=200, pools=["small"])
        site.wait(10_000)
        need(site.status().alarms or not site.status("reco").open)
        assert not site.status("reco").open
