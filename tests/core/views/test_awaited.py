"""A campaign that cannot go on is told whom it waits for, however busy the site is."""

from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from carousel.client.waiting import behind_held
from carousel.coordinator.survey import Survey
from carousel.core.campaigns.intake import Candidate
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.records import Patterns
from carousel.core.recall.report import Cause
from carousel.core.recall.steering.needs import Refusal
from carousel.protocol.commands import HoldCartridge, SetGroup, SetHook
from carousel.protocol.worker import Ended, Report
from tests.support.deliveries import Delivering
from tests.support.expected_failures import need
from tests.support.productions import Works
from tests.support.scheduler import FOR_GOOD, Site, each, groups, task_table, tidy

BY_INPUT = {"group_by": "input"}


def busy_site():
    site = Works(700)
    site.head("production", each(range(300, 700)), max_running=1)
    return site


def stall(site, name):
    (alarm,) = [it for it in site.status().alarm_details if it.key == ("campaign_stalled", name)]
    assert site.status(name).forecast_at is None
    return alarm


def laden(site, name="reco"):
    """Every third file is bad, so held tasks come to pin over a third of the buffer."""
    site.head(name, each(range(200)), fails=dict.fromkeys(range(2, 200, 3), FOR_GOOD), retries=0)


def heard(site, seconds=30):
    """Return the alarms that each hook is told of, as kinds and subjects."""
    survey, notices = Survey(site.engine), site.engine.notices
    for _ in range(seconds):
        site.wait(1)
        notices.review(survey.status(()), survey.unlisted.values())
    return {name: [it.alarm.key for it in hook.queue] for name, hook in notices.hooks.items()}


def add_hooks(site, campaign):
    site.command(SetHook(name="own", program=["true"], campaign=campaign, on=["alarms"]))
    site.command(SetHook(name="shift", program=["true"], on=["alarms"]))


@pytest.mark.parametrize("reading", [BY_INPUT, {"with_raw": True}])
def test_a_wait_ends_once_held_tasks_keep_all_further_files_out(reading):
    site = Works(200)
    laden(site)
    site.step("skim", "reco", reading)
    site.wait(3_000)
    assert site.status("reco").open
    assert [row.ending for row in site.status().campaigns] == ["held", "held"]
    site.tell("reco", "defer")
    assert site.status("reco").ending is None


def test_a_wait_ends_once_a_steps_held_tasks_keep_its_parents_files_out():
    site, bad = Works(300), dict.fromkeys(range(2, 300, 3), FOR_GOOD)
    site.head("reco")
    site.step("skim", "reco", {"with_raw": True}, fails=bad, retries=0)
    site.wait(6_000)
    assert site.status("reco").open
    assert [row.ending for row in site.status().campaigns] == ["held", "held"]


def test_a_wait_ends_once_a_steps_held_tasks_keep_all_the_outputs_that_may_wait():
    site, bad = Works(300, shares=(300, 300, 300)), dict.fromkeys(range(2, 200, 3), FOR_GOOD)
    for node in site.nodes.storage.values():
        node.output_limit_bytes = 60
        node.set_full(False)
    site.head("other", each(range(200, 300)), intermediate=True, max_running=1)
    site.step("its-step", "other", BY_INPUT)
    site.head("reco", each(range(200)), intermediate=True)
    site.step("skim", "reco", BY_INPUT, fails=bad, retries=0)
    while not site.status("reco").ending:
        assert site.now < 6_000
        site.wait(100)
    ended = site.status("reco")
    site.wait(3_000)
    assert ended.open and ended.committed == site.status("reco").committed
    assert site.status("skim").ending == "held"


def test_a_wait_for_a_held_campaign_does_not_hang_on_one_that_is_queued_behind_it():
    site = Works(20)
    site.command(SetGroup(name="students", campaigns=1))
    site.join("ann", "students")
    site.submit_as("ann", "first", each(range(10)), fails={3: FOR_GOOD}, retries=0)
    site.submit_as("ann", "second", each(range(10, 20)))
    assert not behind_held(site.status().campaigns)
    site.wait(1_000)
    assert behind_held(site.status().campaigns) == {"first", "second"}
    assert not behind_held([site.status("second")])


