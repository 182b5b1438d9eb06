"""Nothing is removed on the strength of a delivery unless its files have just been seen."""

from functools import partial

import numpy as np
import pytest

from carousel.core.catalog.records import TaskFlag
from carousel.core.outputs import deletion
from carousel.core.outputs.delivery import replacement, verifier
from carousel.errors import Conflict
from carousel.protocol import delivery as m
from carousel.protocol.commands import (
    Amend,
    Collect,
    Destination,
    Outcome,
    Route,
    SetHook,
    SettingsChange,
)
from carousel.protocol.worker import OutputFile
from tests.support.deliveries import OWN, URL, Moving, destroy_holders
from tests.support.expected_failures import known
from tests.support.places import Place

FOLDER, BLESSED = "/out", "new-replaces-old"


def site_with_a_folder() -> Moving:
    site = Moving()
    site.places[FOLDER] = Place("old")
    return site


def check_files(site: Moving, name: str = "calib", tasks: int = 4):
    """Look as a plain delete does."""
    outputs = [(site.catalog.campaign(name).id, np.arange(tasks), np.ones(tasks))]

    def check(now, request, *part):
        deletion.check_files(site.engine.at(now).context, request, *part)

    for part in deletion.delivered_parts(site.catalog, outputs):
        if not isinstance(answer := site._answer(site._ask(check, *part)), Outcome):
            return answer
    return Outcome(changed=False, message="")


def lose_successors(site: Moving, url: str) -> None:
    """A place's `files` include those at its routes."""
    place, standing = site.places[url], site.winners()
    place.files = {path: it for path, it in place.files.items() if it not in standing}


def collected(site: Moving, name: str, url: str, **how) -> int:
    """Give `collect`, and count the outputs that get tombstones."""
    before = len(site.places[url].tombstones)
    site.collect(name, **how)
    return len(site.places[url].tombstones) - before


@pytest.mark.parametrize("drop", [True, False], ids=["drop", "intermediate"])
@pytest.mark.parametrize("cure", ["mounted again", "marked"])
def test_outputs_that_a_step_has_read_stay_while_their_folder_is_another(drop, cure):
    site = site_with_a_folder()
    site.head("calib", destination=Destination(url=FOLDER, drop=drop), intermediate=not drop)
    site.step("skim", "calib", seconds=1_000)
    site.until(lambda: site.status("calib").delivered == 4)
    old, site.places[FOLDER] = site.places[FOLDER], Place("new")
    for _ in range(2):
        site.settle()
        (alarm,) = site.engine.outputs.deliveries.alarms()
        assert len(site.kept("calib")) == 4 and "another folder" in alarm.message
        site.restart()
    site.places[FOLDER] = Place(BLESSED) if cure == "marked" else old
    site.wait(200)
    assert len(site.places[FOLDER].files) == 4 and not site.kept("calib")
    assert not site.engine.outputs.deliveries.alarms()


def test_a_delete_is_refused_while_the_folder_is_another():
    site = site_with_a_folder()
    site.head("calib", destination=Destination(url=FOLDER))
    site.settle()
    site.restart()
    assert isinstance(check_files(site), Outcome)
    site.places[FOLDER] = Place("new")
    assert isinstance(check_files(site), Conflict)
    site.places[FOLDER] = Place(BLESSED)
    assert isinstance(check_files(site), Outcome)
    site.settle()
    assert len(site.places[FOLDER].files) == 4


def test_a_delete_is_refused_if_a_delivered_file_has_rotted_at_its_size():
    site = Moving(path=OWN)
    place = site.places[URL]
    place.files = dict.fromkeys(place.files, -1)
    assert isinstance(check_files(site, "reco"), Conflict)


