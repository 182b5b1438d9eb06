"""A storage node or a worker that is out of reach holds up only what needs it."""

from dataclasses import replace

import pytest

from carousel.core.durations import Durations
from carousel.core.peers.presence import Kind
from carousel.core.tasks.blame import PATIENCE_RUNS
from carousel.protocol.commands import ChangeNode
from carousel.protocol.relay import Detour
from carousel.protocol.storage import Barrier, Delete, Silence
from carousel.sim.scenario import Event
from tests.support.node_faults import (
    GRACE_S,
    bring_back,
    four_nodes,
    holder,
    lose_a_delete,
    stage_one_file,
)
from tests.support.scheduler import Site, each, groups, tidy

FENCE_S = Durations().fence_s


@pytest.mark.parametrize("fault", [stage_one_file, lose_a_delete])
def test_a_campaign_starts_and_ends_while_a_node_that_it_does_not_need_is_away(fault):
    site = four_nodes(100)
    fault(site).kill(site.now)
    began = site.now
    site.submit("other", each(range(1, 100)))
    assert site.now == began
    site.finish("other")
    assert site.now < began + GRACE_S


def test_a_file_released_while_its_node_is_away_can_be_claimed_again_and_is_kept():
    site = four_nodes(10)
    node = stage_one_file(site)
    node.kill(site.now)
    site.finish("first")
    began = site.now
    site.submit("second", each(range(10)))
    site.until(lambda: site.status("second").committed == 9)
    assert site.now < began + GRACE_S
    bring_back(site, node)
    site.finish()
    assert site.reads[0] == 1


def test_a_file_released_while_its_node_is_away_goes_when_the_node_is_back():
    site = four_nodes(10)
    node = stage_one_file(site)
    node.kill(site.now)
    site.finish("first")
    bring_back(site, node)
    site.wait(1)
    assert not node.staged


def test_a_leader_that_is_deposed_and_does_not_know_it_deletes_nothing():
    """Its successor may have accepted new claims, and the node has heard of no successor."""
    site = four_nodes(10)
    node = stage_one_file(site)
    site.engine.receive(site.now, node.peer, [Silence()])
    site.finish("first")
    site.wait(1)
    assert holder(site, 0) is node
    site.depose()
    site.engine.receive(site.now, node.peer, [Silence(over=True)])
    site.wait(10)
    assert holder(site, 0) is node


def test_a_campaign_that_reads_a_file_with_an_unanswered_delete_waits_for_its_write_off():
    site = four_nodes(10)
    node = lose_a_delete(site)
    request = site.offer("second", each(range(10)))
    facts = site.engine.context.nodes[site.catalog.node_ids[node.name]].facts
    site.wait(FENCE_S - 0.1)
    assert facts.deletes_written_off_at is None
    assert request not in site.replies and len(site.runs) == 1
    assert site.status("second").why.blockers == [node.name]
    site.until(lambda: request in site.replies, within_s=0.2)
    assert facts.deletes_written_off_at == site.now and facts.standing == "good"
    began = site.now
    site.submit("third", each([0]))
    assert site.now == began
    site.finish("second")


@pytest.mark.parametrize("first", [200, 1], ids=["other files", "the same files"])
def test_a_campaign_that_waits_to_start_does_not_stop_one_that_runs(first):
    """Its node seems well to all, and only never answers."""
    site = four_nodes(400)
    node = stage_one_file(site)
    receive = node.receive
    node.receive = lambda m, now: isinstance(m, Delete | Barrier) or receive(m, now)
    site.finish("first")
    site.command(ChangeNode(node=node.name, verb="drain"))
    request = site.offer("waiting", each(range(200)))
    site.wait(GRACE_S)
    assert request not in site.replies and site.status("waiting").why.blockers == [node.name]
    assert any(node.name in alarm and "waiting" in alarm for alarm in site.status().alarms)
    node.kill(site.now)
    site.submit("other", each(range(first, first + 200)))
    site.finish("other", "waiting")
    assert "queued" not in site.replies[request].message


def test_a_new_leader_writes_off_the_deletes_that_it_cannot_know():
    """A submission also waits for the first plan. Only the fence holds back a retry."""
    site = four_nodes(10)
    node = stage_one_file(site)
    node.receive = lambda *_: None
    site.tell("first", "abandon", [0])
    node.kill(site.now)
    site.fail_over()
    began = site.now
    site.tell("first", "retry", [0])
    assert site.now == began + FENCE_S


def test_the_readers_of_a_hot_file_that_is_away_do_not_fill_the_buffer():
    site = four_nodes(400, grace_s=10 * GRACE_S)
    site.submit("hot", [[0, file] for file in range(1, 200)])
    site.submit("other", each(range(200, 400)))
    site.until(lambda: site.status("hot").committed)
    node = holder(site, 0)
    stranded = sum(copy.file >= 200 for copy in node.staged.values())
    node.kill(site.now)
    site.until(lambda: site.status("other").committed >= 200 - stranded, within_s=GRACE_S - 1)
    site.until(lambda: not site.status("hot").running)
    assert site.status("hot").why.blockers == [node.name]
    bring_back(site, node)
    site.finish()


