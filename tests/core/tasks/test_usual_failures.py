"""A result commits only if its processes failed no more often than is usual for its revision."""

import numpy as np
import pytest

from carousel.core.catalog import doubts, snapshot
from carousel.core.catalog.usual import Usual
from carousel.core.durations import Durations
from carousel.core.tasks.usual_failures import MAX_WAITING
from carousel.protocol.commands import Amend, Redo, SettingsChange
from carousel.protocol.worker import Cancel, Report, Resources
from carousel.sim import workers
from carousel.sim.workers import Worker
from tests.support.failing_pilots import fail_at_once, starts
from tests.support.productions import Works
from tests.support.scheduler import Site, each, inventory, tidy

SET_UP = {"which:1": 2}
CUT = SET_UP | {"gzip:1": 1}
ONE_SLOT, ONE_HOST, TWO_HOSTS = {"grid": (1, 1)}, {"grid": (1, 4)}, {"grid": (2, 1)}


@pytest.fixture
def failing(monkeypatch):
    """Return a call that takes a function from an attempt and its host to its handled failures."""
    store = Worker._store

    def set_rule(rule, is_sample=lambda attempt: True):
        def storing(worker, run):
            if result := store(worker, run):
                result.handled = rule(run.attempt, worker.host)
                result.is_sample, result.log_tail = is_sample(run.attempt), "its log"
            return result

        monkeypatch.setattr(Worker, "_store", storing)

    return set_rule


def usual(site, name="reco", revision=1):
    found = site.catalog.campaign(name).facts.usual.get(revision)
    return found.counts if found and found.in_force else None


def hosts_of(site, task):
    return {run.worker.host for run in site.runs if run.attempt.task == task}


def run_out(site, name="reco"):
    site.until(lambda: not site.status(name).open)
    return site.status(name)


@pytest.mark.parametrize("pools", [ONE_SLOT, ONE_HOST, TWO_HOSTS, None])
@pytest.mark.parametrize("limit", [0, 1])
def test_results_that_wait_for_the_list_are_kept(failing, pools, limit):
    failing(lambda *_: SET_UP)
    site = Site(tidy(12), pools=pools)
    site.submit("reco", each(range(12)), max_running=limit)
    site.finish()
    assert starts(site) == dict.fromkeys(range(12), 1) and usual(site) == SET_UP
    told = [it.what for it in site.catalog.campaign("reco").facts.decisions if "usual" in it.what]
    assert told == ["usual failures of revision 1: which:1 (2 times)"]


def test_a_result_with_no_failed_process_waits_for_nothing(failing):
    failing(lambda *_: {})
    site = Site(tidy(1))
    site.submit("reco", each([0]))
    site.finish()
    assert site.ends["reco"] == site.runs[0].end_s and len(site.runs) == 1


@pytest.mark.parametrize("pools", [ONE_SLOT, ONE_HOST, TWO_HOSTS])
@pytest.mark.parametrize("bad", [{0}, {0, 1}, {2}, {7}])
@pytest.mark.parametrize("set_up", [{}, SET_UP])
def test_a_cut_input_is_held_wherever_it_comes(failing, pools, bad, set_up):
    failing(lambda attempt, _: set_up | ({"gzip:1": 1} if attempt.task in bad else {}))
    site = Site(tidy(8), pools=pools)
    site.submit("reco", each(range(8)))
    status = run_out(site)
    assert (status.committed, status.held) == (8 - len(bad), len(bad)) and usual(site) == set_up
    stored = {key.task for node in site.nodes.storage.values() for key in node.outputs.values()}
    assert not stored & bad


