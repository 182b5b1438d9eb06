"""Trials in which delivery is busier than a random draw makes it."""

from collections import Counter
from functools import partial
from random import Random

import pytest

from carousel.core.catalog.records import FolderReplaced
from carousel.core.context import Sighting
from carousel.core.outputs.delivery import (
    holds,
    manifest_writer,
    queue,
    redirect,
    retractions,
    senders,
)
from carousel.protocol import commands as c
from tests.trials.checks import Violation
from tests.trials.meanings import origin
from tests.trials.production import ProductionTrial
from tests.trials.rare_events import run_until_seen
from tests.trials.releases import Releases
from tests.trials.sites import OWN, URLS
from tests.trials.trial import Trial

TROUBLES = ["redirect", "in_the_way", "destination_down", "destination_slow"]


@pytest.fixture
def small_window(monkeypatch):
    monkeypatch.setattr(queue, "WINDOW_OUTPUTS", 6)
    monkeypatch.setattr(senders, "MAX_ORDER_OUTPUTS", 2)
    for module in (queue, retractions):
        monkeypatch.setattr(module, "PAGE_TASKS", 16)
    for module in (manifest_writer, retractions):
        monkeypatch.setattr(module, "MANIFEST_FILES", 3)


@pytest.mark.parametrize(
    "faults",
    [
        ["failover", "deposed"],
        ["node_restart", "node_cut", "rot"],
        ["releases"],
        ["releases", "failover"],
    ],
    ids=str,
)
def test_far_more_outputs_than_the_window_holds_are_all_delivered(small_window, faults):
    trials = (Trial(seed, ["delivered", "split"], TROUBLES + faults) for seed in range(20))
    seen = sum((trial.run() for trial in trials), Counter())
    assert seen["deliveries"] and seen["deliveries refused"]
    if "releases" in faults:
        trials = (Trial(seed, ["delivered", "split"], TROUBLES + faults) for seed in (0, 2))
        assert max(map(collect_a_whole_redo, trials)) > 3 * queue.WINDOW_OUTPUTS


@pytest.mark.parametrize("faults", [["releases"], ["releases", "failover"]], ids=str)
def test_files_are_collected_through_that_window_while_the_faults_last(small_window, faults):
    assert sum(collected_under_faults(seed, TROUBLES + faults) for seed in range(20))


def collected_under_faults(seed: int, faults: list[str]) -> int:
    """Run the seed with an owner who collects often. Count what goes before healing."""
    trial, counts = collecting(Trial(seed, ["delivered", "split"], faults)), []
    trial.clock.at(trial.site.span_s, lambda: counts.append(trial.checker.seen["files collected"]))
    trial.run()
    return counts[0]


def collecting(trial: Trial) -> Trial:
    for tenth in range(1, 10):
        trial.clock.at(trial.site.span_s * tenth / 10, partial(trial.owners.collect, trial.council))
    return trial


def treacherous(seed: int, faults: list[str]) -> Trial:
    """Return a trial whose owner drops outputs, redoes often, and never says `--unreplaced`."""

    def collect():
        for declared in trial.site.campaigns:
            trial.owners.command(trial.council, c.Collect(campaign=declared.spec.name))

    def drop():
        there = c.DestinationChange(url=URLS[0], path=OWN, drop=True)
        for declared in trial.site.campaigns:
            trial.owners.command(
                trial.council, c.Amend(campaign=declared.spec.name, destination=there)
            )

    trial = Trial(seed, ["delivered", "split"], ["releases", *faults])
    trial.council.destinations.treacherous = True
    trial.owners.collect = lambda _: collect()
    for twentieth in range(1, 20):
        trial.clock.at(trial.site.span_s * twentieth / 20, drop if twentieth % 6 == 1 else collect)
    return trial


@pytest.mark.parametrize(
    "faults",
    [["failover", "deposed"], ["node_restart", "node_cut", "rot"], TROUBLES],
    ids=str,
)
def test_no_removal_takes_a_last_version_whenever_it_lands(faults):
    seen = sum((treacherous(seed, faults).run() for seed in range(30)), Counter())
    assert seen["files collected"] and seen["successors lost"] and seen["outputs read back"]


def test_a_hold_that_keeps_no_copy_is_caught(monkeypatch):
    def releasing(self, *decision):
        decide(self, *decision)
        for successor, rows in self._successors.items():
            self._release(successor, rows)

    decide = holds.Hold.decide
    monkeypatch.setattr(holds.Hold, "decide", releasing)
    with pytest.raises(Violation, match="removed a last version"):
        for seed in range(30):
            treacherous(seed, []).run()