def test_a_hot_file_is_read_again_before_its_node_is_written_off_but_not_for_a_restart():
    site = four_nodes(400, down_share=1 / 6)
    site.submit("hot", [[0, file] for file in range(1, 400)])
    site.until(lambda: site.status("hot").committed)
    node = holder(site, 0)
    for away_s, reads in ((GRACE_S / 8, 1), (GRACE_S / 4, 2)):
        node.kill(site.now)
        site.wait(away_s)
        assert site.reads[0] == reads
        bring_back(site, node)
        site.wait(100)
    assert holder(site, 0) is not node
    site.finish()
    assert site.reads[0] == 2


def test_tasks_that_wait_for_a_node_do_not_stop_those_that_share_their_files():
    site = four_nodes(600, 30, 10 * GRACE_S, per_cartridge=50, drives=4, pools={"grid": (2, 8)})
    site.submit("fours", groups(range(600), 4), seconds=200)
    site.submit("ones", each(range(600)))
    site.wait(600)
    node = site.nodes.storage["s1"]
    node.kill(site.now)
    site.wait(2 * GRACE_S)
    assert site.status("ones").committed >= 600 - len(node.staged)


def mute(site, node):
    """Only the leader is out of its reach, and finds that out late."""
    node.send = node.receive = lambda *_: None
    site.wait(100)
    node.disconnect()


def test_a_buffer_that_drains_for_a_new_plan_does_not_wait_for_an_absent_node():
    site = four_nodes(100)
    site.submit("all", each(range(100)))
    site.wait(150)
    node = site.nodes.storage["s1"]
    site.until(lambda: node.staged)
    mute(site, node)
    scheduler = site.engine.scheduler
    assert scheduler.buffer.deleting
    scheduler.steering.frozen = True
    site.wait(GRACE_S / 2)
    assert site.status("all").committed >= 100 - len(node.staged)


def test_reads_that_an_absent_node_never_reported_are_not_said_to_stop_the_tape():
    site = four_nodes(100)
    site.submit("all", each(range(100)))
    site.wait(150)
    mute(site, site.nodes.storage["s1"])
    site.wait(GRACE_S * 0.9)
    (alarm,) = site.status().alarms
    assert alarm.startswith("a read that may be lost waits for storage node s1")


def test_a_hot_file_whose_arrival_was_never_reported_is_read_again_too():
    site = four_nodes(200, down_share=1 / 6)
    site.submit("hot", [[0, file] for file in range(1, 200)])
    site.until(lambda: 0 in site.engine.scheduler.buffer.by_file)
    mute(site, site.nodes.storage[site.engine.scheduler.buffer.by_file[0].store.name])
    site.wait(GRACE_S / 2)
    assert site.reads[0] == 2 and site.status("hot").committed


def test_a_claimed_copy_that_an_old_disk_brings_back_before_its_delete_is_answered_is_kept():
    site = four_nodes(1)
    site.submit("one", each([0]), seconds=1_000)
    site.until(lambda: site.status("one").running)
    node = holder(site, 0)
    staged, used_bytes = dict(node.staged), node.used_bytes
    node.kill(site.now)
    node.lose(list(staged), site.now)
    node.restart(site.now)
    node.receive = lambda *_: None
    site.dial()
    site.wait(0.1)
    node.kill(site.now)
    del node.receive
    node.staged, node.used_bytes = dict(staged), used_bytes
    node.restart(site.now)
    site.dial()
    site.wait(0.1)
    assert node.staged == staged
    site.finish()


def pause(worker):
    """Its connection stays open, but it does nothing and says nothing."""
    worker.receive = worker.finish = lambda *_: None


def test_the_attempts_of_a_paused_worker_run_elsewhere_long_before_it_is_lost():
    site = Site(tidy(400), shares=(10, 10, 10), drives=8, pools={"grid": (2, 16)})
    site.submit("all", each(range(400)))
    site.until(lambda: site.status("all").committed > 100)
    worker = site.nodes.workers[0]
    pause(worker)
    paused_at, held = site.now, [run.attempt.task for run in worker.running.values()]
    site.wait(4 * 20)
    state = site.catalog.campaign("all").state
    assert len(held) > 4 and state[held].all()
    site.finish()
    assert site.now < paused_at + 1_000


