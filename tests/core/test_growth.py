"""No turn of the leader grows with what users submit. See docs/internals/architecture.md.

Each scene is played with tiny portions, and again with four times as much of one thing. It gives
the commands, asks for `status`, and has a new leader take over after each.
"""

from collections import Counter
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from carousel.core.campaigns import intake
from carousel.core.campaigns.intake import Candidate
from carousel.core.catalog.bulk import FIELD, TaskBatch
from carousel.core.catalog.records import Declared, pack
from carousel.core.catalog.suspicion import Suspicion, Uncharged
from carousel.core.outputs.delivery.holds import Hold
from carousel.core.portions import Portions
from carousel.core.recall.steering import books, roster
from carousel.core.tasks.blame import Blame
from carousel.errors import BadInput
from carousel.protocol import commands as c
from carousel.protocol.arity import Arity
from carousel.protocol.members import FIELD as MEMBERS
from carousel.protocol.worker import Assign
from tests.support.expected_failures import known
from tests.support.failing_pilots import fail_at_once
from tests.support.productions import Works
from tests.support.scheduler import each, task_table, tidy
from tests.support.turns import Scale

PORTIONS = Portions(files=64, deletes=16, ready=64, pairs=64)
# A pass with arrays over a column of 20 million takes 10 ms for each byte of a row.
BYTES_PER_ROW = 40
# Some chores pass over all campaigns or hosts, and are spaced by their number. A second is about
# three million calls, and the manual claims 10,000 requests and 20,000 hosts.
CALLS_PER_REQUEST, CALLS_PER_HOST = 300, 150


def works(table, shares, pools=None):
    return Works(table=table, shares=shares, pools=pools or {"grid": (2, 2)}, portions=PORTIONS)


def go_through_all(site, scale, name):
    """Let the campaign run a little between any two events."""
    commands = [
        *(c.ChangeCampaign(campaign=name, verb=it) for it in ("pause", "resume")),
        c.Amend(campaign=name, priority=3),
        c.Amend(campaign=name, command=["mended"]),
        *(c.ChangeCampaign(campaign=name, verb=it) for it in ("suspend", "resume")),
        c.ChangeTasks(campaign=name, verb="retry"),
        c.Limit(drives=1),
        c.ChangeCampaign(campaign=name, verb="cancel", dry_run=True),
        c.ChangeCampaign(campaign=name, verb="cancel"),
    ]
    site.until(lambda: site.fates[name, "committed"])
    for command in commands:
        site.command(command)
        scale.status(site)
        site.fail_over()
        site.wait(15)
        scale.status(site)


