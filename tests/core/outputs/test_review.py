"""An output that does not stand is not delivered, approved, listed or taken for a successor."""

import random

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from carousel.coordinator.manifest import Books
from carousel.core.catalog import records as r
from carousel.core.catalog import snapshot, standing, trials
from carousel.core.catalog.bulk import FileBatch
from carousel.core.catalog.records import Flaw, TaskFlag
from carousel.core.outputs import deletion
from carousel.core.portions import Portions
from carousel.errors import Conflict
from carousel.protocol import commands as c
from carousel.protocol.base import NO_CHECKSUM
from tests.support.deliveries import OWN, URL, Moving
from tests.support.expected_failures import known, need
from tests.support.productions import Works

SUMS = c.Destination(url=f"{URL}-sums", path=OWN)


class Production(Moving):
    """`reco` has four tasks, `pairs` two, and `total` one. No flawed output may be delivered."""

    def __init__(self, portions=None, **more):
        super().__init__(path=OWN, settle=False, **more)
        self.step("pairs", "reco", {"files_per_task": 2})
        self.step("total", "pairs", {"group_by": "all"}, destination=SUMS)
        if portions:
            self._portions = portions
            self.restart()

    def _store(self, records):
        super()._store(records)
        for it in records:
            if isinstance(it, r.OutputsFlagged) and it.flags & TaskFlag.DELIVERED:
                member = self.catalog.campaigns[it.campaign]
                assert not standing.flaws(member, r.unpack(it.tasks)).any()

    def correct(self, file: int, retired: bool = False) -> None:
        rows = self._blobs["inventory"].take([file]).append_column("id", pa.array([file], "int32"))
        rows = rows.append_column("retired", pa.array([retired]))
        self._blobs[blob := f"correction {len(self._blobs)}"] = rows
        self._answer(self._ask(self.engine.add_files, None, None, (blob, FileBatch(rows))))

    def scan(self, differing=(), matching=()) -> None:
        found = np.array(differing, np.int32), np.array(matching, np.int32)
        self._answer(self._ask(self.engine.add_files, None, None, None, found))

    def listed(self) -> list[int]:
        return [len(self.places[url].standing()) for url in (URL, SUMS.url)]

    def figures(self, name: str) -> list[int]:
        return [getattr(self.status(it), name) for it in ("reco", "pairs", "total")]


def outdated_while_the_destinations_are_down() -> Production:
    site = Production()
    site.dead |= {URL, SUMS.url}
    site.settle()
    site.correct(0)
    site.dead.clear()
    site.wait(2_000)
    return site


@pytest.mark.parametrize("cure", ["accept", "redo"])
def test_an_outdated_output_and_its_sum_are_delivered_only_once_they_stand(cure):
    site = outdated_while_the_destinations_are_down()
    for _ in "before", "after":
        assert site.figures("outdated") == [1, 1, 1] and site.figures("delivered") == [3, 0, 0]
        assert site.figures("ending") == ["incomplete"] * 3
        site.restart()
        site.wait(100)
    assert site.status("total").why.commands == ["carousel inventory outdated reco"]
    if cure == "accept":
        site.command(c.ChangeCampaign(campaign="reco", verb="accept_outdated"))
    else:
        site.redo("reco", [0])
    site.settle()
    assert site.figures("delivered") == [4, 0, 1] and site.figures("ending") == ["complete"] * 3
    assert not site.catalog.site.outdated_roots


def test_a_fetch_leaves_it_out_and_the_delete_that_follows_keeps_it():
    site = outdated_while_the_destinations_are_down()
    pairs, context = site.catalog.campaign("pairs"), site.engine.at(site.now).context
    books = Books.of(site.catalog, pairs, set())
    assert books.rows("committed").sum() == 1 and not books.rows("superseded").any()
    assert (books.rows("remainder") == ~books.rows("committed")).all()
    command = c.DeleteOutputs(campaign="pairs", keep_unreplaced=True)
    outcome = deletion.delete(context, command, [(pairs.id, np.arange(2), np.ones(2))])
    assert (outcome.tasks, outcome.unreplaced) == (1, 1)


@pytest.mark.parametrize(("adler32", "outdated"), [(NO_CHECKSUM, 1), (7, 0)])
def test_a_later_scan_ends_a_change_only_if_the_file_has_a_checksum(adler32, outdated):
    (site := Production()).settle()
    site.catalog.files.adler32[0] = adler32
    site.scan([0])
    site.scan(matching=[0])
    site.wait(100)
    assert site.figures("outdated") == [outdated] * 3


def test_an_outdated_output_is_no_successor():
    (site := Production()).settle()
    site.redo("reco", [0, 1])
    site.settle()
    site.correct(0)
    assert (site.collect("reco").tasks, site.collect("total").tasks) == (1, 0)


def test_a_trial_with_an_outdated_output_is_not_approved():
    site = Works()
    site.head("reco", first=[0, 1])
    site.step("skim", "reco")
    site.until(lambda: site.status("skim").committed == 2)
    Production.correct(site, 0)
    found = trials.shortcomings(site.catalog.campaign("reco"))
    assert [it.partition(":")[0] for it in found] == [
        f"{name} has 1 outdated output" for name in ("reco", "skim")
    ]
    assert isinstance(site.command(c.Approve(campaign="reco", reason="fine")), Conflict)