def detoured():
    """A worker that is no longer heard, and whose link is known to be why."""
    site = Site(tidy(400), shares=(20, 20, 20), drives=8, pools={"grid": (3, 8)})
    context = site.engine.context
    context.durations = replace(
        context.durations, worker_grace_s=400, detour_s=200, late_answer_s=100
    )
    site.submit("all", each(range(400)))
    site.until(lambda: site.status("all").committed > 100)
    worker = site.nodes.workers[0]
    worker.send(Detour())
    worker.send = lambda message: None
    assert worker.running
    return site, worker


def repeats(site):
    return len(site.runs) - len({run.attempt.task for run in site.runs})


@pytest.mark.parametrize("closed", [False, True])
def test_no_attempt_is_repeated_while_its_worker_looks_for_a_new_link(closed):
    site, worker = detoured()
    if closed:
        worker.disconnect()
    site.wait(190)
    worker.disconnect()
    del worker.send
    site.dial()
    site.finish()
    assert not repeats(site)


def test_a_worker_that_finds_no_new_link_is_excused_only_once():
    site, worker = detoured()
    held = [run.attempt.task for run in worker.running.values()]
    site.wait(190)
    type(worker).send(worker, Detour())
    site.wait(100)
    assert site.catalog.campaign("all").state[held].all()


def test_a_worker_that_is_heard_again_has_no_excuse():
    site, worker = detoured()
    del worker.send
    site.wait(25)
    pause(worker)
    assert worker.running
    site.wait(150)
    assert repeats(site)


@pytest.mark.parametrize("between_links", [False, True])
def test_a_hello_that_a_relay_delivers_late_changes_nothing(between_links):
    site = Site(tidy(400), shares=(20, 20, 20), drives=8, pools={"grid": (3, 8)})
    site.submit("all", each(range(400)))
    site.until(lambda: site.status("all").committed > 100)
    worker, stuck = site.nodes.workers[0], []
    worker.send = stuck.append
    worker.greet(site.now)
    del worker.send
    worker.disconnect()
    site.dial()
    site.wait(30)
    if between_links:
        worker.disconnect()
        site.wait(1)
    link = worker.peer
    site.engine.receive(site.now, 10**9, stuck)
    site.wait(1)
    assert worker.peer == link
    site.engine.gone(site.now, 10**9)
    site.dial()
    site.finish()
    assert not repeats(site)


def test_a_link_whose_hello_was_overtaken_by_one_that_has_ended_is_closed():
    """Left open, it would get no tasks, and its worker would never dial again."""
    site = Site(tidy(1), pools={"grid": (1, 1)})
    worker, stuck = site.nodes.workers[0], []
    worker.send = stuck.append
    worker.greet(site.now)
    del worker.send
    worker.disconnect()
    site.wait(1)
    site.dial()
    site.engine.receive(site.now, worker.peer + 1, stuck)
    site.engine.gone(site.now, worker.peer + 1)
    site.wait(1)
    assert not worker.peer


def test_a_worker_that_has_gone_for_good_is_forgotten():
    site = Site(tidy(1))
    site.set_pool("grid", False)
    site.wait(2 * site.engine.context.durations.worker_grace_s)
    assert not site.engine.context.presences.of[Kind.WORKER]


def test_slow_workers_that_answer_get_only_the_usual_few_duplicates():
    slow = [Event(kind="pool_slow", pool="slow", factor=10, from_s=300, to_s=100_000)]
    pools = {"grid": (1, 40), "slow": (20, 1)}
    site = Site(tidy(600), shares=(40, 40, 40), drives=30, pools=pools, events=slow)
    site.submit("all", each(range(600)))
    site.wait(300 + 60)
    assert repeats(site) <= 4


def test_nothing_is_duplicated_for_silence_when_most_workers_are_silent():
    site = Site(tidy(400), shares=(10, 10, 10), drives=8, pools={"grid": (4, 4)})
    site.submit("all", each(range(400)))
    site.until(lambda: site.status("all").committed > 100)
    for worker in site.nodes.workers[:3]:
        pause(worker)
    site.wait(100)
    assert all(w.usable for w in site.engine.scheduler.workforce.pools["grid"].workers.values())


def bad_host_and_five_campaigns():
    site = Site(tidy(1_000), shares=(40, 40, 40), drives=8, pools={"grid": (2, 8)})
    for number in range(5):
        site.submit(f"c{number}", each(range(1_000)))
    site.wait(200)
    worker = site.nodes.workers[0]
    worker.faulty = True
    return site, worker, site.engine.scheduler.workforce.hosts[worker.host].barred


def test_a_host_s_first_bar_from_a_campaign_is_short_whatever_others_have_barred_it(monkeypatch):
    site, _, bars = bad_host_and_five_campaigns()
    first_s, bar = {}, site.engine.scheduler.blame._bar

    def noted_bar(queue, host):
        """A breaker that trips may lift a bar within the step that set it."""
        bar(queue, host)
        first_s.setdefault(queue.id, bars[queue.id] - site.now)

    monkeypatch.setattr(site.engine.scheduler.blame, "_bar", noted_bar)
    site.until(lambda: len(first_s) == 5)
    assert list(first_s.values()) == pytest.approx([PATIENCE_RUNS * 20] * 5)


