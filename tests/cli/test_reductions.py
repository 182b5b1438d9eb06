"""`reduce = true` on a live cluster. A result lists the numbers of all its inputs."""

import operator
import random
from collections import Counter
from contextlib import suppress
from pathlib import Path
from threading import Timer

import pytest

from carousel.client import Client
from carousel.coordinator.reductions import rounds_for
from carousel.errors import BadInput, Incomplete
from carousel.protocol.commands import Amend, Redo
from carousel.protocol.shell import SCRIPT
from carousel.protocol.status import CampaignQuery
from tests.support.batch_systems import until
from tests.support.clusters import Shell

FILES = 60
ALL = list(range(FILES))
JOIN = "cat {inputs} > {output}/numbers"


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    shell = Shell(tmp_path_factory.mktemp("reductions"))
    for number in ALL:
        (folder := shell.folder / f"raw/run{number % 3}").mkdir(parents=True, exist_ok=True)
        (folder / f"{number:02d}").write_text(f"{number}\n")
    shell.init("--archive", "raw", "--coordinators", 3, "--slots", 3, "--cap", "1MB")
    with shell.cluster() as shell.local, Client(shell.site) as shell.client:
        shell("inventory", "scan", "raw")
        shell.client.submit(head("copies"))
        yield shell


def head(name, **keys):
    return {"name": name, "script": "cp {input} {output}/numbers", "inputs": {"files": "*"}, **keys}


def step(name, parent="copies", script=JOIN, keys=None, **inputs):
    inputs = {"outputs_of": parent, "reduce": True, "files_per_task": 4, **inputs}
    return {"name": name, "script": script, "inputs": inputs, **(keys or {})}


def results(carousel, name, ending="complete"):
    """Return the sorted numbers in each of its outputs."""
    with suppress(TimeoutError):
        carousel.client.wait([name], 120)
    assert carousel.client.campaign(name).ending == ending, carousel("status") + carousel(
        "why", name
    )
    folder = carousel.folder / f"fetched-{random.getrandbits(64)}"
    carousel.client.fetch(name, folder)
    return sorted(sorted(map(int, it.read_text().split())) for it in folder.glob("*/numbers"))


@pytest.mark.parametrize(
    ("outputs", "each", "rounds"),
    [(1, None, 1), (10**4, None, 1), (10**4 + 1, None, 2), (10**8, None, 3), (60, 4, 2)],
)
def test_the_rounds_leave_the_last_step_no_more_than_one_tasks_files(outputs, each, rounds):
    assert rounds_for(outputs, each) == rounds


def test_one_output_is_left_for_each_group_and_only_it_is_delivered(carousel, tmp_path):
    keys = {"destination": {"url": str(tmp_path)}}
    accepted = carousel.client.submit(total := step("total", keys=keys))
    assert "Its rounds are total.round1, total.round2" in accepted.submitted.outcome.message
    assert results(carousel, "total") == [ALL]
    assert [it.parent.parent.name for it in tmp_path.glob("*/*/numbers")] == ["total"]
    assert not carousel.client.submit(total).submitted.outcome.changed
    carousel.client.submit(step("runs", group_by="dataset"))
    assert results(carousel, "runs") == [ALL[0::3], ALL[1::3], ALL[2::3]]
    carousel.client.submit(step("again", "runs", files_per_task=2))
    assert results(carousel, "again") == [ALL]
    assert "partial results of its rounds go too" in carousel("outputs", "again", "--delete", "-y")
    first = carousel.client.campaign("again.round1")
    assert first.outputs_deleted == first.committed == 2


@pytest.mark.parametrize(
    "wrong",
    [{"files_per_task": 1}, {"bytes_per_task": 9}, {"shared": "/run0/00"}, {"name": "n" * 60}],
)
def test_what_cannot_come_to_one_output_is_refused(carousel, wrong):
    with pytest.raises(BadInput, match=r"reduce = true|shorter name"):
        carousel.client.submit(step(**{"name": "wrong"} | wrong))
    assert carousel.client.campaigns(CampaignQuery(search="*wrong*")) == []