def test_the_failure_says_what_to_do_and_that_works(failing):
    failing(lambda attempt, _: {"which:1": 2 + (attempt.task == 3)})
    site = Site(tidy(4))
    site.submit("reco", each(range(4)), may_fail=["grep:1"])
    assert run_out(site).held == 1
    [group] = site.catalog.campaign("reco").facts.failure_groups["cause"].values()
    assert group.latest.cause == "unusual failure which:1"
    assert group.latest.log_tail.startswith("its log\nwhich:1 happened 3 times")
    assert group.latest.log_tail.endswith("carousel amend reco --may-fail grep:1,which:1")
    site.command(Amend(campaign="reco", settings=SettingsChange(may_fail=["grep:1", "which:1"])))
    site.tell("reco", "retry")
    assert run_out(site).committed == 4


@pytest.mark.parametrize(("pools", "hosts"), [(ONE_SLOT, 1), (ONE_HOST, 1), (TWO_HOSTS, 2)])
def test_an_only_task_runs_twice(failing, pools, hosts):
    failing(lambda *_: SET_UP)
    site = Site(tidy(1), pools=pools)
    site.submit("reco", each([0]), retries=0)
    site.finish()
    assert len(site.runs) == 2 and len(hosts_of(site, 0)) == hosts
    assert site.ends["reco"] == site.runs[0].start_s + 40 and not site.status("reco").failures


def test_a_passing_fault_of_an_only_task_does_not_commit(failing):
    failing(lambda attempt, _: SET_UP if attempt.number else CUT)
    site = Site(tidy(1), pools=ONE_SLOT)
    site.submit("reco", each([0]))
    site.finish()
    assert site.catalog.campaign("reco").attempt[0] == site.runs[1].attempt.attempt
    assert usual(site) == SET_UP


@pytest.mark.parametrize("pools", [ONE_SLOT, TWO_HOSTS])
def test_two_tasks_judge_each_other(failing, pools):
    failing(lambda attempt, _: SET_UP if attempt.task else CUT)
    site = Site(tidy(2), pools=pools)
    site.submit("reco", each([0, 1]))
    assert run_out(site).held == 1 and starts(site)[1] == 1


def test_a_first_task_waits_for_a_second_that_is_long_on_tape(failing):
    site = Site(inventory([0, 1], [19_000, 19_000]), drives=1, pools=ONE_SLOT)
    failing(lambda attempt, _: CUT if attempt.task == site.runs[0].attempt.task else SET_UP)
    site.submit("reco", each([0, 1]), seconds=1)
    assert run_out(site).held == 1 and site.runs[1].start_s > site.runs[0].end_s + 100


@pytest.mark.parametrize("tasks", [1, 2, 5])
@pytest.mark.parametrize("bad", [0, 1])
def test_the_list_cannot_come_from_one_bad_host_that_is_far_quicker(failing, tasks, bad):
    site = Site(tidy(5), pools=TWO_HOSTS)
    fail_at_once(worker := site.nodes.workers[bad])
    start = worker._start

    def without_its_status(attempt, now):
        start(attempt, now)
        worker.running[attempt.attempt].failing = False

    worker._start = without_its_status
    failing(lambda _, host: CUT if host == worker.host else SET_UP)
    site.submit("reco", each(range(tasks)), seconds=600)
    site.until(lambda: not site.status("reco").open, 10**6)
    winners = set(site.catalog.campaign("reco").attempt.tolist())
    assert site.status("reco").committed == tasks and usual(site) == SET_UP
    assert not any(run.worker is worker and run.attempt.attempt in winners for run in site.runs)


@pytest.mark.parametrize("trouble", ["failover", "lost link", "handed back"])
def test_a_second_host_that_is_briefly_out_of_reach_is_waited_for(failing, trouble):
    site = Site(tidy(2), pools={"grid": (1, 1), "other": (1, 1)})
    bad, good = site.nodes.workers
    failing(
        lambda attempt, host: {} if not attempt.campaign else CUT if host == bad.host else SET_UP
    )
    site.submit("long", each([1]), seconds=200, pools=["other"])
    site.until(lambda: site.runs)
    site.submit("reco", each([0]), seconds=1)
    site.until(lambda: good.waiting)
    if trouble == "handed back":
        good._cancel(Cancel([good.waiting[0].attempt], only_waiting=True), site.now)
    else:
        good.waiting.clear()
        good.alive = False
        site.fail_over() if trouble == "failover" else good.disconnect()
        site.wait(Durations().worker_grace_s - 2)
        good.alive = True
        site.dial()
    site.finish()
    winner = site.catalog.campaign("reco").attempt[0]
    assert [run.worker for run in site.runs if run.attempt.attempt == winner] == [good]


