"""`carousel plan`: its facts are exact, and its times are near those of a simulation."""

import time
from dataclasses import replace as with_fields
from random import Random

import pytest
from msgspec.structs import replace

from carousel.core.blocks.look import Look
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.forecast import proposal as forecast
from carousel.core.scheduler import Scheduler
from carousel.core.status import picture_for
from carousel.inputs import inventory
from carousel.sim import scenario, world
from tests.support.clusters import GZIP, Shell, write_files
from tests.support.expected_failures import known, need
from tests.support.workloads import workload
from tests.trials.trial import Trial

GB = 10**9
OFFLINE = ("--inventory", "tape.csv", "--drives", 2, "--drive-speed", "100MB")


@pytest.fixture
def shell(tmp_path):
    """Forty files of 10 GB on four cartridges, each of which is one dataset."""
    rows = [f"/f{n},T{n // 10},{n % 10 * 10 * GB},{10 * GB},d{n // 10}" for n in range(40)]
    Random(1).shuffle(rows)
    (tmp_path / "tape.csv").write_text("\n".join(["file,cartridge,position,size,dataset", *rows]))
    return Shell(tmp_path)


def test_it_counts_bytes_overlap_and_the_cost_to_others(shell):
    old = shell.campaign("old", ["true"], {"datasets": ["d0", "d1"]})
    inputs = {"datasets": ["d1", "d2", "d3"], "files_per_task": 5}
    new = shell.campaign("new", ["true"], inputs, estimate="60 s")
    answer = shell.json("plan", new, "--beside", old, *OFFLINE)
    facts = [answer[key] for key in ("tasks", "files", "cartridges", "input_bytes", "shared_bytes")]
    assert facts == [6, 30, 3, 300 * GB, 100 * GB]
    assert answer["least_buffer_bytes"] == 50 * GB
    # Two cartridges a drive, at 90 s to mount and 1,000 s to read, with one unmount between.
    # It first waits two mounts' time for a drive that `old` has.
    assert answer["finish_s"] == pytest.approx(180 + 2 * 1_090 + 20 + 60, rel=0.01)
    (neighbour,) = answer["neighbours"]
    assert (neighbour["name"], neighbour["shared_bytes"]) == ("old", 100 * GB)
    assert neighbour["finish_s"] == pytest.approx(1_090, rel=0.03)


def test_each_cartridge_is_read_in_order_of_position(shell):
    answer = shell.json("plan", shell.campaign("c", ["true"], {"datasets": ["d0"]}), *OFFLINE)
    assert answer["finish_s"] == pytest.approx(1_090, rel=0.01)


def test_few_slots_set_the_pace_and_a_missed_deadline_fails(shell):
    late = shell.campaign("late", ["true"], {"datasets": ["d*"]}, estimate="1 h", deadline=1e9)
    text = shell("plan", late, "--slots", 4, *OFFLINE, status=1)
    assert "in 10.8 h" in text, "ten rounds, and the slowest of the last"
    assert "limited by the slots" in text
    assert "PAST its deadline" in text


def test_with_no_run_time_the_end_is_unknown_and_no_deadline_is_promised(shell):
    blind = shell.campaign("blind", ["true"], {"datasets": ["d*"]}, deadline=4e9)
    text = shell("plan", blind, "--slots", 4, *OFFLINE)
    assert "unknown, since blind gives no estimate" in text and "its deadline" not in text


def test_a_campaign_too_large_for_the_buffer_would_be_refused(shell):
    big = shell.campaign("big", ["true"], {"datasets": ["d0"], "files_per_task": 10})
    answer = shell.json("plan", big, "--buffer", "99GB", *OFFLINE, status=1)
    assert "reads 100 GB, and the whole buffer is 99 GB" in answer["refusal"]
    assert answer["finish_s"] is None
    assert shell.json("plan", big, "--buffer", "100GB", *OFFLINE)["refusal"] is None


def test_bad_requests_are_refused(shell):
    toml = shell.campaign("c", ["true"], {"datasets": ["d0", "nowhere"]})
    assert "'nowhere' is not in the inventory" in shell("plan", toml, *OFFLINE, status=2)
    assert "add --inventory" in shell("plan", toml, "--drives", 3, status=2)
    assert "more than nothing" in shell("plan", toml, "--buffer", "0GB", *OFFLINE, status=2)