def test_a_new_leader_finishes_a_replacement(monkeypatch):
    monkeypatch.setattr(replacement, "TURN_CAMPAIGNS", 1)
    monkeypatch.setattr(replacement, "TURN_EVERY_S", 100)
    site = site_with_a_folder()
    for name, seconds in ("ended", 1), ("running", [1, 1, 2_000, 5_000]):
        site.head(name, seconds=seconds, destination=Destination(url=FOLDER, path=OWN))
        site.wait(1_000)
    assert site.catalog.campaign("ended").sealed
    site.places[FOLDER] = Place(BLESSED)
    site.until(lambda: site.places[FOLDER].files)
    site.restart()
    site.settle()
    assert len(site.places[FOLDER].files) == 8


def test_a_new_campaign_that_finds_the_new_mark_tells_those_that_know_the_old():
    site = site_with_a_folder()
    for name, place in ("ended", Place("old")), ("new", Place(BLESSED)):
        site.places[FOLDER] = place
        site.head(name, destination=Destination(url=FOLDER))
        site.settle()
    assert len(place.files) == 8


def test_a_collect_goes_on_at_a_copy_of_its_folder():
    site = site_with_a_folder()
    site.head("calib", destination=Destination(url=FOLDER, path=OWN))
    site.settle()
    site.redo("calib", range(4))
    site.settle()
    site.places[FOLDER].mark = BLESSED
    assert site.collect("calib").tasks == 4 == len(site.places[FOLDER].files)


@pytest.mark.parametrize("routed", [False, True])
def test_no_output_is_collected_whose_successor_went_only_to_the_dead_folder(routed):
    site, routes = site_with_a_folder(), (Route(files=("*",), url=FOLDER),) * routed
    url = "s3://main" if routed else FOLDER
    site.head("calib", destination=Destination(url=url, path=OWN, drop=True, routes=routes))
    site.settle()
    site.redo("calib", range(3))
    site.settle()
    (manifests,) = site.places[url].manifests.values()
    for number in [n for n in manifests if manifests[n][0].campaign == "fix" and not routed]:
        del manifests[number]  # the new folder is a copy from before the redo
    lose_successors(site, url)
    site.places[FOLDER].mark = BLESSED
    replacement.Replacement(site.engine.context, f"{FOLDER}/", BLESSED).begin(
        site.catalog.campaign("calib")
    )
    site.redo("calib", [3], "more")
    site.settle()
    assert collected(site, "calib", url) == 1 and site.status("calib").collects_stopped == 3


@pytest.mark.parametrize("routed", [False, True])
@pytest.mark.parametrize("cure", ["old", BLESSED], ids=["mounted again", "marked"])
def test_a_collect_that_is_the_first_to_meet_a_dead_folder_spares_last_versions(routed, cure):
    site, routes = site_with_a_folder(), (Route(files=("*",), url=FOLDER),) * routed
    url = "s3://main" if routed else FOLDER
    site.head("calib", destination=Destination(url=url, path=OWN, drop=True, routes=routes))
    site.settle()
    old = set(site.places[url].files)
    site.redo("calib", range(4))
    site.settle()
    site.places[FOLDER].mark = "new"
    assert site.collect("calib").tasks == 4
    site.restart()
    site.wait(100)
    assert site.engine.outputs.deliveries.alarms()
    site.places[FOLDER].mark = cure
    if cure == BLESSED:
        lose_successors(site, url)
    site.wait(200)
    assert len(old & set(site.places[url].files)) == 4 * (cure == BLESSED)
    row = site.status("calib")
    assert (row.uncollected, row.collects_stopped) == (0, 4 * (cure == BLESSED))
    site.collect("calib", unreplaced=True)
    assert not old & set(site.places[url].files)


def test_files_at_a_route_are_collected_though_the_manifests_folder_was_replaced():
    site, routes = site_with_a_folder(), (Route(files=("*",), url="s3://route"),)
    site.head("calib", destination=Destination(url=FOLDER, path=OWN, routes=routes))
    site.settle()
    site.redo("calib", range(4))
    site.settle()
    (place := site.places[FOLDER]).manifests.clear()
    place.mark = BLESSED
    check_files(site)
    site.settle()
    assert site.collect("calib").tasks == 4 == len(place.files)