@pytest.mark.parametrize("fault", [pause, lambda worker: worker.kill(0)])
def test_a_long_bar_ends_when_no_other_host_is_left(fault):
    site, worker, bars = bad_host_and_five_campaigns()
    site.until(lambda: len(bars) == 5 and min(bars.values()) > site.now + 500)
    worker.faulty = False
    fault(site.nodes.workers[1])
    before = sum(site.fates[f"c{number}", "committed"] for number in range(5))
    site.wait(2 * PATIENCE_RUNS * 20)
    assert sum(site.fates[f"c{number}", "committed"] for number in range(5)) > before


def test_a_drain_does_without_no_copy_on_the_word_of_a_holder_that_is_away():
    site = four_nodes(40)
    site.submit("all", each(range(40)))
    site.finish()
    nodes = site.nodes.storage
    shared = nodes["s1"].outputs.keys() & nodes["s2"].outputs.keys()
    nodes["s2"].kill(site.now)
    nodes["s2"].outputs.clear()
    site.command(ChangeNode(node="s1", verb="drain"))
    site.wait(GRACE_S / 2)
    campaign, s1 = site.catalog.campaign("all"), site.catalog.node_ids["s1"]
    assert shared and set(campaign.attempt[(campaign.holders == s1).any(axis=1)].tolist()) == shared
    assert shared <= nodes["s1"].outputs.keys()
    site.until(lambda: not site.engine.outputs.holds_outputs(s1))
    assert len(nodes["s3"].outputs) == len(nodes["s4"].outputs) == 40


def hush(site, node, seconds):
    """For so long the node hears, says and serves nothing, and keeps its connection."""
    unheard = []
    node.send(Silence())
    node.receive, node.reachable = lambda message, now: unheard.append(message), False
    site.wait(seconds)
    del node.receive
    node.reachable = True
    node.send(Silence(over=True))
    for message in unheard:
        node.receive(message, site.now)


def test_nothing_is_asked_of_a_silent_node_and_the_rest_of_the_campaign_ends():
    site = four_nodes(200, pools={"grid": (1, 1)}, down_share=200)
    site.submit("all", each(range(200)))
    node = site.nodes.storage["s2"]
    site.until(lambda: len(node.staged) >= 3 and not node.arriving)
    site.tell("all", "pause")
    site.wait(100)
    site.tell("all", "resume")
    stranded = len(node.staged)
    hush(site, node, 100 * GRACE_S)
    status = site.status("all")
    assert 0 < status.open <= stranded
    assert status.failures <= 1  # the attempt that was waiting on the worker
    assert status.why.blockers == ["s2"] and "silent" in status.why.message
    site.finish()
    assert set(site.reads.values()) == {1}


def test_a_silence_shorter_than_a_mount_costs_no_mount():
    site = four_nodes(40, share=100)
    site.submit("all", each(range(40)))
    site.wait(1)  # reads are on order, and the drives are mounting
    hush(site, site.nodes.storage["s2"], 20)
    site.finish()
    assert len(site.mounts) == 2


def test_a_longer_silence_takes_the_nodes_reads_back_before_a_drive_comes_to_them():
    site = four_nodes(40, share=100)
    site.submit("all", each(range(40)))
    site.wait(1)
    site.nodes.storage["s2"].send(Silence())
    site.wait(36)
    queued = [read for visit in site.nodes.tape.drives.visits() for read in visit.reads[1:]]
    assert {read.node for read in queued} == {"s1", "s3", "s4"}


def test_a_file_released_while_its_node_is_silent_is_deleted_only_when_the_node_wakes():
    site = four_nodes(10)
    node = stage_one_file(site)
    node.send(Silence())
    site.finish("first")
    assert node.staged and not site.engine.scheduler.buffer.deleting
    node.send(Silence(over=True))
    site.wait(1)
    assert not node.staged


def test_a_hot_file_on_a_silent_node_is_read_again_once_that_is_down():
    site = four_nodes(400, down_share=1 / 12)
    site.submit("hot", [[0, file] for file in range(1, 400)])
    site.until(lambda: site.status("hot").committed)
    node = holder(site, 0)
    link = node.peer
    hush(site, node, GRACE_S / 16)
    site.wait(100)
    assert (site.reads[0], node.peer) == (1, link)
    node.send(Silence())
    node.receive, node.alive, node.reachable = lambda *_: None, False, False
    site.wait(GRACE_S / 8)
    assert site.reads[0] == 2
    del node.receive
    node.alive = node.reachable = True
    node.send(Silence(over=True))
    site.finish()
    assert site.reads[0] == 2 and not node.used_bytes
