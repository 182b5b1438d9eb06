"""Leaders, storage nodes and tapes that fail. tests/sim mixes all these at random."""

from collections import Counter

import pytest

from carousel.core.tasks import queues
from carousel.protocol.base import EPOCH_SHIFT
from carousel.protocol.storage import Copy, StorageHello
from carousel.protocol.tape import ReadFailure
from tests.support.node_faults import spoil_reads
from tests.support.scheduler import FOR_GOOD, Site, each, groups, inventory, tidy


@pytest.mark.parametrize("width", [1, 3])
def test_failovers_recall_no_file_again_repeat_no_attempt_and_cost_no_mount(width):
    site = Site(tidy(300, 30), shares=(40, 40, 40))
    site.submit("all", groups(range(300), width), seconds=50)
    for _ in range(12):
        site.wait(113)
        site.fail_over()
    site.finish()
    assert set(site.reads.values()) == {1}
    assert set(Counter(run.attempt.task for run in site.runs).values()) == {1}
    assert len(site.mounts) == 10


def test_a_new_leader_finishes_in_the_least_buffer_that_was_accepted():
    site = Site(inventory([file % 7 for file in range(120)]), shares=(9,))
    site.submit("fours", groups(range(120), 4))
    site.submit("sixes", groups(range(120), 6))
    while any(campaign.unfinished for campaign in site.catalog.campaigns):
        assert site.now < 50_000
        site.wait(77)
        site.fail_over()


def test_a_storage_node_that_restarts_costs_no_read():
    site = Site(tidy(200))
    site.submit("all", each(range(200)), seconds=100)
    site.wait(400)
    node = site.nodes.storage["s1"]
    kept = {copy.file for copy in node.staged.values()}
    node.kill(site.now)
    site.wait(20)
    node.restart(site.now)
    site.dial()
    site.finish()
    assert kept and all(site.reads[file] == 1 for file in kept)


@pytest.mark.parametrize("width", [1, 4])
def test_the_files_of_a_lost_node_are_read_again_and_its_old_copies_go_when_it_returns(width):
    site = Site(tidy(200), pools={"grid": (1, 2)})
    site.submit("all", groups(range(200), width), seconds=30 * width)
    site.wait(400)
    node = site.nodes.storage["s1"]
    assert len(node.staged) > 2
    node.kill(site.now)
    site.finish("all")
    assert max(site.reads.values()) == 2
    node.restart(site.now)
    site.dial()
    site.finish()


def test_a_library_that_forgets_its_queue_is_asked_again():
    site = Site(tidy(200))
    site.submit("all", groups(range(200), 2))
    site.wait(305)
    site.nodes.tape.kill(site.now)
    site.wait(50)
    assert site.status("all").why.limit in ("drives", "none")
    site.nodes.tape.restart(site.now)
    site.dial()
    site.finish()
    assert set(site.reads.values()) == {1} and site.status().buffer.staged_bytes == 0


def test_a_bad_read_is_tried_on_another_mount():
    site = Site(tidy(40))
    site.submit("all", each(range(40)))
    spoil_reads(site, 5, times=2)
    site.finish()
    assert Counter(cartridge for cartridge, *_ in site.mounts) == {"T0": 3, "T1": 1}


def test_one_bad_read_in_a_task_costs_one_mount_for_all_its_inputs():
    site = Site(tidy(40))
    site.submit("all", groups(range(40), 20))
    site.nodes.tape.bad_files.add(21)
    site.until(lambda: site.engine.scheduler.media.faults)
    site.nodes.tape.bad_files.clear()
    site.finish()
    assert Counter(cartridge for cartridge, *_ in site.mounts) == {"T0": 1, "T1": 2}


def test_a_file_that_cannot_be_read_holds_only_its_tasks_and_they_stage_no_more():
    site = Site(tidy(110))
    site.submit("all", groups(range(100), 20))
    site.nodes.tape.bad_files.add(21)
    site.until(lambda: site.status("all").state == "held")
    status = site.status("all")
    assert (status.committed, status.unreadable, status.why.limit) == (4, 1, "cartridge")
    assert "/raw/21 cannot be read from T1" in status.why.message
    assert "the next try is in" in site.engine.scheduler.file_story(21)
    assert not site.reads.keys() & set(range(30, 40))
    site.submit("late", [[21, *range(100, 110)]])
    site.wait(5_000)
    assert site.status("late").unreadable == 1
    read = set(site.reads)
    site.wait(100_000)
    assert set(site.reads) == read < set(range(110))
    site.nodes.tape.bad_files.clear()
    site.tell("all", "retry")
    site.finish()