@known("journal/bugs/new-campaign-hides-replaced-folder.md")
def test_an_ended_campaign_learns_that_its_folder_is_another():
    site = site_with_a_folder()
    site.head("calib", destination=Destination(url=FOLDER))
    site.settle()
    site.places[FOLDER] = Place("new")
    site.wait(10_000)
    assert site.engine.outputs.deliveries.alarms()


def redone_at_a_route(drop=True):
    site, routes = site_with_a_folder(), (Route(files=("*",), url=FOLDER),)
    site.head("calib", destination=Destination(url="s3://main", path=OWN, drop=drop, routes=routes))
    site.settle()
    site.redo("calib", range(4))
    site.settle()
    return site


@pytest.mark.parametrize(
    "change", [{"remove": True}, {"routes": ()}, {"routes": (Route(files=("*",), url="s3://b"),)}]
)
def test_no_last_version_goes_for_a_successor_in_a_folder_that_was_left(change):
    site = redone_at_a_route()
    lose_successors(site, "s3://main")
    before, site.places[FOLDER].mark = set(site.places["s3://main"].files), "new"
    assert site.collect("calib").tasks == 4
    site.amend(site.catalog.campaigns[-1].name, **change)
    site.wait(200)
    assert site.status("calib").collects_stopped == 4
    assert not collected(site, "calib", "s3://main") and site.status("calib").collects_stopped == 8
    assert set(site.places["s3://main"].files) == before
    assert collected(site, "calib", "s3://main", unreplaced=True) == 4


def test_a_successor_counts_again_once_its_campaign_is_back_at_the_folder():
    site = redone_at_a_route()
    site.amend("calib", remove=True)
    site.amend("calib", url="s3://main")
    assert collected(site, "calib", "s3://main") == 4


def test_a_successor_counts_if_it_was_delivered_anew_before_it_was_dropped():
    site = redone_at_a_route(drop=False)
    site.amend("calib", routes=(), drop=True)
    site.wait(200)
    assert not site.kept("calib") and collected(site, "calib", "s3://main") == 4


@pytest.mark.parametrize("change", [{"remove": True}, {"url": "s3://other"}])
def test_a_collect_that_a_move_stops_is_counted(change):
    site = redone_at_a_route(drop=False)
    site.dead.add("s3://main")
    assert site.collect("calib").tasks == 4
    assert "`collect` stops, with 4 outputs" in site.amend("calib", **change).message
    site.wait(10_000)
    assert site.status("calib").collects_stopped == 4


@pytest.mark.parametrize("mark", ["", "old"], ids=["no mark", "a share below"])
def test_outputs_are_delivered_again_once_a_share_with_no_mark_was_seen_to_be_gone(mark):
    def carry_out(order):
        if gone and (not mark or not isinstance(order, m.OpenDestination)):
            if isinstance(order, m.DeliverOutputs):
                return m.OutputsDelivered(order.token, [], outage="it is bare")
            return m.OrderDone(order.token, "it is bare")
        answer = Moving.carry_out(site, order)
        if mark and isinstance(order, m.DeliverOutputs):
            answer.mounts = [f"{FOLDER}/share"]
        return answer

    site, gone = Moving(), False
    site.places[FOLDER], site.carry_out = Place(mark), carry_out
    site.head("calib", destination=Destination(url=FOLDER, drop=True))
    site.step("skim", "calib", seconds=1_000)
    site.until(lambda: site.status("calib").delivered == 4)
    site.places[FOLDER].files, gone = {}, True
    site.restart()
    site.wait(5_000)
    assert len(site.kept("calib")) == 4 and site.engine.outputs.deliveries.alarms()
    gone = False
    site.wait(500)
    assert len(site.places[FOLDER].files) == 4 and not site.kept("calib")