def upgrade_with_a_doubt(site: Production) -> None:
    site.catalog.campaign("reco").facts.doubts.append((r.pack([1]), {"zcat:1": 1}))
    facts, pages = snapshot.take(site.catalog, whole=True)
    del (stored := msgspec.msgpack.decode(facts))["site"]["has_flaws_stored"]
    site.dead.clear()
    site.restart((msgspec.msgpack.encode(stored), pages))
    site.wait(2_000)


@pytest.mark.parametrize("cure", ["excuse", "redo"])
def test_the_manifests_no_longer_list_a_delivered_output_that_is_in_doubt(cure):
    (site := Production()).settle()
    upgrade_with_a_doubt(site)
    assert site.listed() == [3, 0]
    if cure == "excuse":
        site.command(c.Amend(campaign="reco", settings=c.SettingsChange(may_fail=["zcat:1"])))
    else:
        site.redo("reco", [1])
    site.wait(2_000)
    assert site.listed() == [4, 1]


def test_what_format_4_had_in_doubt_is_flagged_with_all_that_was_made_from_it():
    site = Production()
    site.dead |= {URL, SUMS.url}
    site.settle()
    upgrade_with_a_doubt(site)
    assert site.figures("doubtful") == [1, 1, 1] and site.figures("delivered") == [3, 0, 0]
    site.command(c.Amend(campaign="reco", settings=c.SettingsChange(may_fail=["zcat:1"])))
    site.wait(200)
    assert site.figures("delivered") == [4, 0, 1] and site.figures("ending") == ["complete"] * 3


def test_a_review_takes_turns_and_nothing_stands_until_a_later_leader_has_ended_it():
    (site := Production(Portions(files=1), tasks=60)).settle()
    reco, withdrawal = (
        site.catalog.campaign("reco"),
        c.Redo(campaign="reco", name="fix", revision=1),
    )
    site.engine.redos.withdraw(withdrawal)
    site.engine.step(site.now)
    assert 0 < standing.count(reco, Flaw.WITHDRAWN) <= 10
    total = site.catalog.campaign("total")
    assert not standing.stands(site.catalog, total, np.arange(1)).any()
    assert site.status("total").ending is None
    site.restart()
    site.wait(10)
    assert site.figures("superseded") == [60, 30, 1] and not site.catalog.site.under_review


@pytest.mark.parametrize("seed", range(12))
def test_causes_come_and_go_at_any_time(seed):
    """After each move, `validate` derives every flaw again, and `_store` checks each delivery."""
    draw, site = random.Random(seed), Production(Portions(files=1) if seed % 2 else None, tasks=12)
    for _ in range(15):
        site.wait(draw.choice([0, 5, 60, 200]))
        file = draw.randrange(12)
        match draw.randrange(5):
            case 0:
                site.correct(file)
            case 1:
                site.scan([file])
            case 2:
                site.scan(matching=range(12))
            case 3:
                site.command(c.ChangeCampaign(campaign="reco", verb="accept_outdated"))
            case 4:
                site.restart()
    site.settle()
    site.wait(500)
    for name, url in ("reco", URL), ("total", SUMS.url):
        member = site.catalog.campaign(name)
        good = standing.stands(site.catalog, member, np.arange(member.tasks.count))
        assert site.places[url].standing() == set(member.attempt[good].tolist())
    site.command(c.ChangeCampaign(campaign="reco", verb="accept_outdated"))
    site.wait(500)
    assert site.listed() == [12, 1]
    assert site.figures("delivered") == [12, 0, 1] and site.figures("ending") == ["complete"] * 3


@pytest.mark.parametrize("cure", ["accept", "redo"])
def test_the_manifests_no_longer_list_a_delivered_output_that_has_become_outdated(cure):
    (site := Production()).settle()
    site.correct(0)
    site.wait(2_000)
    assert site.listed() == [3, 0]
    if cure == "accept":
        site.command(c.ChangeCampaign(campaign="reco", verb="accept_outdated"))
    else:
        site.redo("reco", [0])
    site.wait(2_000)
    assert site.listed() == [4, 1]


def test_a_later_leader_tells_the_manifests_of_a_campaign_that_had_long_ended():
    site = Moving()
    site.wait(2_000)
    site.dead.add(URL)
    Production.correct(site, 0)
    site.wait(2_000)
    site.restart()
    site.dead.clear()
    site.wait(2_000)
    assert len(site.places[URL].standing()) == 3


@pytest.mark.parametrize("failover", [False, True])
def test_a_correction_of_a_file_that_many_tasks_share_queues_their_campaign_again(failover):
    site = Works(41, portions=Portions(files=4, pairs=4))
    site.head("reco", [[task, 40] for task in range(40)])
    reco = site.catalog.campaign("reco")
    while not (before := reco.facts.counts[r.TaskState.COMMITTED]):
        site.wait(1)
    Production.correct(site, 40)
    if failover:
        site.restart()
    site.settle()
    assert not any(isinstance(it, r.TasksChanged) for batch in site.batches for it in batch)
    assert (site.status("reco").committed, site.status("reco").outdated) == (40, before)


@known("journal/bugs/correcting-a-shared-file-stops-commits.md")
def test_retiring_a_file_abandons_its_many_readers_in_portions():
    site = Works(41, portions=Portions(files=4, pairs=4))
    site.head("reco", [[task, 40] for task in range(40)])
    Production.correct(site, 40, retired=True)
    records = (it for batch in site.batches for it in batch if isinstance(it, r.TasksChanged))
    need(sizes := [len(r.unpack(it.tasks)) for it in records])
    assert max(sizes) < 40