def test_of_two_busy_hosts_the_first_that_is_free_gives_the_sample(failing):
    site = Site(tidy(3), pools={"a": (1, 1), "b": (1, 1), "c": (1, 1)})
    failing(lambda attempt, _: SET_UP if attempt.campaign == 2 else {})
    site.submit("long", each([1]), seconds=50_000, pools=["b"])
    site.submit("short", each([2]), seconds=200, pools=["c"])
    site.until(lambda: len(site.runs) == 2)
    site.submit("reco", each([0]))
    site.until(lambda: site.nodes.workers[1].waiting)
    site.until(lambda: site.status("reco").committed, 400)
    assert len({run.worker for run in site.runs if run.attempt.campaign == 2}) == 2


def test_a_second_host_that_comes_later_still_shortens_the_list(failing):
    site = Site(tidy(40), pools={"grid": (1, 1), "late": (1, 1)})
    site.set_pool("late", False)
    failing(lambda _, host: CUT if host == site.nodes.workers[0].host else SET_UP)
    site.submit("reco", each(range(40)))
    site.until(lambda: usual(site) == CUT)
    site.set_pool("late", True)
    site.finish()
    told = [it.what for it in site.catalog.campaign("reco").facts.decisions if "usual" in it.what]
    assert usual(site) == SET_UP and told[-1].endswith("before now may have had gzip:1")


@pytest.mark.parametrize("trouble", ["busy", "fails"])
def test_a_second_host_that_gives_no_result_holds_nothing_up_for_long(failing, trouble):
    site = Site(tidy(2), pools=TWO_HOSTS)
    if trouble == "busy":
        site.submit("long", each([1]), seconds=50_000)
        site.until(lambda: site.runs)
    else:
        fail_at_once(site.nodes.workers[1])
    failing(lambda *_: SET_UP)
    site.submit("reco", each([0]))
    site.until(lambda: site.status("reco").committed, Durations().second_host_s + 200)


def test_a_buffer_that_holds_one_task_does_not_wait_for_a_second(failing):
    failing(lambda *_: SET_UP)
    site = Site(tidy(5), shares=(1, 0.1, 0.1), pools=ONE_SLOT)
    site.submit("reco", each(range(5)))
    site.until(lambda: site.status("reco").committed == 5, 600)
    assert len(site.runs) == 6


def test_an_early_list_is_shortened_by_the_next_tasks(failing):
    failing(lambda attempt, _: SET_UP if attempt.task in (1, 2) else CUT)
    site = Site(tidy(4), shares=(1, 0.1, 0.1), pools=ONE_SLOT)
    site.submit("reco", each(range(4)))
    assert run_out(site).held == 1 and usual(site) == SET_UP


@pytest.mark.parametrize("finished", [1, 2, 5])
def test_the_list_and_the_waiting_results_outlast_a_failover(failing, finished):
    failing(lambda attempt, _: CUT if attempt.task > 4 else SET_UP)
    site = Site(tidy(8), pools=ONE_SLOT)
    site.submit("reco", each(range(8)))
    site.until(lambda: len(site.runs) > finished)
    site.fail_over()
    assert run_out(site).held == 3 and [starts(site)[task] for task in range(5)] == [1] * 5


def test_a_result_that_is_offered_again_is_no_second_sample():
    first = Usual(CUT).with_sample(CUT, 0, "a", 7)
    assert first.with_sample(CUT, 0, "a", 7) == first and first.attempts == (7,)