def test_an_unreadable_cartridge_gives_way_to_second_copies_where_there_are_some():
    seconds = ["SPARE" if file < 10 else None for file in range(60)]
    site = Site(inventory([file // 20 for file in range(60)], seconds=seconds))
    site.nodes.tape.drives.unreadable.add("T0")
    site.submit("all", each(range(60)))
    site.until(lambda: site.status("all").state == "held")
    assert site.reads.keys() == {*range(10), *range(20, 60)}
    assert site.status("all").unreadable == 10 and "T0" in site.status().tape.held_cartridges
    site.nodes.tape.drives.unreadable.clear()
    site.tell("all", "retry")
    site.finish()


def test_a_full_output_area_stops_dispatch_and_uses_no_retry():
    site = Site(tidy(100))
    site.submit("all", each(range(100)), retries=0)
    for name in ("s1", "s2"):
        site.nodes.storage[name].set_full(True)
    site.wait(1_000)
    assert not site.runs and site.status("all").why.limit == "outputs"
    site.nodes.storage["s1"].set_full(False)
    site.finish()


def test_a_cartridge_that_fails_to_mount_now_and_then_is_not_given_up():
    site = Site(tidy(40, 40), drives=1)
    unreadable = site.nodes.tape.drives.unreadable
    site.submit("all", each(range(40)))
    for file in (5, 15, 25):
        spoil_reads(site, file, times=1)
        unreadable.add("T0")
        mounts = len(site.mounts) + 2
        site.until(lambda mounts=mounts: len(site.mounts) >= mounts)
        unreadable.clear()
    site.finish()
    assert len(site.mounts) == 7


def test_a_new_leader_keeps_a_staged_copy_rather_than_a_read_of_the_same_file():
    site = Site(tidy(40), drives=1)
    site.set_pool("grid", up=False)
    site.submit("all", each(range(40)))
    site.wait(45)
    queued = site.nodes.tape.drives.visits()[0].reads[-1]
    node = next(node for node in site.nodes.storage.values() if node.name != queued.node)
    node.staged[1] = Copy(1, queued.file, queued.size)  # its delete was lost with an old leader
    node.used_bytes += queued.size
    node.alive = False
    site.fail_over(gap_s=0)
    site.wait(1)
    node.alive = True
    site.dial()
    site.wait(200)
    assert 1 in node.staged and queued.file not in site.reads
    site.set_pool("grid", up=True)
    site.finish()


def test_a_worker_that_keeps_changing_its_link_does_not_keep_a_new_leader_waiting():
    site = Site(tidy(10), shares=(40, 40, 40), pools={"grid": (2, 1)})
    site.submit("all", groups(range(10), 1), seconds=500)
    site.until(lambda: site.status("all").ready >= 6)
    site.fail_over(gap_s=2_000)  # the workers have run dry, and all that is left is staged
    context = site.engine.context
    grace_s = context.durations.worker_grace_s
    for _ in range(6):
        site.wait(grace_s / 12)
        site.nodes.workers[0].disconnect()
        site.dial()
    assert any(run.attempt.attempt >> EPOCH_SHIFT == context.epoch for run in site.runs)


def test_a_read_that_one_step_hears_of_as_broken_and_as_queued_is_settled_once():
    site = Site(tidy(40), drives=1)
    site.submit("all", each(range(40)))
    tape = site.nodes.tape
    site.until(lambda: tape.reading)
    site.wait(1)
    (read,) = tape.reading.values()
    site.nodes.storage[read.node].lose([read.copy], site.now)
    tape.disconnect()
    site.dial()
    tape.drives.fail(site.now, tape.drives.visit_in(0), ReadFailure(read.copy, "media", "short"))
    site.finish()
    assert site.status("all").committed == 40


@pytest.mark.parametrize("wide", [False, True])
@pytest.mark.parametrize("late", [False, True])
def test_a_new_leader_knows_what_held_tasks_keep_though_nothing_runs(monkeypatch, wide, late):
    monkeypatch.setattr(queues, "WIDE_READERS", 0 if wide else 64)
    site = Site(tidy(4))
    site.submit("bad", each(range(4)), fails=dict.fromkeys(range(4), FOR_GOOD), retries=0)
    site.wait(3_000)
    before = site.status("bad").why.message
    assert "is kept for" in before and not before.startswith("0 B")
    site.fail_over()
    if late:  # the nodes come after the workers
        hellos, receive = [], site.engine.receive

        def held_back(now, peer, messages):
            if isinstance(messages[0], StorageHello) or peer in dict(hellos):
                hellos.append((peer, messages))
            else:
                receive(now, peer, messages)

        site.engine.receive = held_back
        site.until(lambda: not site.engine.scheduler.awaits_workers)
        site.wait(500)
        del site.engine.receive
        for hello in hellos:
            receive(site.now, *hello)
    site.wait(500)
    assert site.status("bad").why.message == before


def test_reads_that_a_lost_node_missed_are_made_before_their_cartridge_is_unmounted():
    site = Site(tidy(480, 120), shares=(40,) * 4, pools={"grid": (4, 8)})
    site.submit("all", each(range(480)))
    site.wait(400)
    site.nodes.storage["s1"].kill(site.now)
    site.finish("all")
    assert len(site.mounts) == 4