def collect_a_whole_redo(trial: Trial) -> int:
    """Few draws collect a file. So after the faults, the owner leaves nothing to chance.
    Return how many files are collected.
    """
    trial.run()
    name, council, owners = trial.site.campaigns[0].spec.name, trial.council, trial.owners
    there = c.DestinationChange(url="/last", path=OWN, drop=False)
    owners.command(council, c.Amend(campaign=name, destination=there))
    trial.go_on()
    old = set(council.destinations.places["/last"].files)
    tasks = {origin(it.account, it.task) for it in owners.meanings.outputs[name] if it.stands}
    releases = Releases(Random(0), trial.nodes, council, owners)
    releases._redo(name, c.Redo(campaign=name, name="last"), tasks)
    trial.go_on()
    owners.command(council, c.Collect(campaign=name))
    if "failover" in trial.faults:
        trial.clock.after(2, trial._nemesis._strikes()["failover"])
    place, unfinished = council.destinations.places["/last"], council.destinations.unfinished
    council.destinations.unfinished = lambda: (
        unfinished() if old.isdisjoint(place.files) else "superseded files not collected"
    )
    trial.go_on()
    assert old.isdisjoint(council.destinations.places["/last"].files)
    return len(old)


@pytest.mark.parametrize(
    "faults", [["node_restart", "node_cut", "rot"], ["releases", "failover"]], ids=str
)
def test_outputs_reach_all_their_routes_and_tape_before_they_count(faults):
    trials = (Trial(seed, ["delivered", "routed"], TROUBLES + faults) for seed in range(10))
    seen = sum((trial.run() for trial in trials), Counter())
    assert seen["deliveries"] and seen["waits for tape"]


def test_a_refused_output_that_is_then_lost_is_no_longer_said_to_wait_on_the_nodes(monkeypatch):
    def losing_what_is_refused(self, task, cause):
        note(self, task, cause)
        for node in trial.checker.holders(attempt := int(self.campaign.attempt[task])):
            key = node.outputs[attempt]
            trial._nemesis._lose_outputs(node, [key])
            node.report_rotten(key)

    def run(seed):
        nonlocal trial
        trial = Trial(seed, ["delivered", "split"], ["in_the_way"])
        seen = trial.run()
        assert not trial.council.leader.engine.outputs.deliveries.alarms()
        return seen

    note, trial = queue.DeliveryQueue._refuse, None
    monkeypatch.setattr(queue.DeliveryQueue, "_refuse", losing_what_is_refused)
    run_until_seen(run, (*range(26), 42, 45, 50, 54, 79), "deliveries refused")


def test_a_place_with_no_mark_is_never_new_again_once_outputs_went_there(monkeypatch):
    """A node would make the folder, also in a bare mount point. These nodes tell of no mark."""

    def arriving(self, tasks):
        used.add((self.campaign.root, self.destination.url))
        record(self, tasks)

    def opening(self, token):
        order = make(self, token)
        assert not (order.first and (self.root, self.url) in used)
        return order

    record, make, used = queue.DeliveryQueue._record, manifest_writer.ManifestWriter._opening, set()
    monkeypatch.setattr(queue.DeliveryQueue, "_record", arriving)
    monkeypatch.setattr(manifest_writer.ManifestWriter, "_opening", opening)
    for seed in range(12):
        Trial(seed, ["delivered", "split"], ["redirect", "releases"]).run()
    assert used


def test_nothing_counts_as_delivered_that_a_place_has_lost_in_an_outage(monkeypatch):
    monkeypatch.setattr("tests.trials.destinations.Destinations.forgetful", True)
    faults = ["destination_down", "redirect"]
    seeds, traits = (*range(12), 41, 43), ["delivered", "split"]
    run_until_seen(lambda seed: Trial(seed, traits, faults).run(), seeds, "files forgotten")


def with_replaced_folders(seed: int, faults: list[str]) -> Trial:
    return replacing_folders(Trial(seed, ["delivered", "split"], ["redirect", *faults]))


def replacing_folders(trial: Trial) -> Trial:
    (folders := trial.council.destinations).mark()
    for fifth in range(1, 5):
        trial.clock.at(trial.site.span_s * fifth / 5, folders.replace)
    return trial


@pytest.mark.parametrize("faults", [["destination_down"], ["releases", "failover"]], ids=str)
def test_a_replaced_folder_gets_all_that_the_nodes_have_among_moves_there_and_back(faults):
    trials = (with_replaced_folders(seed, faults) for seed in range(10))
    assert sum((trial.run() for trial in trials), Counter())["folders replaced"]


@pytest.mark.parametrize("seed", [12, 46])
def test_outputs_that_lose_their_folder_and_their_copies_are_reported(seed):
    trial = ProductionTrial(seed, ["delivered", "split"], delivered=True)
    assert replacing_folders(trial).run()["folders replaced"]


def test_a_replaced_folder_that_is_not_filled_again_is_caught(monkeypatch):
    def forgetting(*given):
        return [it for it in redirect.replace_folder(*given) if isinstance(it, FolderReplaced)]

    monkeypatch.setattr("carousel.core.outputs.delivery.replacement.replace_folder", forgetting)
    with pytest.raises(Violation, match="outputs not delivered"):
        for seed in range(10):
            with_replaced_folders(seed, ["destination_down"]).run()


def test_a_drop_with_no_look_at_a_replaced_folder_is_caught(monkeypatch):
    def believing(self, tasks, then, anywhere):
        then(Sighting(tasks >= 0))

    monkeypatch.setattr("carousel.core.outputs.delivery.verifier.DeliveryVerifier.look", believing)
    with pytest.raises(Violation, match="dropped unseen"):
        for seed in range(100):
            replacing_folders(
                ProductionTrial(seed, ["delivered", "split"], [], delivered=True)
            ).run()