def test_the_list_is_in_a_checkpoint(failing):
    failing(lambda *_: SET_UP)
    site = Site(tidy(4))
    site.submit("reco", each(range(4)))
    site.finish()
    facts, _ = snapshot.take(site.catalog, whole=True)
    [stored] = snapshot.msgspec.msgpack.decode(facts, type=snapshot.AllFacts).campaigns
    assert stored.usual == site.catalog.campaign("reco").facts.usual and stored.usual[1].counts


@pytest.mark.parametrize("finished", [1, 4])
def test_a_new_revision_may_lack_a_usual_failure_and_puts_no_output_in_doubt(failing, finished):
    failing(lambda attempt, _: SET_UP | {"git:128": 1} if attempt.revision == 1 else SET_UP)
    site = Site(tidy(12), pools=ONE_SLOT)
    site.submit("reco", each(range(12)))
    site.until(lambda: len(site.runs) > finished)
    site.command(Amend(campaign="reco", command=["other"]))
    site.finish()
    assert usual(site, revision=2) == SET_UP and not site.status("reco").failures
    assert not doubts_of(site)


@pytest.mark.parametrize("set_up", [{}, SET_UP])
@pytest.mark.parametrize("were_held", [True, False])
def test_a_new_revision_that_runs_only_the_cut_inputs_does_not_excuse_them(
    failing, set_up, were_held
):
    failing(lambda attempt, _: set_up | ({"gzip:1": 1} if attempt.task >= 6 else {}))
    site = Site(tidy(9), pools=ONE_SLOT)
    site.submit("reco", each(range(9)), retries=0, max_running=1)
    site.until(lambda: site.status("reco").held == 3 if were_held else len(site.runs) == 6)
    site.command(Amend(campaign="reco", command=["other"]))
    if were_held:
        site.tell("reco", "retry")
    site.wait(2_000)
    assert (site.status("reco").committed, site.status("reco").held) == (6, 3)
    site.command(Amend(campaign="reco", settings=SettingsChange(may_fail=["gzip:1"])))
    site.tell("reco", "retry")
    site.until(lambda: site.status("reco").committed == 9)


@pytest.mark.parametrize("set_up", [{}, SET_UP])
@pytest.mark.parametrize("cut", [[7], [3, 5, 7]])
def test_a_remainder_of_only_the_cut_inputs_does_not_excuse_them(failing, set_up, cut):
    failing(lambda it, _: set_up | ({"gzip:1": 1} if it.campaign or it.task in cut else {}))
    site = Site(tidy(8), pools=TWO_HOSTS)
    site.submit("reco", each(range(8)))
    assert run_out(site).held == len(cut)
    site.tell("reco", "cancel")
    site.fail_over()
    site.submit("rest", each(cut), command=["other"], retries=0)
    site.wait(2_000)
    assert site.status("rest").failures and not site.status("rest").committed


def test_nor_does_a_new_step_on_what_stems_from_a_cut_input(failing):
    failing(lambda it, _: CUT if it.campaign == 3 or (it.campaign, it.task) == (1, 2) else {})
    site = Works()
    site.head("reco")
    site.step("skim", "reco", {})
    site.until(lambda: site.status("skim").held)
    [file] = site.catalog.site.refused_failures["gzip:1"]
    site.submit("rest", each([file]))
    site.step("rest-skim", "rest", {})
    site.wait(2_000)
    assert site.status("rest-skim").failures and not site.status("rest-skim").committed


def test_a_redo_with_another_command_does_not_excuse_a_cut_input(failing):
    failing(lambda attempt, _: CUT if attempt.campaign else SET_UP)
    site = Works()
    site.head("reco")
    site.finish("reco")
    redo = Redo(campaign="reco", name="fix", tasks=["2"], command=["other"])
    site.give_redo(redo, {0: np.array([2])})
    assert run_out(site, "fix").committed == 0


