"""Who is held to be at fault, from what the leader and the callers of a storage node see."""

from dataclasses import replace

import pytest

from carousel.protocol.storage import Complaints, Silence
from carousel.sim.scenario import Event
from tests.support.node_faults import bring_back, complain, holder
from tests.support.scheduler import Site, each, groups, tidy


def busy_site(tasks=None, workers=3):
    site = Site(tidy(600), shares=[20] * 6, drives=4, pools={"grid": (workers, 2)})
    site.submit("all", tasks or each(range(600)))
    site.until(lambda: site.status("all").committed > 20)
    return site


def states(site):
    return {node.name: node.state for node in site.status().storage if node.state != "up"}


@pytest.mark.parametrize("who", ["most workers", "tape"])
def test_a_node_that_fails_one_kind_of_caller_is_named_and_done_without(who):
    site = busy_site(groups(range(600), 3))
    callers = [site.nodes.tape] if who == "tape" else site.nodes.workers[:2]
    node = site.nodes.storage["s2"]
    its = {copy.file for copy in (*node.staged.values(), *node.arriving.values())}
    complain(site, callers, "s2")
    assert states(site) == {"s2": "away"}
    site.wait(10)
    (alarm,) = site.status().alarms
    assert "s2" in alarm and ("tape service" if who == "tape" else "grid-0, grid-1") in alarm
    site.finish("all")
    assert {file for file, reads in site.reads.items() if reads > 1} <= its
    site.wait(120)
    assert not node.staged, "promise 4 holds for a node that hears the leader"


def test_a_node_that_only_one_worker_cannot_reach_is_used_and_both_are_named():
    site = busy_site()
    complain(site, site.nodes.workers[:1], "s2")
    site.wait(10)
    (alarm,) = site.status().alarms
    assert not states(site) and "s2" in alarm and "grid-0" in alarm


def test_a_worker_that_faults_most_nodes_is_itself_at_fault():
    site = busy_site(workers=2)
    worker = site.nodes.workers[0]
    complain(site, [worker], "s1", "s2", "s3", "s4")
    began = site.now
    site.wait(200)
    assert not states(site) and "grid-0" in alarms_of(site)
    assert all(run.start_s < began + 25 for run in site.runs if run.worker is worker)
    complain(site, [worker])
    site.wait(100)
    assert worker.running and not alarms_of(site)


def alarms_of(site):
    return "\n".join(site.status().alarms)


def test_when_everyone_complains_of_everything_nobody_is_condemned():
    site = busy_site()
    complain(site, [*site.nodes.workers, site.nodes.tape], *site.nodes.storage)
    assert not states(site)
    site.finish()
    assert set(site.reads.values()) == {1}


def test_a_leader_that_hears_few_nodes_condemns_none():
    site = busy_site()
    for name in ("s1", "s2", "s3", "s4"):
        site.nodes.storage[name].send(Silence())
    site.wait(100)
    assert not states(site)


def test_complaints_never_leave_fewer_nodes_than_an_output_needs():
    site = Site(tidy(40), shares=[20] * 2)
    site.submit("all", each(range(40)))
    complain(site, site.nodes.workers, "s1")
    site.finish()


@pytest.mark.parametrize("fault", ["killed", "complained of"])
def test_a_fault_of_under_ten_seconds_has_no_file_read_again(fault):
    site = busy_site()
    node = site.nodes.storage["s2"]
    site.until(lambda: node.staged and not node.arriving)
    if fault == "killed":
        node.kill(site.now)
        site.wait(9.9)
        bring_back(site, node)
    else:
        complain(site, site.nodes.workers, "s2")
        site.wait(9.9)
        complain(site, site.nodes.workers)
    site.finish()
    assert set(site.reads.values()) == {1}


def test_the_copies_of_a_node_that_was_down_are_used_unless_they_were_read_again():
    site = Site(tidy(40), shares=[20] * 4)
    site.set_pool("grid", up=False)
    site.submit("all", each(range(40)))
    site.wait(1_000)
    node = holder(site, 0)
    kept = dict(node.staged)
    complain(site, [site.nodes.tape], node.name)
    site.wait(20)  # it is down, and the cartridges are still being mounted
    complain(site, [site.nodes.tape])
    site.wait(1_000)
    assert node.staged == kept and set(site.reads.values()) == {1}


def test_each_new_leader_goes_on_from_the_last_one_s_patience():
    site = busy_site(groups(range(600), 3))
    site.nodes.storage["s2"].kill(site.now)
    died = site.now
    site.wait(20)
    for _ in range(2):
        site.fail_over()
        began = site.now
        site.submit(f"at {began}".replace(" ", ""), each([599]))
        assert site.now - began <= 4
        site.wait(15)
    site.until(lambda: states(site) == {"s2": "written_off"}, within_s=died + 80 - site.now)
    site.finish("all")