def tasks(scale, count):
    site = works(tidy(count, count // 10), (30,))
    site.head("a")
    go_through_all(site, scale, "a")


def tasks_with_a_shared_file(scale, count):
    site = works(tidy(count + 1, count // 10), (30,))
    site.head("a", [[1 + task, 0] for task in range(count)])
    go_through_all(site, scale, "a")


def members(scale, count):
    site = works(tidy(4), (30,))
    site.head("a", [[4 * task // count] for task in range(count)])
    go_through_all(site, scale, "a")


def members_with_a_shared_file(scale, count):
    site = works(tidy(5), (30,))
    site.head("a", [[1 + 4 * task // count, 0] for task in range(count)])
    go_through_all(site, scale, "a")


def parameters(scale, count):
    site = works(tidy(3), (30,))
    site.head("a", [[1 + task % 2, 0] for task in range(count)])
    site.wait(200)


def inputs_of_a_task(scale, count):
    """Sixty slots come free at once for tasks that read the same files."""
    site = works(tidy(count, count), (4 * count,), {"grid": (1, 60)})
    site.set_pool("grid", up=False)
    site.head("a", [list(range(count))] * 60)
    site.wait(20 * count)
    scale.reset()
    site.set_pool("grid", up=True)
    site.finish("a")


def files_of_a_crowd(scale, count):
    site = works(tidy(count, count), (999 * count,))
    site.command(c.Limit(drives=0))
    for number in range(70):
        site.head(f"r{number}", each(range(count)), seconds=10_000)
    scale.reset()
    site.command(c.Limit(lift=True))
    site.until(lambda: len(site.reads) == count)
    site.fail_over()
    site.wait(30)


def readers_of_a_dataset(scale, count):
    site = works(tidy(12), (99 * count,))
    site.command(c.Limit(drives=0))
    for number in range(count):
        site.head(f"r{number}", each(range(12)), seconds=10_000)
    site.command(c.Limit(lift=True))
    site.until(lambda: len(site.reads) == 12)
    scale.status(site)
    site.fail_over()
    site.wait(30)


def files_of_a_sick_crowd(scale, count):
    """One request can run. The others, of many owners, have no workers."""
    site = works(tidy(count, count), (300,), {"grid": (1, 2), "none": (1, 1)})
    site.set_pool("none", up=False)
    site.command(c.Limit(drives=0))
    for number in range(70):
        site.submit_as(f"p{number % 7}", f"r{number}", each(range(count)), pools=["none"])
    site.head("a", each(range(count)))
    scale.reset()
    site.command(c.Limit(lift=True))
    site.wait(300)


def files_of_a_lost_node(scale, count):
    site = works(tidy(count, count), (9 * count,) * 3)
    site.head("a", [[file, 0] for file in range(1, count)], seconds=10**6)
    site.until(lambda: len(site.reads) == count)
    scale.reset()
    site.nodes.storage["s1"].kill(site.now)
    site.wait(700)


def pools(scale, count):
    site = works(tidy(40), (99 * count,), {f"p{number}": (1, 1) for number in range(count)})
    for number in range(count):
        site.head(f"r{number}", each(range(3)), pools=[f"p{number}"], seconds=100)
    site.wait(150)
    scale.status(site)


def broken_hosts(scale, count):
    site = works(tidy(1), (30,), {"grid": (count + 4, 2)})
    site.head("a", [[0]] * (40 * count), seconds=[50 + task % 19 for task in range(40 * count)])
    site.until(lambda: site.fates["a", "committed"])
    for worker in site.nodes.workers[4:]:
        fail_at_once(worker)
    site.wait(100)
    scale.status(site)
    site.fail_over()
    site.wait(50)


def tokens(scale, count):
    site = works(tidy(40), (30,))
    for number in range(count):
        site.join(f"person{number}", None)
    site.head("a")
    go_through_all(site, scale, "a")


@pytest.mark.parametrize(
    ("scene", "count", "calls_each"),
    [
        (tasks, 2_000, 0),
        (tasks_with_a_shared_file, 2_000, 0),
        (members, 2_000, 0),
        (members_with_a_shared_file, 2_000, 0),
        (parameters, 1_000, 0),
        (inputs_of_a_task, 20, 0),
        (files_of_a_crowd, 8, 0),
        (files_of_a_lost_node, 100, 0),
        (files_of_a_sick_crowd, 20, 0),
        (tokens, 50, 0),
        (readers_of_a_dataset, 70, CALLS_PER_REQUEST),
        (pools, 30, CALLS_PER_REQUEST),
        (broken_hosts, 25, CALLS_PER_HOST),
    ],
)
def test_the_longest_turn_does_not_double_as_a_scene_grows_fourfold(
    monkeypatch, scene, count, calls_each
):
    monkeypatch.setattr(roster, "INPUTS_PER_STEP", 1_024)
    monkeypatch.setattr(books, "MANY_READERS", 64)
    monkeypatch.setattr(books, "MAX_OWED_AGAIN", 64)
    scale, weights = Scale(), []
    scale.watch_the_core(monkeypatch)
    for size in (count, count, 4 * count):  # the first also imports modules
        scale.reset()
        scene(scale, size)
        weights.append(scale.most)
    _, small, large = weights
    assert large.calls < 2 * small.calls + calls_each * 3 * count
    assert large.bytes < 2 * small.bytes + BYTES_PER_ROW * max(calls_each, 1) * 3 * count


def test_a_bar_looks_only_at_the_failures_of_its_own_host():
    site, scale = works(tidy(1), (30,)), Scale()
    site.head("a", [[0]] * 1_000, seconds=10_000)
    of, hosts = site.engine.scheduler, ["grid-0"] * 3 + ["grid-1"] * 997
    failures = {task: Suspicion((Uncharged(it, True, False),)) for task, it in enumerate(hosts)}
    of.blame._load(queue := of.queues.all[0], failures)
    scale.as_a_turn(of.blame._bar)(queue, of.workforce.hosts["grid-0"])
    excused = [task for task, its in of.blame._uncharged[0].items() if its[0].is_excused]
    assert excused == [0, 1, 2] and scale.most.calls < 100


def test_a_step_judges_few_of_the_failures_on_broken_hosts(monkeypatch):
    steps, judge = [], Blame._judge_task

    def counted(blame, *arguments, **keys):
        steps.append(blame._context.ready)
        return judge(blame, *arguments, **keys)

    monkeypatch.setattr(Blame, "_judge_task", counted)
    broken_hosts(Mock(), 100)
    assert len(steps) > 200 and max(Counter(map(id, steps)).values()) <= PORTIONS.pairs


def test_a_task_of_members_is_charged_for_each():
    site, assigned = works(tidy(1), (30,), {"grid": (1, 60)}), Counter()
    table = task_table([[0]] * 60).append_column(FIELD + MEMBERS, [["0"] * 60])
    new = site.candidate("a", [[0]] * 60)
    new.record.arity, new.tasks = Arity(30, 30, by_rule=True), TaskBatch(table)
    step = site.engine.step

    def counted(now):
        before, ready = site.engine.context.next_id, step(now)
        assigned[before] += sum(len(it.attempts) for _, it in ready.eager if type(it) is Assign)
        return ready

    site.engine.step = counted
    site.submit_together(new)
    site.finish()
    assert assigned.total() == 60 and max(assigned.values()) <= 3


def test_a_pool_that_spends_every_allowance_does_not_starve_another():
    site = works(tidy(40), (900,), {"grid": (1, 60), "own": (1, 1)})
    for pool in ("grid", "own"):
        site.set_pool(pool, up=False)
    site.head("wide", [list(range(40))] * 60, pools=["grid"])
    site.head("small", [[0]], pools=["own"])
    site.until(lambda: len(site.reads) == 40)
    site.wait(100)
    for pool in ("grid", "own"):
        site.set_pool(pool, up=True)
    site.finish()
    assert [run.script.name for run in site.runs].index("small") < 10


def test_a_chain_has_a_limit_whether_its_steps_come_singly_or_together(monkeypatch):
    monkeypatch.setattr(intake, "MAX_STEPS", 3)
    site = Works(2)
    site.head("s0")

    def steps(*numbers):
        specs = (
            c.CampaignSpec(name=f"s{n}", command=["x"], outputs_of=c.Reading(campaign=f"s{n - 1}"))
            for n in numbers
        )
        new = [Candidate(Declared(0, it, it.name), TaskBatch(task_table([]))) for it in specs]
        return site.submit_together(*new)

    assert steps(1).changed
    assert "s4 would make a chain of more than 3 steps" in str(steps(2, 3, 4))
    assert len(site.catalog.campaigns) == 2 and steps(2, 3).changed
    assert isinstance(steps(4), BadInput)


def test_asking_about_one_redo_does_not_go_through_all_that_a_collect_holds():
    redos, scale = [Mock(id=number) for number in range(300)], Scale()
    facts = SimpleNamespace(successors={it.id: pack([0]) for it in redos}, removal=None)
    root = SimpleNamespace(facts=SimpleNamespace(holds={1: facts}))
    context = SimpleNamespace(catalog=SimpleNamespace(campaigns=redos))
    hold = Hold(context, None, root, 1, None, None)
    scale.as_a_turn(hold._held)(redos[7])
    assert hold._held(redos[7]).tolist() == [0] and scale.most.calls < 100


@known("each row of a chain that was stored before the limit looks at all the steps above it")
def test_the_status_of_a_long_stored_chain_goes_by_its_length(monkeypatch):
    monkeypatch.setattr(intake, "MAX_STEPS", 1_000)
    site, scale, calls = Works(2), Scale(), []
    site.head("s0", seconds=10**6)
    for number in range(1, 161):
        site.step(f"s{number}", f"s{number - 1}", {"group_by": "input"})
        if number in (40, 160):
            scale.status(site, range(number + 1))
            calls.append(scale.most.calls)
    assert calls[1] < 4.2 * calls[0]