@pytest.mark.parametrize("set_up", [{}, SET_UP])
def test_one_clean_task_puts_the_first_cut_ones_in_doubt_and_refuses_later_ones(failing, set_up):
    failing(lambda attempt, _: set_up | ({} if 6 <= attempt.task < 10 else {"gzip:1": 1}))
    site = Site(tidy(11), pools=TWO_HOSTS)
    site.submit("reco", each(range(11)), retries=0)
    status = run_out(site)
    assert (status.committed, status.held) == (10, 1) and usual(site) == set_up
    assert len(doubts.task_names(site.catalog.campaign("reco"))) == 6 and doubts_of(site)


def test_a_clean_redo_puts_the_other_outputs_of_its_revision_in_doubt(failing):
    failing(lambda attempt, _: SET_UP if attempt.campaign else CUT)
    site = Works()
    site.head("reco")
    site.finish("reco")
    site.redo("reco", [2])
    run_out(site, "fix")
    assert doubts_of(site)[0].message.startswith("5 outputs of reco may be cut off")
    assert site.status("reco").ending == "held"


def test_a_later_call_of_a_function_is_judged_but_is_no_sample(failing):
    def rule(attempt, _):
        return {"gzip:1": 1} if attempt.task == 5 else {} if attempt.task % 2 else SET_UP

    failing(rule, is_sample=lambda attempt: not attempt.task % 2)
    site = Site(tidy(8), pools=ONE_SLOT)
    site.submit("reco", each(range(8)))
    assert run_out(site).held == 1 and usual(site) == SET_UP


def test_a_cancel_lets_the_workers_forget_what_waits(failing):
    failing(lambda *_: SET_UP)
    site = Site(tidy(3), pools=ONE_SLOT)
    site.submit("reco", each(range(3)))
    site.until(lambda: len(site.runs) == 2)
    assert site.nodes.workers[0].finished
    site.tell("reco", "cancel")
    site.until(lambda: not site.nodes.workers[0].finished, 5)


def test_a_pause_keeps_what_waits(failing):
    failing(lambda *_: SET_UP)
    site = Site(tidy(3), pools=ONE_SLOT)
    site.submit("reco", each(range(3)))
    site.until(lambda: site.runs)
    site.tell("reco", "pause")
    site.wait(600)
    site.tell("reco", "resume")
    site.finish()
    assert len(site.runs) == 3


def test_a_task_whose_fellows_all_fail_outright_still_commits(failing):
    failing(lambda *_: SET_UP)
    site = Site(tidy(4))
    site.submit("reco", each(range(4)), fails=dict.fromkeys([1, 2, 3], 10**6))
    status = run_out(site)
    assert (status.committed, status.held) == (1, 3)


@pytest.mark.parametrize("reading", [{}, {"group_by": "all"}, {"with_raw": True}])
@pytest.mark.parametrize("pools", [ONE_SLOT, TWO_HOSTS])
def test_a_step_and_its_parent_each_learn_a_list(failing, reading, pools):
    failing(lambda attempt, _: {f"program{attempt.campaign}:1": 1})
    site = Works(pools=pools)
    site.head("reco", intermediate=True)
    site.step("skim", "reco", reading)
    site.until(lambda: site.catalog.campaign("skim").ended, 1_000)
    assert [usual(site, name) for name in ("reco", "skim")] == [
        {"program0:1": 1},
        {"program1:1": 1},
    ]
    assert not site.status("skim").failures


@pytest.mark.parametrize(("again", "commits"), [(SET_UP, 1), (CUT, 0), ({"which:1": 1}, 1)])
def test_a_redo_of_one_task_starts_from_its_roots_list(failing, again, commits):
    failing(lambda attempt, _: again if attempt.campaign else SET_UP)
    site = Works()
    site.head("reco")
    site.finish("reco")
    site.redo("reco", [2])
    assert run_out(site, "fix").committed == commits
    assert usual(site, "fix") == (again if commits else SET_UP)
    assert not commits or len(site.runs) == 7