def test_a_command_that_fails_is_mended_by_the_reductions_own_name(carousel):
    bad = "if grep -qx 7 {inputs}; then exit 1; fi; " + JOIN
    carousel.client.submit(step("mended", script=bad, keys={"retries": 0}))
    assert "mended.round1" in carousel("wait", "mended", "--timeout", 60, status=3)
    assert "amend a round" in carousel("amend", "mended", "--files-per-task", 9, status=2)
    carousel("amend", "mended", "--script", JOIN)
    carousel("retry", "mended")
    assert results(carousel, "mended") == [ALL]


@pytest.mark.parametrize("choice", [["--revision", 1], ["--task=0"]], ids=["revision", "task"])
def test_a_redo_leaves_no_partial_result_of_a_bad_command(carousel, choice):
    name = f"bad{len(choice)}"
    carousel.client.submit(step(name, script="cat {inputs} | sed 1d > {output}/numbers"))
    assert results(carousel, name) != [ALL]
    redo = ["redo", name, *choice, "--name", f"{name}-fix", "--yes", "--script", JOIN]
    carousel(*redo, "--dry-run")
    assert {it.revision for it in carousel.client.campaigns(CampaignQuery(search=name))} == {1}
    carousel(*redo)
    assert results(carousel, name) == [ALL]
    attempts = carousel.client.manifest(name)["attempt"]
    carousel(*redo)
    assert carousel.client.manifest(name)["attempt"] == attempts


def test_cancel_ends_the_rounds_and_a_missing_input_makes_it_incomplete(carousel):
    failing = head(
        "gap", retries=0, script="! grep -qx 7 {input} || exit 1; cp {input} {output}/numbers"
    )
    carousel.client.submit_together([failing, step("short", "gap"), step("ended", "gap")])
    carousel("wait", "short", "--timeout", 60, status=3)
    carousel("cancel", "ended", "--yes")
    assert carousel.client.campaigns(CampaignQuery(search="ended*", state="unfinished")) == []
    carousel("abandon", "gap", "--yes")
    assert results(carousel, "short", "incomplete") == [[n for n in ALL if n != 7]]


def test_a_partial_result_that_the_next_round_would_pass_over_fails_its_task(carousel):
    odd = f"{JOIN}; if [ {{task}} = 3 ]; then mv {{output}}/numbers {{output}}/other; fi"
    carousel.client.submit(step("odd", script=odd, keys={"retries": 0}, files=["numbers"]))
    carousel("wait", "odd", "--timeout", 60, status=3)
    assert "the next round reads only numbers" in carousel("failures", "odd.round1")
    carousel("cancel", "odd", "--yes")


def test_too_many_files_hold_it_and_a_further_reduction_ends_it(carousel):
    many = "for n in $(seq 500); do : > {output}/$n.empty; done; " + JOIN
    carousel.client.submit(step("wide", script=many, files_per_task=30))
    carousel.client.command(Amend(campaign="wide", priority=1))
    assert "outputs_of = 'wide.round1'" in carousel("wait", "wide", "--timeout", 60, status=3)
    carousel.client.submit(step("narrow", "wide.round1", files_per_task=1_000))
    assert results(carousel, "narrow") == [ALL]
    carousel("cancel", "wide", "--yes")


def test_an_open_parent_and_a_trial_get_one_result_at_their_ends(carousel):
    client, opened = carousel.client, head("open", inputs={"files": "*", "open": True})
    client.submit_together([opened, step("later", "open", files_per_task=25)])
    client.submit_together([head("tried"), step("approved", "tried")], first=10)
    until(lambda: client.campaign("later.round1").committed and client.campaign("tried").committed)
    assert not (client.campaign("later").tasks or client.campaign("approved").tasks)
    carousel("close", "open")
    client.wait(["tried"], 60)
    carousel("approve", "approved", "--reason", "fine")
    assert results(carousel, "later") == results(carousel, "approved") == [ALL]