def test_the_readers_of_a_hot_file_go_on_from_the_workers_caches():
    site = busy_site([[0, file] for file in range(1, 600)])
    site.engine.context.durations = replace(site.engine.context.durations, down_s=200)
    complain(site, site.nodes.workers, holder(site, 0).name)
    site.wait(50)
    before = site.status("all").committed
    site.wait(100)
    assert site.status("all").committed > before + 10 and site.reads[0] == 1
    site.finish("all")
    assert site.reads[0] == 2


def test_the_outputs_of_a_node_that_fails_its_callers_for_long_are_copied_elsewhere():
    site = Site(tidy(40), shares=[20] * 4)
    site.submit("all", each(range(40)))
    site.finish()
    hung, *others = site.nodes.storage.values()
    complain(site, site.nodes.workers, hung.name)
    hung.reachable = False
    site.wait(50)
    assert sum(len(node.outputs) for node in others) < 80
    site.wait(50)
    assert sum(len(node.outputs) for node in others) == 80


def test_a_failing_campaign_that_loses_its_hot_file_reads_it_again_to_be_probed():
    events = [Event(kind="campaign_broken", campaign="all", from_s=0, to_s=3_000)]
    site = Site(tidy(200), shares=[10] * 4, events=events)
    site.submit("all", [[0, file] for file in range(1, 200)])
    site.wait(2_000)
    assert site.status("all").why.limit == "breaker"
    holder(site, 0).lose([c for c, it in holder(site, 0).staged.items() if it.file == 0], site.now)
    site.finish()


@pytest.mark.parametrize(("how", "away_s"), [("stop", 59), ("kill", 34)])
def test_a_node_is_awaited_for_its_grace_if_it_stopped_in_order_or_else_for_a_mount(how, away_s):
    site = busy_site(groups(range(600), 3))
    for node in site.nodes.storage.values():
        site.until(lambda node=node: node.staged and not node.arriving)
        getattr(node, how)(site.now)
        site.wait(away_s)
        assert not any(each.given_up for each in site.engine.context.nodes)
        bring_back(site, node)
        complain(site, site.nodes.workers, *[node.name] * (how == "stop"))  # their probes lag
        complain(site, site.nodes.workers)
    site.fail_over()
    site.finish()
    assert set(site.reads.values()) == {1}


def test_a_node_that_stopped_in_order_and_stays_away_is_written_off():
    site = busy_site()
    site.nodes.storage["s2"].stop(site.now)
    site.wait(61)
    assert states(site) == {"s2": "written_off"}
    site.finish("all")


def test_a_node_that_is_slow_only_under_load_is_named_and_tried_ever_more_seldom():
    site = busy_site()
    began, tries = site.now, []
    while site.now < began + 300:
        complain(site, site.nodes.workers, "s2")
        site.wait(1.5)
        complain(site, site.nodes.workers)
        while states(site):
            site.wait(0.5)
        tries.append(site.now)
        site.wait(4)
        assert len(tries) == 1 or "s2 is too slow for the workers" in alarms_of(site)
    assert tries[1] + 4 < began + 15 and len(tries) < 10
    site.wait(5)
    assert not states(site) and not alarms_of(site)


@pytest.mark.parametrize("who", ["worker", "tape"])
def test_a_caller_whose_secrets_are_refused_is_not_said_to_meet_slow_nodes(who):
    site = busy_site()
    caller = site.nodes.workers[0] if who == "worker" else site.nodes.tape
    caller.send(Complaints([node.name for node in site.catalog.site.nodes], distrust=True))
    site.wait(30)
    assert "token or certificate" in alarms_of(site) and "too slow" not in alarms_of(site)


def test_a_worker_whose_disk_hangs_is_named_and_gets_no_tasks():
    site = busy_site()
    worker, began = site.nodes.workers[0], site.now
    worker.send(Complaints([], own_disk=True))
    site.wait(200)
    assert "the scratch disk hangs for the workers on 1 host (grid-0)" in alarms_of(site)
    assert all(run.start_s < began + 25 for run in site.runs if run.worker is worker)
    complain(site, [worker])
    site.wait(100)
    assert worker.running and not alarms_of(site)


def test_a_brief_loss_of_a_node_and_the_leader_costs_no_read_where_a_mount_takes_longer():
    site = busy_site()
    node = site.nodes.storage["s2"]
    site.until(lambda: node.staged and not node.arriving)
    node.kill(site.now)
    site.fail_over()
    site.wait(6.9)
    bring_back(site, node)
    site.finish()
    assert set(site.reads.values()) == {1}


def test_a_file_that_becomes_hot_while_its_node_restarts_is_run_from_the_caches_too():
    site = Site(tidy(40), shares=[20] * 4)
    site.submit("one", each([0]), seconds=5_000)
    site.until(lambda: site.runs)
    holder(site, 0).stop(site.now)
    site.wait(1)
    site.submit("hot", [[0, file] for file in range(1, 20)])
    assert site.engine.scheduler.buffer.servable[0]
    site.finish("hot")