def test_an_output_whose_tombstone_finds_no_room_gets_a_short_one_first():
    def carry_out(order):
        is_full = len(site.places[URL].files) == 8
        if isinstance(order, m.WriteManifest) and is_full and order.entries[0].weight > 100:
            return m.OrderDone(order.token, "No space left on device")
        return Moving.carry_out(site, order)

    def shape(name):
        files = [OutputFile(f"{n}.dat", 1, bytes(32)) for n in range(200)]
        site.nodes.farm.scripts[name].files = lambda _: files

    site = Moving(settle=False, path=OWN)
    site._shape = shape
    shape("reco")
    site.settle()
    site.redo("reco", range(4))
    site.settle()
    site.carry_out = carry_out
    site.collect()
    assert not site.status("reco").uncollected and len(site.places[URL].files) == 4
    (manifests,) = site.places[URL].manifests.values()
    lasts = {it.output_id: it for entries in manifests.values() for it in entries}
    assert [it.weight for it in lasts.values() if it.event == "collected"] == [200] * 4


@pytest.mark.parametrize("sound", [False, True])
def test_successors_are_looked_for_at_a_route_that_an_earlier_release_left(sound):
    site = redone_at_a_route()
    site.amend("calib", routes=())
    for member in site.catalog.campaign("calib").family:
        member.flags[:] &= ~np.uint16(TaskFlag.ONCE_DELIVERED)
    if not sound:
        lose_successors(site, "s3://main")
    assert collected(site, "calib", "s3://main") == 4 * sound


def test_a_folder_that_was_left_before_the_successors_came_keeps_nothing():
    site = site_with_a_folder()
    site.step("skim", "reco", destination=Destination(url=FOLDER, path=OWN))
    site.settle()
    site.amend("skim", url="s3://later", drop=True)
    site.wait(200)
    site.redo("reco", range(4))
    site.settle()
    site.wait(200)
    site.catalog.campaign("skim").flags[:] |= np.uint16(TaskFlag.ONCE_DELIVERED)
    assert not site.kept("skim") and collected(site, "skim", "s3://later") == 4


@pytest.mark.parametrize("drop", [False, True])
def test_a_delivery_that_finds_a_share_gone_puts_the_earlier_ones_in_doubt(drop):
    def carry_out(order):
        if isinstance(order, m.DeliverOutputs):
            return m.OutputsDelivered(order.token, [], outage="it is bare", bare=True)
        return Moving.carry_out(site, order)

    site = site_with_a_folder()
    site.step("skim", "reco", destination=Destination(url=FOLDER, path=OWN, drop=drop))
    site.settle()
    site.redo("reco", [0])
    site.settle()
    site.wait(200)
    site.places[FOLDER].files, site.carry_out = {}, carry_out
    site.redo("reco", [1], "later")
    site.wait(5_000)
    del site.carry_out
    site.wait(500)
    assert len(site.places[FOLDER].files) == (1 if drop else 4)
    assert collected(site, "skim", FOLDER) == (1 if drop else 2)


def test_nodes_are_told_that_an_intermediate_campaign_drops_its_copies_too():
    site = Moving()
    site.head("calib", destination=Destination(url="s3://other"), intermediate=True)
    site.until(lambda: site.status("calib").delivered)
    told = {(it.url, it.drops) for it in site.orders_of("DeliverOutputs")}
    assert told == {(URL, False), ("s3://other", True)}


@pytest.mark.parametrize("url", [FOLDER, "s3://other"])
def test_a_share_with_no_mark_that_is_replaced_unseen_costs_no_last_copy(url):
    site = Moving()
    site.head("calib", destination=Destination(url=url, drop=True))
    site.step("skim", "calib", seconds=1_000)
    site.until(lambda: site.status("calib").delivered == 4)
    site.places[url] = Place()
    site.wait(5_000)
    assert len(site.places[url].files) == 4 and not site.kept("calib")


