"""One campaign's state, or one node's, stops no other campaign, and no task is left in limbo."""

from dataclasses import replace

import pytest

from carousel.core.catalog.records import TaskState
from carousel.core.tasks.attempts import StartLimit
from carousel.errors import Conflict
from carousel.protocol.commands import ChangeNode, HoldCartridge, Limit
from carousel.protocol.worker import Ended, Report, ShortOfRoom
from tests.support.failing_pilots import broken
from tests.support.productions import Works
from tests.support.scheduler import FILE_BYTES, FOR_GOOD, Site, each, groups, inventory, tidy
from tests.support.tight_sites import (
    FOR_EVER_S,
    HOURS_S,
    finish,
    lower_the_cap,
    shares,
    tasks_in,
    with_cores,
)


def run_a_long_task(site, file=0, **spec):
    site.submit("long", each([file]), seconds=HOURS_S, **spec)
    site.until(lambda: site.runs)
    site.wait(100)


def test_a_long_estimate_does_not_put_off_the_probes_of_another_campaign():
    site = Site(tidy(40), events=broken("short", 0, 600))
    run_a_long_task(site, estimate_s=HOURS_S)
    site.submit("short", each(range(1, 40)), seconds=1)
    finish(site, "short", 1_500)


@pytest.mark.parametrize("estimate_s", [None, HOURS_S])
def test_a_task_out_of_retries_is_held_at_once_whatever_the_estimates(estimate_s):
    site = Site(tidy(2))
    run_a_long_task(site, estimate_s=HOURS_S)
    site.submit("bad", each([1]), 1, fails={0: FOR_GOOD}, retries=0, estimate_s=estimate_s)
    site.until(lambda: site.fates["bad", "failed"])
    site.until(lambda: tasks_in(site, "bad", TaskState.HELD), within_s=10)


def test_run_times_that_are_seen_take_over_from_a_long_estimate_at_once():
    site = Site(tidy(20))
    site.submit("all", each(range(20)), seconds=1, fails={10: 1}, estimate_s=HOURS_S)
    finish(site, "all", 400)


def test_a_final_exit_code_holds_a_task_whose_duplicate_has_failed_otherwise():
    site = Site(tidy(40))
    seconds = [20] * 10 + [HOURS_S] + [20] * 29
    site.submit("all", each(range(40)), seconds, final_exit_codes=[42], retries=5)
    site.until(lambda: sum(run.attempt.task == 10 for run in site.runs) == 2)
    first, twin = (run for run in site.runs if run.attempt.task == 10)
    campaign = site.catalog.campaign("all")

    def latest_success() -> int:
        return campaign.attempt[campaign.state == TaskState.COMMITTED].max()

    site.until(lambda: latest_success() > first.attempt.attempt)
    assert latest_success() < twin.attempt.attempt
    for run, code in (twin, 1), (first, 42):
        del run.worker.running[run.attempt.attempt]
        ended = Ended(run.attempt.attempt, 0, 10, 1, 50, "failed", f"exit {code}", exit_code=code)
        run.worker.send(Report(ended=[ended]))
    site.until(lambda: tasks_in(site, "all", TaskState.HELD), within_s=1_000)


def with_a_large_file():
    return Site(inventory([0] * 21, [FILE_BYTES] * 20 + [32 * FILE_BYTES]), shares=(60, 60, 60))


def test_a_large_file_moves_the_cap_to_one_node_only_while_it_is_wanted():
    site = with_a_large_file()
    lower_the_cap(site, 60)
    assert shares(site) == [20, 20, 20]
    site.submit("large", each([20]))
    finish(site, "large", 1_000)
    site.wait(60)
    assert shares(site) == [20, 20, 20]
    site.nodes.storage["s1"].kill(site.now)
    site.submit("small", each(range(20)))
    finish(site, "small", 1_000)


def test_a_node_that_has_never_started_takes_no_share_from_running_campaigns():
    site = Site(tidy(120), shares=(8, 8, 8))
    site.submit("reco", groups(range(120), 20))
    settings = site.nodes.settings(0)
    listed = {**settings.storage_nodes, "s4": 8 * FILE_BYTES}
    site.nodes.settings = lambda _: replace(settings, storage_nodes=listed)
    site.fail_over()
    finish(site, "reco", 5_000)
    assert shares(site) == [8, 8, 8]