def test_a_worker_that_drains_does_not_stay_for_a_result_that_waits_for_tape(failing):
    failing(lambda *_: SET_UP)
    site = Site(inventory([0, 1], [19_000, 19_000]), drives=1, pools=TWO_HOSTS)
    site.submit("reco", each([0, 1]), seconds=1)
    site.until(lambda: any(worker.finished for worker in site.nodes.workers))
    (leaving := site.runs[0].worker).send(Report(draining=True))
    site.until(lambda: not leaving.finished, 20)
    site.finish()
    assert site.status("reco").committed == 2


def test_why_names_the_wait_for_a_second_host(failing):
    site = Site(tidy(4), pools={"a": (1, 1), "b": (1, 1)})
    failing(lambda attempt, _: SET_UP if attempt.campaign else {})
    site.submit("long", each([3]), seconds=500, pools=["b"], cores=1)
    site.until(lambda: site.runs)
    site.submit("reco", each([0]))
    site.until(lambda: "a second host" in site.status("reco").why.message, 400)


def test_one_host_does_not_fill_up_with_results_that_wait_for_a_second(failing):
    """A real worker starts nothing more, for any campaign, once it keeps 1,000."""
    site = Site(tidy(2), pools={"a": (1, 2), "b": (1, 1)})
    failing(lambda attempt, _: SET_UP if attempt.campaign else {})
    site.submit("long", each([1]), seconds=600, pools=["b"])
    site.until(lambda: site.runs)
    site.submit("reco", [[0]] * 200, seconds=1)
    site.wait(400)
    assert MAX_WAITING <= len(site.nodes.workers[0].finished) < MAX_WAITING + 10
    assert not any(pool.quarantined for pool in site.status().pools)
    site.until(lambda: site.status("reco").committed == 200, 400)
    assert len(site.runs) == 201


@pytest.mark.parametrize("cores", [0, 1])
@pytest.mark.parametrize("owner", ["production", "another"])
@pytest.mark.parametrize("tasks", [1, 5])
def test_in_a_full_pool_a_second_host_is_had_as_soon_as_a_first(
    failing, monkeypatch, cores, owner, tasks
):
    monkeypatch.setattr(workers, "Resources", lambda: Resources(cores=2))

    def wait_s(handled):
        site = Site(tidy(1), pools={"grid": (20, 2)})
        failing(lambda attempt, _: handled if attempt.campaign else {})
        seconds = np.random.default_rng(0).uniform(600, 1_800, 1_000)
        site.submit_as("production", "long", [[0]] * 1_000, seconds=seconds, cores=cores)
        site.wait(3_000)
        began_s = site.now
        site.submit_as(owner, "reco", [[0]] * tasks, seconds=1, cores=cores)
        site.until(lambda: site.catalog.campaign("reco").ended, 10_000)
        assert not handled or len({it.worker for it in site.runs if it.attempt.campaign}) > 1
        return site.now - began_s

    assert wait_s(SET_UP) < 2 * wait_s({}) + 60


def test_excusing_the_failures_ends_the_wait_for_a_second_host(failing):
    site = Site(tidy(4), pools={"a": (1, 1), "b": (1, 1)})
    failing(lambda attempt, _: SET_UP if attempt.campaign else {})
    site.submit("long", each([3]), seconds=5_000, pools=["b"])
    site.until(lambda: site.runs)
    site.submit("reco", each(range(3)), may_fail=["grep:1"])
    site.wait(400)
    assert site.status("reco").why.commands == ["carousel amend reco --may-fail grep:1,which:1"]
    site.command(Amend(campaign="reco", settings=SettingsChange(may_fail=["grep:1", "which:1"])))
    site.until(lambda: site.status("reco").committed == 3, 60)