def test_a_delete_is_refused_while_one_file_is_gone():
    site = site_with_a_folder()
    site.head("calib", destination=Destination(url=FOLDER))
    site.settle()
    attempt = (files := site.places[FOLDER].files).pop("calib/t2/out")
    assert "a file of task t2 is missing" in str(check_files(site))
    site.wait(200)
    assert len(files) == 3  # its owner may have moved it
    files["calib/t2/out"] = attempt
    assert isinstance(check_files(site), Outcome)


def test_a_program_that_takes_each_file_away_gets_it_twice_at_most():
    def carry_out(order):
        answer = Moving.carry_out(site, order)
        taken.extend(files := site.places[FOLDER].files)
        files.clear()
        return answer

    site, taken = site_with_a_folder(), []
    site.carry_out = carry_out
    site.head("calib", destination=Destination(url=FOLDER, drop=True))
    site.step("skim", "calib", seconds=1_000)
    site.wait(5_000)
    assert len(taken) == 8 and not site.kept("calib") and site.status("calib").ending == "complete"


def test_a_first_version_at_its_plain_path_does_not_pass_for_a_lost_third():
    site = Moving(path="{task}/{file}", drop=True)
    for name in ("fix", "again"):
        site.redo("reco", [0], name)
        site.settle()
    lose_successors(site, URL)
    assert not collected(site, "reco", URL) and len(site.places[URL].files) == 2


def test_unreplaced_outlasts_its_leader_and_holds_for_no_later_collect():
    site = Moving(path=OWN, drop=True)
    for name, unreplaced in ("fix", True), ("again", False):
        site.redo("reco", [0], name)
        site.settle()
        lose_successors(site, URL)
        site.dead.add(URL)
        site.collect()
        site.collect(unreplaced=unreplaced)
        site.restart()
        site.dead.clear()
        site.wait(200)
        assert len(site.places[URL].tombstones) == 1


def test_a_look_takes_many_orders_if_each_gets_only_to_its_first_output(monkeypatch):
    def carry_out(order):
        answer = Moving.carry_out(site, order)
        if isinstance(order, m.FindOutputs):
            del answer.found[1:]
        return answer

    monkeypatch.setattr("carousel.core.outputs.delivery.verifier.ORDER_OUTPUTS", 2)
    site = site_with_a_folder()
    site.head("calib", destination=Destination(url=FOLDER))
    site.settle()
    site.carry_out = carry_out
    assert isinstance(check_files(site), Outcome)
    del site.places[FOLDER].files["calib/t3/out"]
    assert "task t3" in str(check_files(site))


def test_a_look_at_tape_names_the_nodes_copies_and_waits_for_a_recall():
    def carry_out(order):
        answer = Moving.carry_out(site, order)
        if isinstance(order, m.FindOutputs) and site.now < recalled_at:
            answer.found[0], answer.recalling = False, [order.delivery_items[0].key.attempt]
        return answer

    site, url = Moving(), "davs://site/out"
    site.head("calib", destination=Destination(url=url, path=OWN, until="on_tape"))
    site.settle()
    site.places[url].taped |= site.places[url].files.keys()
    site.wait(2_000)
    site.carry_out, recalled_at = carry_out, site.now + 1
    assert isinstance(check_files(site), Outcome)
    first, second = site.orders_of("FindOutputs")
    assert [len(it.nodes) for it in first.copies] == [2] * 4 and len(second.delivery_items) == 1


def test_files_on_tape_are_checked_again_when_their_campaign_becomes_intermediate():
    site = Moving()
    site.head("calib", destination=Destination(url="davs://se/out", path=OWN, until="on_tape"))
    site.until(lambda: len(site.places["davs://se/out"].waiting) == 4)
    site.places["davs://se/out"].taped |= site.places["davs://se/out"].waiting
    site.until(lambda: site.status("calib").delivered == 4)
    site.orders.clear()
    site.command(Amend(campaign="calib", settings=SettingsChange(intermediate=True)))
    site.wait(200)
    assert sum(len(it.delivery_items) for it in site.orders_of("DeliverOutputs") if it.drops) == 4
    assert site.status("calib").delivered == 4