def test_the_leader_rests_when_the_one_node_that_a_campaign_fits_is_written_off():
    site = Site(inventory([0] * 8, [2 * FILE_BYTES] * 8), shares=(10, 10, 10), planning_s=1)
    site.set_pool("grid", up=False)
    site.command(Limit(drives=0))
    site.submit("reco", groups(range(8), 4))
    lower_the_cap(site, 10)
    (node,) = (node for node in site.nodes.storage.values() if node.share_bytes)
    node.kill(site.now)
    site.wait(5)
    site.command(ChangeNode(node=node.name, verb="write_off"))
    site.wait(100)
    records = []
    site.engine.context.observers.append(lambda record, _: records.append(record))
    site.wait(100)
    assert not records


def test_a_clock_that_was_ahead_does_not_hide_a_stall_from_the_next_leader():
    site = Site(tidy(1))
    site.set_pool("grid", up=False)
    site.submit("one", each([0]))
    site.catalog.campaigns[0].facts.decisions[-1].at += 1_800
    site.fail_over()
    site.wait(60)
    assert site.status("one").stalled_s


@pytest.mark.parametrize("hangs", [False, True])
def test_a_campaign_with_no_room_for_its_next_file_does_not_block_the_cartridge(hangs):
    sizes = [10 * FILE_BYTES] * 20 + [FILE_BYTES // 10] * 20
    site = Site(inventory([0] * 40, sizes), shares=(33, 33, 33), pools={"grid": (1, 16)})
    site.submit("slow", each(range(20)), FOR_EVER_S, estimate_s=None if hangs else FOR_EVER_S)
    site.wait(3_000)
    site.submit("healthy", each(range(20, 40)), seconds=1, estimate_s=1)
    finish(site, "healthy", 1_000)


@pytest.mark.parametrize(("width", "estimate_s"), [(1, None), (1, FOR_EVER_S), (2, 100)])
def test_a_queued_campaign_that_waits_for_a_hung_task_stops_no_other(width, estimate_s):
    site = Site(tidy(140), shares=(33, 33, 33))
    site.command(Limit(drives=0))
    site.submit("older", [list(range(65))])
    site.tell("older", "suspend")
    site.command(Limit(lift=True))
    site.submit("hung", [list(range(80, 120))], FOR_EVER_S, estimate_s=estimate_s)
    site.until(lambda: site.runs)
    site.tell("older", "resume")
    site.submit("healthy", groups(range(120, 140), width))
    finish(site, "healthy", 2_000)
    assert not site.catalog.campaign("older").active


def test_a_waiting_attempt_moves_to_an_idle_worker_though_another_campaign_is_paused():
    site = Site(tidy(3), pools={"grid": (2, 1)})
    busy, idle = site.nodes.workers
    idle.kill(site.now)
    run_a_long_task(site)
    site.submit("next", each([1]))
    site.until(lambda: busy.waiting)
    site.submit("paused", each([2]))
    site.wait(200)
    site.tell("paused", "pause")
    site.set_pool("grid", up=True)
    finish(site, "next", 200)


def test_a_worker_that_is_kept_for_a_wide_task_runs_those_that_end_in_time():
    site = with_cores(8)
    run_a_long_task(site, cores=1)
    site.submit("wide", each([1]), cores=8)
    site.wait(200)
    site.submit("short", each(range(2, 22)), cores=1)
    finish(site, "short", 1_000)


def test_narrow_tasks_do_not_starve_a_wide_one():
    site = with_cores(4)
    run_a_long_task(site, cores=1)
    site.submit("narrow", each(range(20, 400)), [40 + task % 20 for task in range(380)], cores=1)
    site.wait(500)
    site.submit("wide", each([1]), cores=3)
    finish(site, "wide", 500)


@pytest.mark.parametrize("trouble", ["cartridge", "task"])
def test_a_later_sweep_does_not_wait_for_a_campaign_that_can_read_nothing(trouble):
    site = Site(tidy(40))
    if trouble == "cartridge":
        site.command(HoldCartridge(cartridge="T0"))
    site.submit("long", each([0]), seconds=FOR_EVER_S)
    site.submit("all", each(range(20, 25)), fails={0: 1}, retries=0, out_of_retries="defer")
    finish(site, "all", 1_000)


def test_a_task_that_is_deferred_after_a_later_sweep_gets_one_too():
    site = Site(tidy(2))
    site.submit("all", each(range(2)), fails={0: 1, 1: 1}, retries=0, out_of_retries="defer")
    site.tell("all", "abandon", [1])
    finish(site, "all", 1_000)
    site.engine.context.set_tasks(0, [1], TaskState.OPEN, "it comes later")
    finish(site, "all", 1_000)


def test_the_probes_of_a_bad_release_do_not_hide_the_stall_of_a_campaign_beside_it():
    site = Site(tidy(40), events=broken("bad", 0, FOR_EVER_S))
    site.submit("bad", each(range(20)), seconds=1_000)
    site.wait(10_000)
    stalls = site.engine.scheduler.figures.stalls
    site.until(lambda: site.engine.scheduler.queues.all[0].runs)
    stalls.observe()
    assert stalls.tape_silent_s()


def test_a_file_that_is_too_large_keeps_no_other_campaign_out():
    site = with_a_large_file()
    site.command(Limit(drives=0))
    site.submit("large", each([20]))
    site.tell("large", "suspend")
    site.command(Limit(drives=2, buffer_bytes=30 * FILE_BYTES))
    site.tell("large", "resume")
    site.submit("pairs", groups(range(20), 2))
    finish(site, "pairs", 1_000)


def test_the_cure_for_a_drained_node_is_a_command():
    site = Site(tidy(50), shares=(20, 20, 20))
    site.command(Limit(drives=0))
    site.submit("large", [list(range(50))])
    site.tell("large", "suspend")
    site.command(ChangeNode(node="s3", verb="drain"))
    site.command(Limit(lift=True))
    site.tell("large", "resume")
    site.wait(100)
    assert site.status("large").why.commands[0] == "carousel node drain s3 --undo"


def test_a_new_leader_that_misses_a_node_reads_for_campaigns_that_no_proof_counts():
    site = Site(inventory([0] * 96 + [1] * 8), shares=(10, 10, 10))
    site.command(HoldCartridge(cartridge="T0"))
    site.submit("wide", groups(range(96), 24))
    site.nodes.storage["s3"].kill(site.now)
    settings = site.nodes.settings(0)
    durations = replace(settings.durations, storage_grace_s=5_000)
    site.nodes.settings = lambda _: replace(settings, durations=durations)
    site.fail_over()
    site.wait(20)
    site.submit("small", each(range(96, 104)))
    finish(site, "small", 1_000)


def test_attempts_that_wait_to_store_give_their_slots_to_any_campaign():
    site = Works(2, pools={"grid": (1, 1)})
    site.submit("reco", each([0]), seconds=FOR_EVER_S, intermediate=True)
    site.step("merge", "reco")
    site.tell("merge", "pause")
    site.until(lambda: site.runs)
    site.runs[0].worker.send(
        Report(short_of_room=[ShortOfRoom(site.runs[0].attempt.attempt, 10**9)])
    )
    site.submit("other", each([1]))
    finish(site, "other", 1_000)


def test_the_one_node_that_can_stage_a_wanted_file_is_not_drained():
    site = Site(inventory([0], [30 * FILE_BYTES]), shares=(20, 20, 20, 100))
    lower_the_cap(site, 60)
    site.command(Limit(drives=0))
    site.submit("large", each([0]))
    site.wait(60)
    assert isinstance(site.command(ChangeNode(node="s4", verb="drain")), Conflict)
    assert site.command(ChangeNode(node="s1", verb="drain")).changed


def test_a_campaign_whose_hung_tasks_are_withdrawn_is_hung_no_more():
    site = Site(tidy(1))
    site.submit("hung", each([0]), FOR_EVER_S, estimate_s=10)
    queue = site.engine.scheduler.queues.all[0]
    site.until(lambda: queue.stuck, within_s=1_000)
    site.tell("hung", "suspend")
    site.wait(100)
    assert not queue.stuck


@pytest.mark.parametrize(("lost", "file"), [("s2", 20), ("s3", 20), ("s1", 0)])
def test_a_file_of_most_of_the_cap_can_be_staged_after_the_loss_of_a_lesser_node(lost, file):
    site = Site(inventory([0] * 21, [FILE_BYTES] * 20 + [42 * FILE_BYTES]), shares=(60, 60, 60))
    lower_the_cap(site, 60)
    site.nodes.storage[lost].kill(site.now)
    site.wait(100)
    site.submit("one", each([file]))
    finish(site, "one", 1_000)


def test_a_drain_does_not_wait_for_ever_for_a_campaign_that_may_start_no_task():
    site = Site(tidy(140), shares=(33, 33, 33))
    site.command(Limit(drives=0))
    site.submit("older", [list(range(65))])
    site.tell("older", "suspend")
    site.submit("held-back", [list(range(80, 120))], estimate_s=100)
    queue = site.engine.scheduler.queues.all[1]
    queue.allow(StartLimit.STEPS, 0)
    site.command(Limit(lift=True))
    site.until(lambda: queue.ready)
    site.tell("older", "resume")
    site.submit("healthy", groups(range(120, 140), 2))
    finish(site, "healthy", 2_000)