def test_a_new_leader_reads_nothing_for_a_campaign_that_its_held_tasks_have_stopped():
    site = Works(200)
    laden(site)
    site.wait(3_000)
    reads = site.reads.total()
    site.fail_over()
    site.wait(500)
    assert site.reads.total() == reads and site.status("reco").ending == "held"


@pytest.mark.parametrize("files", [range(150, 200), [199]])
def test_a_wait_goes_on_while_another_campaign_may_read_its_files(files):
    site = Works(200, shares=(30, 30, 30), pools={"grid": (3, 4), "late": (1, 4)})
    site.set_pool("late", up=False)
    site.command(HoldCartridge(cartridge="T9"))
    laden(site)
    site.wait(3_000)
    site.head("other", each(files), pools=["late"])
    site.wait(1_000)
    before = site.status("reco")
    assert before.why.limit == "held" and before.ending is None
    site.set_pool("late", up=True)
    site.command(HoldCartridge(cartridge="T9", held=False))
    site.wait(3_000)
    assert site.status("reco").committed > before.committed
    assert site.status("reco").ending == "held"


@pytest.mark.parametrize("verb", ["pause", "suspend"])
def test_steps_behind_a_stopped_parent_have_stalled(verb):
    site = busy_site()
    site.head("reco", each(range(100)))
    site.step("skim", "reco", BY_INPUT)
    site.step("plots", "skim", BY_INPUT)
    site.wait(300)
    site.tell("reco", verb)
    assert not site.status().alarms
    site.wait(60)
    for name in ("skim", "plots"):
        assert stall(site, name).commands == ("carousel resume reco",)
        assert site.status(name).ending is None
    assert len(site.status().alarms) == 2
    site.tell("reco", "resume")
    assert not site.status().alarms


def test_a_campaign_that_is_queued_in_its_group_has_stalled_only_if_those_before_it_have():
    site = busy_site()
    site.command(SetGroup(name="students", campaigns=1))
    site.join("ann", "students")
    site.submit_as("ann", "first", each(range(100)), max_running=1)
    site.submit_as("ann", "second", each(range(100, 110)))
    site.wait(1_000)
    assert not site.status().alarms
    site.tell("first", "pause")
    site.wait(40)
    assert "carousel resume first" in stall(site, "second").commands


def test_room_that_a_paused_campaign_keeps_is_named():
    site = Works(700)
    site.head("skim", each(range(200)), seconds=300, max_running=1)
    site.wait(1_000)
    site.tell("skim", "pause")
    site.head("production", each(range(300, 700)), max_running=1)
    site.head("stack", groups(range(200, 296), 48))
    site.wait(700)
    assert {"carousel suspend skim", "carousel resume skim"} == set(stall(site, "stack").commands)


@pytest.mark.parametrize("partners", [range(20), [0] * 20])
def test_a_held_cartridge_is_named_if_each_task_needs_one_of_its_files(partners):
    site = busy_site()
    site.command(HoldCartridge(cartridge="T0"))
    stopped = [[partner, 20 + task] for task, partner in enumerate(partners)]
    site.head("calib", stopped + groups(range(40, 60), 2))
    while site.status("calib").committed < 10:
        assert not site.status().alarms
        site.wait(10)
    site.wait(20)
    assert stall(site, "calib").commands == ("carousel hold T0 --undo",)


def test_a_campaigns_own_hook_hears_of_its_stall_when_tape_is_down():
    site = busy_site()
    add_hooks(site, "production")
    site.wait(100)
    site.nodes.tape.kill(site.now)
    site.wait(1_000)
    assert heard(site) == {
        "own": [("campaign_stalled", "production")],
        "shift": [("tape_down", "")],
    }