def test_hooks_hear_of_no_new_end_for_each_missing_file_that_is_delivered_again():
    def review(state):
        site.until(lambda: site.status("calib").state == state)
        site.engine.notices.review(site.status())
        return [it.campaign for it in site.engine.notices.hook("shift").queue].count("calib")

    site = site_with_a_folder()
    site.command(SetHook(name="shift", program=["true"]))
    site.head("calib", destination=Destination(url=FOLDER, drop=True))
    site.step("skim", "calib", seconds=1_000)
    assert review("done") == 1
    site.places[FOLDER].files.clear()
    site.holds = lambda order: isinstance(order, m.DeliverOutputs)
    review("delivering")
    site.holds = lambda order: False
    assert review("done") == 1


def test_delivered_intermediate_outputs_stay_while_there_is_no_destination_to_look_at():
    site = site_with_a_folder()
    site.head("calib", destination=Destination(url=FOLDER), intermediate=True)
    site.step("skim", "calib", seconds=1_000)
    site.until(lambda: site.status("calib").delivered == 4)
    site.places[FOLDER] = Place("new")
    site.settle()
    site.amend("calib", remove=True)
    site.wait(200)
    assert len(site.kept("calib")) == 4
    site.amend("calib", url="s3://new")
    site.wait(200)
    assert len(site.places["s3://new"].files) == 4 and not site.kept("calib")


def test_a_delete_looks_for_a_superseded_output_until_it_has_a_successor():
    site = site_with_a_folder()
    site.head("calib", destination=Destination(url=FOLDER))
    site.settle()
    site.redo("calib", [0], seconds=5_000)
    site.amend("calib", url="s3://new")
    site.wait(200)
    assert isinstance(check_files(site), Outcome)
    site.places[FOLDER].files.clear()
    assert "task t0" in str(check_files(site))
    site.settle()
    assert isinstance(check_files(site), Outcome)


@pytest.mark.parametrize("held_up", [m.RemoveFiles, m.WriteManifest])
@pytest.mark.parametrize("lost", [0, 1, 4])
def test_a_removal_that_comes_late_leaves_each_task_its_successor(held_up, lost):
    def carry_out(order):
        if isinstance(order, m.RemoveFiles):
            return m.OrderDone(order.token, "Read-only file system")
        return late.append(order) or m.OrderDone(0)

    site, late = Moving(path=OWN, drop=True), []
    old = set((place := site.places[URL]).files)
    site.redo("reco", range(4))
    site.settle()
    site.carry_out = lambda it: carry_out(it) if type(it) is held_up else Moving.carry_out(site, it)
    site.command(Collect(campaign="reco"))
    site.wait(5 if held_up is m.WriteManifest else 1_000)
    for path in sorted(place.files.keys() - old)[:lost]:
        del place.files[path]
    del site.carry_out
    for order in late:
        site.engine.outputs.deliveries.answered(site.carry_out(order))
    site.wait(200)
    row = site.status("reco")
    assert (len(old & set(place.files)), row.collects_stopped, row.uncollected) == (0, 0, 0)
    assert len({path.split("/")[0] for path in place.files}) == 4
    assert not site.engine.outputs.deliveries.alarms()
    (manifests,) = place.manifests.values()
    assert sum(it.event == "collected" for its in manifests.values() for it in its) == 4
    assert set(place.files.values()) == site.winners()