def shortened_by_a_late_host(failing, dropped):
    """Return a site at which `reco` has run out, and how many tasks committed before that host."""
    site = Works(pools={"grid": (1, 1), "late": (1, 1)})
    site.set_pool("late", False)
    first = site.nodes.workers[0].host
    failing(lambda attempt, host: dropped if host == first and not attempt.campaign else {})
    site.head("reco")
    site.step("skim", "reco", {})
    site.until(lambda: usual(site) == dropped)
    site.set_pool("late", True)
    site.until(lambda: usual(site) == {})
    early = site.status("reco").committed - 1  # the late host's first has just committed
    site.until(lambda: site.catalog.campaign("skim").ended)
    return site, early


def doubts_of(site):
    return [it for it in site.status().alarm_details if it.kind == "outputs_doubtful"]


def test_outputs_from_before_a_list_was_shortened_hold_their_campaign_until_a_redo(failing):
    site, early = shortened_by_a_late_host(failing, {"gzip:1": 1})
    site.fail_over()
    site.wait(60)
    [alarm] = doubts_of(site)
    assert early and alarm.message.startswith(f"{early} outputs of reco may be cut off")
    assert [site.status(name).ending for name in ("reco", "skim")] == ["held", "held"]
    names = doubts.task_names(reco := site.catalog.campaign("reco"))
    site.redo("reco", reco.tasks.rows_named(names))
    site.until(lambda: site.status("skim").ending == "complete")
    assert len(names) == site.status("fix").committed == early and not doubts_of(site)


def test_excusing_the_dropped_failure_ends_that_hold(failing):
    site, _ = shortened_by_a_late_host(failing, {"nvidia-smi:9": 1})
    assert doubts_of(site)[0].commands[1].endswith(",nvidia-smi:9")
    site.amend("reco", may_fail=["nvidia-smi:9"])
    assert site.status("skim").ending == "complete" and not doubts_of(site)


def test_a_result_that_passed_the_longer_list_in_the_same_step_does_not_commit(failing):
    site = Site(tidy(12), pools={"grid": (1, 1), "late": (1, 1)})
    site.set_pool("late", False)
    bad = site.nodes.workers[0]
    failing(lambda _, host: CUT if host == bad.host else SET_UP)
    site.submit("reco", each(range(12)))
    site.until(lambda: usual(site) == CUT)
    site.until(lambda: len(site.runs) == 5)
    site.set_pool("late", True)
    site.until(lambda: usual(site) == SET_UP)
    assert site.runs[4].end_s == site.runs[5].end_s == site.now
    site.until(lambda: not site.status("reco").open)
    reco = site.catalog.campaign("reco")
    cut = {run.attempt.attempt for run in site.runs if run.worker is bad}
    committed = {f"t{task}" for task in range(12) if reco.attempt[task] in cut}
    assert committed == set(doubts.task_names(reco))


def test_a_steps_own_doubtful_outputs_are_named_as_its_tasks_are(failing):
    site = Works(pools={"grid": (1, 1), "late": (1, 1)})
    site.set_pool("late", False)
    first = site.nodes.workers[0].host
    failing(lambda attempt, host: CUT if host == first and attempt.campaign else {})
    site.head("reco")
    site.finish("reco")
    site.step("skim", "reco", {})
    site.until(lambda: usual(site, "skim") == CUT)
    site.set_pool("late", True)
    site.until(lambda: site.status("skim").ending == "held")
    names = doubts.task_names(site.catalog.campaign("skim"))
    site.redo("skim", list(map(int, names)))
    site.until(lambda: site.status("skim").ending == "complete")
    assert site.status("skim").redone == len(names) > 0


def test_a_cancelled_campaigns_doubtful_outputs_can_still_be_excused(failing):
    site = Works(pools={"grid": (1, 1), "late": (1, 1)})
    site.set_pool("late", False)
    failing(lambda _, host: SET_UP if host == site.nodes.workers[0].host else {})
    site.head("reco")
    site.until(lambda: usual(site) == SET_UP)
    site.set_pool("late", True)
    site.until(lambda: doubts_of(site))
    site.tell("reco", "cancel")
    site.amend("reco", may_fail=["which:1"])
    assert site.status("reco").ending == "incomplete" and not doubts_of(site)