def planned_and_simulated(tmp_path, name, seed):
    """The last campaign is planned, and submitted, once the others are under way."""
    folder = workload(tmp_path, name, cap_tb=100, files=8_000, cartridges=240, seed=seed)
    site = scenario.load(folder)
    *others, last = [replace(campaign, start_s=0) for campaign in site.campaigns]
    site = with_fields(site, campaigns=[*others, replace(last, start_s=4_000)])
    mean_s = float([*site.works(inventory.read(site.inventory_path))][-1].seconds.mean())
    answers = []

    class Asked(Scheduler):
        def review(self, spec, tasks, then):
            if spec.name == last.name:
                self.figures.count_buffer()
                look = Look(self._context, self)
                picture = forecast.of_cluster(look, self.figures.forecaster, spec.name)
                answers.append(forecast.forecast(picture, replace(spec, estimate_s=mean_s), tasks))
            super().review(spec, tasks, then)

    simulated_s = world.simulate(site, Asked).summary.campaigns[-1].end_s - 4_000
    return answers[0], simulated_s


ROUGH = known("journal/forecast-from-shares.md")


@pytest.mark.parametrize(
    ("name", "seed"),
    [
        ("busy", 1),
        ("sparse", 1),
        *(pytest.param(name, 1, marks=ROUGH) for name in ("helix", "scattered", "urgent")),
        pytest.param("urgent", 3, marks=ROUGH),
    ],
)
def test_the_forecast_is_near_the_simulation(tmp_path, name, seed):
    """A miss of the range, or of 30%, fails even where a miss of 5% is expected."""
    answer, simulated_s = planned_and_simulated(tmp_path, name, seed)
    widest = 5 if simulated_s < 20_000 else 4  # a straggler counts for more in a short campaign
    need(answer.earliest_s <= simulated_s <= answer.latest_s < widest * answer.earliest_s)
    need(answer.finish_s == pytest.approx(simulated_s, rel=0.3))
    assert answer.finish_s == pytest.approx(simulated_s, rel=0.05)


def test_a_deadline_that_is_barely_met_is_not_promised(shell):
    inputs, soon = {"datasets": ["d*"]}, time.time() + 12 * 3_600
    close = shell.campaign("close", ["true"], inputs, estimate="1 h", deadline=soon)
    assert "too close to count on" in shell("plan", close, "--slots", 4, *OFFLINE)


def test_a_running_cluster_is_asked_only_for_what_is_left():
    trial, answers = Trial(1, traits=[], faults=[]), []
    declared = trial.site.campaigns[0]
    spec, tasks = replace(declared.spec, name="again"), TaskBatch(declared.work.tasks)

    def ask():
        picture = picture_for(trial.council.leader.engine, spec.name)
        claimed = sum(
            size for f, size in enumerate(trial.site.sizes) if trial.checker.books.claimed(f)
        )
        answers.append((forecast.forecast(picture, spec, tasks), claimed))

    trial.clock.at(trial.site.span_s / 3, ask)
    trial.run()
    ((answer, claimed_bytes),) = answers
    assert 0 < answer.shared_bytes == claimed_bytes < answer.input_bytes == sum(trial.site.sizes)
    assert answer.refusal is None
    assert answer.finish_s > 0


def test_a_live_cluster_answers_and_nothing_is_submitted(tmp_path):
    carousel = Shell(tmp_path)
    total_bytes = sum(map(len, write_files(tmp_path / "raw", 20, 10_000).values()))
    carousel.init("--coordinators", 1, "--time-scale", 2_000)
    carousel("library", "ingest", "raw")
    first, second = (carousel.campaign(n, GZIP, {"datasets": ["raw"]}) for n in ("a", "b"))
    with carousel.cluster():
        carousel("inventory", "add", "cluster/raw.csv")
        carousel("limit", "--drives", 0)
        carousel("submit", first)
        answer = carousel.json("plan", second)
        assert answer["input_bytes"] == answer["shared_bytes"] == total_bytes
        assert [neighbour["name"] for neighbour in answer["neighbours"]] == ["a"]
        assert any("drive" in text for text in answer["assumptions"])
        assert answer["waits_for"] == []
        carousel("pause", "a")
        assert "unknown while a cannot run" in carousel("plan", second)
        assert "running already" in carousel("plan", first, status=2)
        assert [c["name"] for c in carousel.json("status")["campaigns"]] == ["a"]