def test_a_first_version_does_not_pass_for_a_third_that_has_a_plain_path_of_its_own():
    site = Moving(path="{task}/{file}", drop=True)
    site.redo("reco", [0])
    site.settle()
    site.redo("reco", [0], "again", seconds=1_000)
    site.amend(path="{campaign}/{task}/{file}")
    site.settle()
    attempt = (files := site.places[URL].files).pop("again/t0/out")
    assert not collected(site, "reco", URL)
    files["again/t0/out"] = attempt
    assert collected(site, "reco", URL) == 1


def test_nor_does_it_pass_for_a_second_that_has_left_such_a_path():
    site = Moving()
    site.head("calib", destination=Destination(url=FOLDER, path="{task}/{file}"))
    site.settle()
    site.redo("calib", [0], seconds=1_000)
    for path in "{campaign}/{task}/{file}", "{task}/{file}":
        site.amend("calib", path=path)
        site.settle()
        site.wait(200)
    assert isinstance(check_files(site, "fix", 1), Outcome)
    lose_successors(site, FOLDER)
    site.places[FOLDER].files["t0/out"] = site.catalog.campaign("calib").attempt_at[0]
    assert isinstance(check_files(site, "fix", 1), Conflict)


class Slow(Moving):
    """Each output of `calib` has 100 files. A node takes 0.5 s for each that it looks for, and
    answers for the outputs that it has got to in 3 s.
    """

    def __init__(self, **destination):
        self.seen, self.missing, self.fails = [], set(), lambda: False
        super().__init__()
        self.head("calib", destination=Destination(url=FOLDER, **destination))

    def _shape(self, name):
        files = [OutputFile(f"{n}.dat", 1, bytes(32)) for n in range(100 if name == "calib" else 1)]
        self.nodes.farm.scripts[name].files = lambda _: files

    def carry_out(self, order):
        if not isinstance(order, m.FindOutputs):
            return super().carry_out(order)
        answer, took_s = m.OrderDone(order.token, "it is away" * self.fails()), 0
        for delivery_item in () if answer.outage else order.delivery_items:
            if took_s < 3:
                self.seen += (its := [(delivery_item.task, it.name) for it in delivery_item.files])
                answer.found.append(self.missing.isdisjoint(its))
                took_s += 0.5 * len(its)
        then = partial(self.engine.outputs.deliveries.answered, answer)
        self.engine.context.timers.set(self.now + took_s, then)
        return m.OrderDone(0)


@pytest.mark.parametrize("missing", [[], ["0.dat"], ["99.dat"]])
def test_a_slow_store_with_large_outputs_refuses_only_a_delete_whose_files_it_lacks(missing):
    (site := Slow()).settle()
    site.missing = {("t3", name) for name in missing}
    answer = check_files(site)
    assert "task t3 is missing" in str(answer) if missing else isinstance(answer, Outcome)
    assert missing or len(set(site.seen)) == 400 <= len(site.seen) < 450


def test_a_drop_at_a_slow_store_does_not_wait_until_its_look_is_old():
    site = Slow(drop=True)
    site.step("skim", "calib", {"files_per_task": 400}, seconds=1_000)
    site.until(lambda: ("t1", "50.dat") in site.seen)
    assert site.kept("calib") == [1, 2, 3]
    site.orders.clear()
    site.wait(500)
    assert not site.kept("calib") and not site.orders_of("DeliverOutputs")


def test_a_look_that_ends_in_an_outage_has_not_been_in_vain(monkeypatch):
    monkeypatch.setattr(verifier, "ROUND_S", 1_000)
    site = Slow(drop=True)
    site.fails = lambda: ("t1", "50.dat") in site.seen
    site.step("skim", "calib", {"files_per_task": 400}, seconds=1_000)
    site.until(site.fails)
    site.wait(500)
    assert site.kept("calib") == [1, 2, 3] and site.engine.outputs.deliveries.alarms()