def test_a_steps_own_hook_hears_that_its_parent_is_held():
    site = Works(8)
    site.head("reco", fails={3: FOR_GOOD}, retries=0)
    site.step("skim", "reco")
    add_hooks(site, "skim")
    site.wait(1_000)
    assert heard(site)["own"] == [("campaign_stalled", "skim")]


def test_new_files_restart_the_time_only_of_a_campaign_that_had_nothing_to_do():
    site = Works(40)
    record = site.candidate("prompt", each(range(40))).record
    record = replace(record, patterns=Patterns("files", ["*"], 1, None, []))
    site.submit_together(Candidate(record, TaskBatch(task_table([[0]]))))
    site.wait(1_000)
    site.set_pool("grid", up=False)
    site.wait(1_000)
    for file in range(1, 10):
        piece, campaign = TaskBatch(task_table([[file]], file)), site.catalog.campaign("prompt")
        site.engine.extend(site.now, 0, campaign, f"piece {file}", piece)
        site.wait(6)
        assert bool(site.status().alarms) == (file >= 3)


def test_the_last_worker_that_leaves_in_good_order_does_not_put_the_blame_on_its_tasks():
    site = Works(20)
    site.head("reco", seconds=600)
    site.wait(200)
    for worker in site.nodes.workers:
        cut = [run.attempt for run in worker.running.values()]
        ended = [Ended(it.attempt, it.campaign, it.task, it.revision, 5, "returned") for it in cut]
        worker.send(Report(ended=ended, draining=True))
        worker.kill(site.now)
    site.wait(60)
    assert len(site.status().alarms) == 1 and "no worker in grid" in stall(site, "reco").message


@pytest.mark.parametrize("drives", [2, 4])
def test_healthy_campaigns_that_wait_for_each_other_have_not_stalled(drives):
    site = Works(480, shares=(10, 10, 10), drives=drives)
    site.head("narrow", groups(range(75, 235), 4), seconds=100, priority=-1)
    site.head("wide", groups(range(4, 164), 12), seconds=1_000, priority=1)
    site.head("small", each(range(257, 277)))
    for _ in range(40):
        site.wait(30)
        assert not site.status().alarms


def test_a_wait_for_a_failing_step_does_not_hang_on_the_parent_that_it_stops():
    site = Works(300)
    site.head("reco")
    site.step("skim", "reco", {"with_raw": True}, fails=dict.fromkeys(range(300), FOR_GOOD))
    site.wait(3_000)
    rows = site.status().campaigns
    assert rows[1].why.limit == "breaker" and not behind_held(rows)
    assert behind_held(rows, ["skim"]) == {"reco", "skim"}


def test_a_sharer_that_a_third_campaign_bars_will_read_nothing_on_a_site_at_rest():
    site = Works(400)
    site.head("reco", fails=dict.fromkeys(range(2, 400, 3), FOR_GOOD), retries=0)
    site.step("skim", "reco", {"with_raw": True})
    site.head("other")
    site.wait(6_000)
    needs = site.engine.scheduler.steering.books.needs
    needs[2].refusal = Refusal(Cause.SHARER, needs[1])
    need(site.status("other").why.blockers[0] == "skim")
    assert site.status("other").open and site.status("reco").ending == "held"


def test_a_wait_behind_held_tasks_ends_beside_a_barred_sharer_on_a_busy_site():
    site = Works(700)
    site.head("production", each(range(400, 700)), seconds=100, max_running=1)
    site.head("reco", each(range(400)), fails=dict.fromkeys(range(2, 400, 3), FOR_GOOD), retries=0)
    site.head("other", each(range(400)))
    site.wait(10_000)
    assert (row := site.status("reco")).ending == "held"
    site.tell("production", "cancel")
    site.wait(3_000)
    assert site.status("reco").committed == row.committed