@pytest.mark.parametrize("seed", [1, 2])
def test_each_input_counts_once_through_retries_redos_and_failovers(carousel, seed):
    draw, client, name = random.Random(seed), carousel.client, f"rough{seed}"
    mark = f"{carousel.folder}/failed-{{campaign}}-{{task}}"  # every sixth task fails once
    flaky = f"sleep 0.1; if (( {{task}} % 6 == {seed} )) && [ ! -e {mark} ]; then "
    flaky += f": > {mark}; exit 1; fi; "
    parent = head(f"{name}-head", retries=20, intermediate=seed == 2)
    parent["script"] = flaky + parent["script"]
    client.submit_together([parent, step(name, parent["name"], flaky + JOIN, {"retries": 20})])
    for turn, fault in enumerate(draw.sample(["leader", "w1", "s1", "redo", "leader", "redo"], 6)):
        until(lambda turn=turn: client.campaign(f"{name}.round1").committed > turn, 120)
        if fault == "redo":
            done = client.manifest(parent["name"], part="committed")["task"].to_pylist()
            carousel(
                "redo",
                parent["name"],
                *(f"--task={it}" for it in draw.sample(done, 2)),
                "--name",
                f"{name}-{turn}",
                "-y",
            )
            continue
        leader = next(it.name for it in client.status().coordinators if it.role == "leader")
        carousel.local.kill(victim := leader if fault == "leader" else fault)
        carousel.local.start(victim)
    assert results(carousel, name) == [ALL]


def test_map_reduces_on_the_workers(carousel):
    def read(path):
        return Counter({int(Path(path).read_text()): 1})

    mapped = carousel.client.map(read, files="*", reduce=operator.add)
    assert mapped.result() == carousel.client.mapped(mapped.name).result() == Counter(ALL)
    mapped.cancel()  # as in a `finally`
    assert mapped.result() == carousel.client.mapped(mapped.name).result() == Counter(ALL)
    mapped = carousel.client.map(read, files="*", reduce=lambda a, b: a + b, group_by="dataset")
    found = {file.split("/")[1]: sorted(result) for file, result in mapped.items()}
    assert found == {f"run{n}": ALL[n::3] for n in range(3)}
    with pytest.raises(BadInput, match="has 3 results"):
        mapped.result()
    with pytest.raises(Incomplete, match="ZeroDivisionError"):
        carousel.client.map(read, files="/run0/*", reduce=lambda a, b: 1 / 0).result()
    assert carousel.client.campaigns(CampaignQuery(search="read-*", state="unfinished")) == []


@pytest.mark.parametrize("delay_s", [0.05, 0.2])
def test_a_redo_that_loses_its_leader_still_reaches_every_round(carousel, delay_s):
    client, name = carousel.client, f"cut{delay_s}"
    client.submit(step(name, script="cat {inputs} | sed 1d > {output}/numbers"))
    client.wait([name])
    leader = next(it.name for it in client.status().coordinators if it.role == "leader")
    (killer := Timer(delay_s, carousel.local.kill, [leader])).start()
    client.command(Redo(campaign=name, name=f"{name}-fix", revision=1, command=[SCRIPT, JOIN]))
    killer.join()
    carousel.local.start(leader)
    assert results(carousel, name) == [ALL]
    assert {it.revision for it in client.campaigns(CampaignQuery(search=name))} == {2}


def test_assign_gives_away_the_rounds_too(carousel):
    carousel.client.issue_token("ann", "owner", carousel.folder / "ann")
    carousel.client.submit(step("given"))
    carousel("assign", "given", "ann")
    rows = carousel.client.campaigns(CampaignQuery(search="given"))
    assert [it.owner for it in rows] == ["ann"] * 3