def test_a_file_that_fails_holds_up_no_other_drop_once_other_nodes_have_tried():
    def carry_out(order):
        if isinstance(order, m.FindOutputs) and order.delivery_items[0].task == "t0":
            looks.append(order.past_errors)
            if not order.past_errors:
                return m.OrderDone(order.token, "Permission denied")
            del site.places[URL].files["reco/t0/out"]
        return Moving.carry_out(site, order)

    site, looks = Moving(settle=False, drop=True), []
    site.step("skim", "reco", {"files_per_task": 4}, seconds=1_000)
    site.carry_out = carry_out
    site.wait(5_000)
    assert looks == [False, False, False, True] and not site.kept("reco")
    assert len(site.places[URL].files) == 4


def test_a_delete_looks_for_outputs_that_a_step_may_read_before_it_is_carried_out():
    site = site_with_a_folder()
    site.head("calib", destination=Destination(url=FOLDER))
    site.step("skim", "calib", seconds=1_000)
    site.until(lambda: site.status("calib").delivered == 4)
    assert isinstance(check_files(site), Outcome)
    del site.places[FOLDER].files["calib/t2/out"]
    assert "task t2" in str(check_files(site))


@pytest.mark.parametrize("back", [False, True])
def test_an_output_that_is_lost_after_a_look_has_missed_it_counts_only_if_it_is_found(back):
    site = Moving(settle=False, drop=True)
    site.step("skim", "reco", seconds=1_000)
    site.until(lambda: site.status("reco").delivered == 4)
    attempt = (files := site.places[URL].files).pop("reco/t0/out")
    site.holds = lambda it: isinstance(it, m.DeliverOutputs) and it.delivery_items[0].holders
    site.until(lambda: site.status("reco").undelivered)
    if back:
        files["reco/t0/out"] = attempt
    destroy_holders(site)
    site.restart()
    site.wait(5_000)
    assert site.status("reco").ending == ("complete" if back else "incomplete")
    assert site.status("reco").delivered == 3 + back


def test_a_delete_looks_for_outputs_whose_nodes_may_return_before_it_is_carried_out():
    site = site_with_a_folder()
    site.head("calib", destination=Destination(url=FOLDER))
    site.settle()
    for node in site.catalog.campaign("calib").holders[2]:
        site.catalog.site.nodes[node].standing = "written_off"
    del site.places[FOLDER].files["calib/t2/out"]
    assert "task t2" in str(check_files(site))


def test_a_new_folder_removes_no_intermediate_output_that_has_no_destination():
    site = site_with_a_folder()
    site.head("calib", destination=Destination(url=FOLDER), intermediate=True)
    site.step("skim", "calib", seconds=1_000)
    site.until(lambda: site.status("calib").delivered == 4)
    site.amend("calib", remove=True)
    site.places[FOLDER] = Place(BLESSED)
    replacement.Replacement(site.engine.context, f"{FOLDER}/", BLESSED).begin(
        site.catalog.campaign("calib")
    )
    site.settle()
    site.restart()
    site.wait(200)
    assert len(site.kept("calib")) == 4
    site.amend("calib", url=FOLDER)
    site.wait(200)
    assert len(site.places[FOLDER].files) == 4 and not site.kept("calib")


@pytest.mark.parametrize("running", [False, True])
def test_nothing_advises_a_running_intermediate_campaign_to_do_without_a_destination(running):
    site = site_with_a_folder()
    seconds = [1, 1, 1, 10_000 if running else 1]
    site.head("calib", seconds=seconds, destination=Destination(url=FOLDER), intermediate=True)
    site.until(lambda: site.status("calib").delivered == 4 - running)
    site.places[FOLDER].files.clear()
    refusal = str(check_files(site))
    assert "is missing" in refusal and ("--no-destination" in refusal) != running
    site.dead.add("s3://new")
    site.amend("calib", url="s3://new")
    site.wait(100)
    (alarm,) = site.engine.outputs.deliveries.alarms()
    assert ("--no-destination" in alarm.commands[-1]) != running
    assert ("from now on go" in site.amend("calib", remove=True).message) == running