def test_a_step_is_not_held_while_its_parent_has_a_later_sweep_to_come():
    site = Works(700)
    site.head("production", each(range(100, 700)), priority=-1)
    site.head("reco", each(range(8)), fails={1: FOR_GOOD, 5: FOR_GOOD}, retries=0)
    site.step("skim", "reco", BY_INPUT)
    site.until(lambda: site.status("reco").ending)
    site.nodes.farm.scripts["reco"].fails = [0] * 8
    site.tell("reco", "defer", np.array([1], np.int32))
    site.wait(500)
    assert site.status("reco").deferred and not site.status("skim").ending
    site.tell("production", "cancel")
    site.until(lambda: site.status("skim").ending)
    assert site.status("skim").committed == 7


def ending_of_a_parent_that_held_tasks_pace(site):
    for node in site.nodes.storage.values():
        node.output_limit_bytes = 30
        node.set_full(False)
    site.head("head", each(range(100)), intermediate=True)
    site.step("skim", "head", BY_INPUT, fails=dict.fromkeys(range(2, 100, 3), FOR_GOOD), retries=0)
    site.wait(1_500)
    assert site.status("head").open
    return site.status("head").ending


@pytest.mark.parametrize("fails", [{}, {0: FOR_GOOD}], ids=["idle", "with a held task"])
def test_a_production_that_waits_for_new_files_will_free_no_room_for_outputs(fails):
    site = Works(101)
    record = site.candidate("prompt", each([100]), intermediate=True).record
    record = replace(record, patterns=Patterns("files", ["*"], 1, None, []))
    site.submit_together(Candidate(record, TaskBatch(task_table([[100]]))))
    site.step("its-step", "prompt", BY_INPUT, fails=fails, retries=0)
    assert ending_of_a_parent_that_held_tasks_pace(site) == "held"


def test_nor_will_one_whose_destination_has_a_file_in_the_way():
    site = Delivering(settle=False, tasks=100, drop=True, path="{task}/{file}")
    site.place.files[f"{site.catalog.campaign('reco').tasks.names[0]}/out"] = -1
    site.until(lambda: site.status("reco").ending == "held")
    assert ending_of_a_parent_that_held_tasks_pace(site) == "held"


def reasons_beside_a_healthy_chain(requests: int, files: int, width: int):
    site, draw = Site(tidy(3_400, 50), (100,), 4, {"grid": (4, 8)}), Random(1)
    nights = [[*range(n, n + 4), 3_000 + n // 30, 3_001 + n // 30] for n in range(0, 2_997, 3)]
    site.submit("chain", nights, 60)
    for number in range(requests):
        site.offer(f"r{number}", groups(draw.sample(range(3_000), files), width))
    site.wait(2_500)
    site.until(lambda: not site.engine.scheduler.steering.frozen, within_s=500)  # a drain ends
    return [row.why for row in site.status().campaigns if row.why.blockers]


def advised(why):
    """Return the verbs of the commands, but for the offer to let the chain's files go."""
    offer = "carousel amend chain --keep-for started"
    return {command.split()[1] for command in why.commands if command != offer}


@pytest.mark.parametrize("crowd", [(150, 1, 1), (80, 6, 2)], ids=str)
def test_requests_behind_half_read_tasks_are_advised_neither_yielding_nor_workers(crowd):
    reasons = reasons_beside_a_healthy_chain(*crowd)
    assert reasons and not any("--yield-after" in why.message for why in reasons)
    assert {verb for why in reasons for verb in advised(why)} == {"suspend"}


def test_nor_are_those_that_may_wait_only_for_the_chains_room():
    reasons = reasons_beside_a_healthy_chain(80, 4, 2)
    assert reasons and not any("--yield-after" in why.message for why in reasons)
    for why in reasons:
        assert advised(why) == ({"suspend"} if "half read" in why.message else set())
        assert advised(why) or why.blockers == ["chain"]


def test_a_wait_behind_held_pairs_ends_beside_a_barred_sharer_on_a_busy_site():
    site, bad = Works(700), dict.fromkeys(range(2, 200, 3), FOR_GOOD)
    site.head("production", each(range(400, 700)), seconds=100, max_running=1)
    site.head("reco", groups(range(400), 2), fails=bad, retries=0)
    site.head("other", each(range(400)))
    site.wait(6_000)
    assert site.status("reco").ending == "held"
