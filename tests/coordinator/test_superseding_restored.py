"""A restore names the redos that it loses and holds their campaigns, whatever disks are gone."""

import asyncio
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from carousel.client import Client
from carousel.consensus import term
from carousel.consensus.frames import KEPT_REDONE, Redone, with_untold
from carousel.consensus.interface import ANY_CAMPAIGN, Entry, Restored
from carousel.coordinator import batches, checkpoints
from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import NO_NODE
from carousel.errors import Conflict
from carousel.protocol.base import first_id
from carousel.protocol.commands import (
    AcceptRestore,
    Amend,
    CampaignSpec,
    DeleteOutputs,
    Destination,
    DestinationChange,
    Redo,
)
from carousel.protocol.delivery import FindOutputs
from tests.support.clusters import Shell, write_files
from tests.support.deliveries import Delivering
from tests.support.exports import standing, tree
from tests.support.leaders import FILES, playing
from tests.support.logs import Rig, carousel, needs_etcd, started
from tests.support.places import Place
from tests.support.productions import Works
from tests.support.sites import PATIENCE_S, until


def declared(name: str, parent: int | None) -> r.Declared:
    return r.Declared(0, CampaignSpec(name=name, command=["true"]), "", parent=parent)


async def record(cluster: Rig, *records: r.Record) -> None:
    leader, batch = await cluster.leader(), batches.Batch(list(records))
    (entry,) = batches.to_entries(batch, batches.encode(batch), len(leader.catalog))
    entry.blobs = []
    await leader.term.append(entry)
    leader.catalog.append(entry.data)


@pytest.mark.parametrize("size", [1, pytest.param(3, marks=needs_etcd)])
async def test_a_restore_names_the_redos_since_the_backup(tmp_path: Path, size: int) -> None:
    path = tmp_path / "backup.tar"
    async with started(tmp_path, size) as cluster:
        await record(cluster, declared("saved", 0))
        await carousel(cluster.site, "backup", path)
        await record(cluster, declared("plain", None), declared("mended", 0))
        for _ in range(2):  # as for a call that was sent again
            await record(cluster, r.StepRedone(0, 1, "step-mended", None, 1))
        await cluster.kill(*cluster.coordinators)
        cluster.start(*cluster.coordinators)
        await cluster.settled()
        await cluster.kill(*cluster.coordinators)
        for name in cluster.coordinators:
            cluster.wipe(name)
        report = await carousel(cluster.site, "restore", path, "--dry-run")
        assert report["forgotten_redos"] == ["mended", "step-mended"]


def superseded(campaign: int) -> r.TasksChanged:
    return r.TasksChanged(0, campaign, r.pack([0]), r.TaskState.SUPERSEDED, 0, "redone")


async def held_by_restoring(cluster: Rig, path: Path) -> list[int]:
    await cluster.kill(*cluster.coordinators)
    for name in cluster.coordinators:
        cluster.wipe(name)
    await carousel(cluster.site, "restore", path, "--yes")
    cluster.start(*cluster.coordinators)
    taken = (await cluster.leader()).taken
    return sorted([item for item in taken if isinstance(item, Restored)][-1].redone)


@pytest.mark.parametrize("size", [1, pytest.param(3, marks=needs_etcd)])
async def test_each_restore_knows_the_campaigns_that_were_redone_since(tmp_path, size: int) -> None:
    early, late, after = (tmp_path / name for name in ("early", "late", "after"))
    async with started(tmp_path, size) as cluster:
        await record(cluster, superseded(0), superseded(1))
        await carousel(cluster.site, "backup", early)
        await record(cluster, r.RevisionWithdrawn(0, 2, 1, 0))
        await carousel(cluster.site, "backup", late)
        for number in range(20):
            await record(cluster, superseded(1), declared(f"fix-{number}", 1))
        assert await held_by_restoring(cluster, early) == [1, 2]
        await carousel(cluster.site, "backup", after)
        assert await held_by_restoring(cluster, late) == [1]
        assert await held_by_restoring(cluster, early) == [1, 2]
        assert await held_by_restoring(cluster, after) == []


async def checkpoint(rig, client, monkeypatch) -> None:
    await client.status()  # so that it stands for an entry that no earlier backup has
    with monkeypatch.context() as often:
        often.setattr(checkpoints, "MAX_TAIL_ENTRIES", 0)
        first_file = rig.site.data("c1") / "consensus" / "live" / f"{0:020}"
        async with asyncio.timeout(PATIENCE_S):
            while first_file.exists():
                await client.status()  # only an append starts a checkpoint


@pytest.mark.parametrize("checkpointed", [False, True], ids=["in the log", "in a checkpoint"])
async def test_so_it_does_if_the_redo_was_given_before_the_upgrade(
    tmp_path, monkeypatch, checkpointed: bool
) -> None:
    early, late = tmp_path / "early", tmp_path / "late"
    async with playing(tmp_path) as (rig, client):
        with monkeypatch.context() as old_release:
            old_release.setattr(batches, "redone_by", lambda _: [])
            async with rig.coordinator():
                await rig.submit(client)
                await until(lambda: len(rig.acknowledged()) == FILES)
                await carousel(rig.site, "backup", early)
                await client.command(Redo(campaign="reco", name="fix", tasks=["7"]))
                if checkpointed:
                    await checkpoint(rig, client, monkeypatch)
                await carousel(rig.site, "backup", late)
        async with rig.coordinator():
            await client.status()
        if not checkpointed:  # or a last checkpoint may have ended after that backup
            assert not (await carousel(rig.site, "restore", late, "--dry-run"))["holds_campaigns"]
        await carousel(rig.site, "restore", early, "--yes")
        async with rig.coordinator():
            assert (await client.campaign("reco")).ending == "held"


@pytest.mark.parametrize(("saved", "forgotten"), [(0, 0), (1, 0), (1, 1)])
async def test_a_checkpoint_from_before_the_upgrade_holds_none_for_redos_that_the_backup_has(
    tmp_path, monkeypatch, saved: int, forgotten: int
) -> None:
    async with playing(tmp_path) as (rig, client):
        with monkeypatch.context() as old_release:
            old_release.setattr(batches, "redone_by", lambda _: [])
            async with rig.coordinator():
                await rig.submit(client)
                await until(lambda: len(rig.acknowledged()) == FILES)
                if saved:
                    await client.command(Redo(campaign="reco", name="fix", tasks=["7"]))
                await carousel(rig.site, "backup", path := tmp_path / "backup.tar")
                if forgotten:
                    await client.command(Redo(campaign="reco", name="more", tasks=["6"]))
                await checkpoint(rig, client, monkeypatch)
        async with rig.coordinator():
            await client.status()
        report = await carousel(rig.site, "restore", path, "--yes")
        assert saved or not report["holds_campaigns"]
        async with rig.coordinator():
            alarms = (await client.status()).alarms
            assert sum("forgotten a redo" in alarm for alarm in alarms) == forgotten


def test_a_withdrawal_counts_as_a_redo_before_any_output_is_superseded():
    site = Works(4)
    site.head("reco")
    site.settle()
    site.catalog.apply(r.RevisionWithdrawn(site.now, 0, 1, first_id(2)))
    assert site.catalog.campaigns[0].redone_total == 1


def test_what_a_head_has_told_of_is_not_put_later_by_a_checkpoint():
    known = (Redone(0, 5, 1),)
    assert with_untold(known, {1: 90, 2: 90}, {1: 3, 2: 4}) == (*known, Redone(0, 90, 2, 4))
    assert with_untold(known := (Redone(0, 5, ANY_CAMPAIGN),), {2: 90}, {2: 4}) == known


async def test_so_it_does_if_no_leader_has_begun_since_the_upgrade(tmp_path, monkeypatch) -> None:
    def as_0_2_0(head, **fields):
        return replace(head, **fields | {"redone": None})

    async with started(tmp_path, 1) as cluster:
        await carousel(cluster.site, "backup", path := tmp_path / "backup.tar")
        leader, batch = await cluster.leader(), batches.Batch([superseded(0)])
        with monkeypatch.context() as old_release:  # only the entry's data tells of the redo
            old_release.setattr(term, "replace", as_0_2_0)
            await leader.term.append(Entry(len(leader.catalog) + 1, batches.encode(batch)))
        assert await held_by_restoring(cluster, path) == [ANY_CAMPAIGN]


@pytest.mark.parametrize("restored", [False, True])
async def test_so_it_does_if_the_old_release_had_restored_a_backup(tmp_path, restored) -> None:
    early, late = tmp_path / "early", tmp_path / "late"
    async with started(tmp_path, 1) as cluster:
        await carousel(cluster.site, "backup", early)
        for number in range(10):
            await record(cluster, declared(f"plain-{number}", None))
        await carousel(cluster.site, "backup", late)
        if restored:
            await held_by_restoring(cluster, early)
        leader = await cluster.leader()
        # The redo as 0.2.0 appends it, and the first entry of a leader of this release.
        redo = Entry(len(leader.catalog) + 1, batches.encode(batches.Batch([superseded(0)])))
        first = Entry(redo.sequence + 1, batches.encode(batches.Batch()))
        first.redone_before, first.redone_totals = {0: redo.sequence}, {0: 1}
        for entry in (redo, first):
            await leader.term.append(entry)
            leader.catalog.append(entry.data)
        assert await held_by_restoring(cluster, late) == [0]


async def test_all_are_held_only_if_too_many_were_redone_since_the_backup(tmp_path) -> None:
    early, late = tmp_path / "early", tmp_path / "late"
    async with started(tmp_path, 1) as cluster:
        await carousel(cluster.site, "backup", early)
        for number in range(5 * KEPT_REDONE):
            await record(cluster, superseded(number))
        await carousel(cluster.site, "backup", late)
        await record(cluster, superseded(3))
        assert await held_by_restoring(cluster, late) == [3]
        assert ANY_CAMPAIGN in await held_by_restoring(cluster, early)


def restored(site: Works, redone: list[int], epoch: int) -> None:
    """No manifest lists what was delivered, as before 0.4.0."""
    site.catalog.apply(r.RestoredFromBackup(site.now, first_id(epoch), True, redone=redone))
    for campaign in site.catalog.campaigns:
        site.catalog.apply(r.ManifestsRead(site.now, campaign.id, campaign.place, 0))


def test_what_is_made_from_a_held_campaign_is_held_with_it():
    site = Works(4)
    site.head("reco")
    site.head("other")
    site.step("skim", "reco")
    site.settle()
    restored(site, [0], 2)
    site.restart()
    site.step("merge", "skim", {"files_per_task": 2})
    site.wait(200)
    status = site.status()
    assert [row.ending for row in status.campaigns] == ["held", "complete", "held", "held"]
    assert {alarm.commands for alarm in status.alarm_details} == {("carousel accept reco",)}
    site.command(ACCEPT)
    site.settle()
    assert {row.ending for row in site.status().campaigns} == {"complete"}


ACCEPT, ALL = AcceptRestore(campaign="reco"), [0, 1, 2, 3]


class Looking(Delivering):
    """Its nodes answer no order for a destination but the look that comes before a drop."""

    def __init__(self, tasks: int) -> None:
        self.place, self.down, self.orders = Place(), False, []
        self.holds = lambda order: not isinstance(order, FindOutputs)
        self.place.shows = lambda *_: True  # the tests only record their deliveries
        Works.__init__(self, tasks)


def deliver(site: Works) -> None:
    """The stand-in nodes never answer a delivery."""
    site.engine.context.record(r.OutputsFlagged(site.now, 0, r.pack(ALL), r.TaskFlag.DELIVERED))
    site.wait(200)


def delete(site: Works) -> None:
    outputs = [(0, np.array(ALL, np.int32), np.ones(len(ALL), np.int64))]
    command = DeleteOutputs(campaign="reco", through=1)
    site._answer(site._ask(site.engine.delete_outputs, command, outputs))


def delivered_and_held(drop: bool = False, flags: int = r.TaskFlag.DELIVERED, **spec) -> Works:
    site = Looking(4)
    site.head("reco", destination=Destination(url="/results", drop=drop), **spec)
    site.settle()
    site.catalog.apply(r.OutputsFlagged(site.now, 0, r.pack(ALL), flags))
    restored(site, [0], 2)
    site.restart()
    return site


@pytest.mark.parametrize("way", ["drop", "intermediate"])
def test_a_held_campaign_keeps_what_a_step_has_read_until_it_is_delivered_anew(way: str):
    site = delivered_and_held(**{way: True})
    site.step("skim", "reco")
    site.wait(200)
    assert site.kept("reco") == ALL
    site.command(ACCEPT)
    site.settle()
    assert site.status("skim").committed == 4
    assert site.kept("reco") == ALL
    deliver(site)
    assert site.kept("reco") == []


def test_so_it_does_if_its_destination_is_removed_meanwhile():
    site = delivered_and_held(intermediate=True)
    site.command(Amend(campaign="reco", destination=DestinationChange(remove=True)))
    site.step("skim", "reco")
    site.command(ACCEPT)
    site.settle()
    site.restart()
    site.wait(200)
    assert site.kept("reco") == ALL


def test_nor_does_a_deletion_take_them_for_delivered():
    site = delivered_and_held()
    delete(site)
    assert site.kept("reco") == ALL
    site.command(ACCEPT)
    deliver(site)
    delete(site)
    assert site.kept("reco") == []


def test_a_held_step_drops_its_own_once_the_hold_of_its_parent_ends():
    site = Looking(4)
    site.head("reco")
    site.step("skim", "reco", destination=Destination(url="/results", drop=True))
    site.settle()
    site.catalog.apply(r.OutputsFlagged(site.now, 1, r.pack(ALL), r.TaskFlag.DELIVERED))
    restored(site, [0], 2)
    site.restart()
    site.step("merge", "skim")
    site.wait(200)
    assert site.kept("skim") == ALL
    site.command(ACCEPT)
    site.settle()
    site.wait(200)
    assert site.kept("skim") == []


DROPPED = r.TaskFlag.DELIVERED | r.TaskFlag.DROPPED


def test_a_dropped_output_counts_as_delivered_only_once_it_is_found_again():
    site = delivered_and_held(drop=True, flags=DROPPED)
    assert "4 outputs delivered and dropped before will be looked" in site.command(ACCEPT).message
    for _ in range(2):
        site.wait(200)
        row = site.status("reco")
        assert (row.delivered, row.undelivered, row.state) == (0, 4, "delivering")
        site.restart()


def test_those_of_a_step_are_not_called_lost_while_its_parent_keeps_them_from_being_found():
    site, accept = Works(4), AcceptRestore(campaign="skim")
    site.head("reco")
    site.step("skim", "reco", destination=Destination(url="/results", drop=True))
    site.settle()
    site.catalog.apply(r.OutputsFlagged(site.now, 1, r.pack(ALL), DROPPED))
    site.catalog.apply(r.OwnerChanged(site.now, 1, "bob"))
    restored(site, [0, 1], 2)
    site.restart()
    refusal = site.command(accept)
    assert isinstance(refusal, Conflict) and "carousel accept reco" in str(refusal)
    site.command(ACCEPT)
    assert "4 outputs delivered and dropped before will be looked" in site.command(accept).message


def test_a_new_leader_looks_for_them_though_every_node_joins_before_it_has_counted_its_losses():
    site = Works(4)
    site.head("reco", destination=Destination(url="/results", drop=True))
    for number in range(5):
        site.head(f"later-{number}")
    site.settle()
    site.engine.context.record(r.OutputsFlagged(site.now, 0, r.pack(ALL), DROPPED))
    site.wait(200)
    restored(site, [0], 2)
    site.command(ACCEPT)
    site.restart()
    site.wait(20)
    assert (site.engine.outputs.out_of_reach(0), site.engine.outputs.lost(0)) == (4, 0)
    assert site.engine.outputs.deliveries._delivery_queues[0]._lost == set(ALL)


def accepted_with_a_step(dropped: list[int], drop: bool = True) -> Works:
    """The step has read nothing, and so claims every output."""
    site = Works(12)
    site.head("reco", destination=Destination(url="/results", drop=drop))
    site.settle()
    site.step("skim", "reco", seconds=10**6)
    site.engine.context.record(r.OutputsFlagged(site.now, 0, r.pack(dropped), DROPPED))
    restored(site, [0], 2)
    site.command(ACCEPT)
    site.restart()
    site.wait(20)
    return site


def arrive(site: Works, tasks: list[int]) -> None:
    site.engine.outputs.deliveries._delivery_queues[0]._record(np.array(tasks))


@pytest.mark.parametrize("drop", [True, False])
def test_only_an_output_that_had_been_dropped_is_dropped_for_being_found(drop: bool):
    site = accepted_with_a_step([1, 9], drop)
    site.engine.context.record(r.OutputsMoved(site.now, 0, r.pack([2]), r.pack([NO_NODE] * 2)))
    arrive(site, [1, 2, 3, 9])
    assert site.kept("reco") == [task for task in range(12) if task not in (1, 9)]


def test_a_second_restore_leaves_the_drops_that_the_first_took_back_marked():
    site = accepted_with_a_step([9])
    site.engine.context.record(r.OutputsFlagged(site.now, 0, r.pack([1]), DROPPED))
    restored(site, [0], 4)
    site.command(ACCEPT)
    assert np.flatnonzero(site.catalog.campaigns[0].only_sought(np.arange(12))).tolist() == [1, 9]


def test_outputs_that_are_only_looked_for_take_no_room_from_their_campaign():
    site = accepted_with_a_step([1, 2, 9])
    waiting = site.engine.scheduler.step_manager._intermediates[0]._count_kept
    assert waiting() == 9
    arrive(site, [1])
    assert waiting() == 9
    spare = r.OutputsMoved(site.now, 0, r.pack([2]), r.pack(site.catalog.campaigns[0].holders[0]))
    site.engine.context.record(spare)
    assert waiting() == 10


def move(site: Works) -> None:
    site.command(Amend(campaign="reco", destination=DestinationChange(url="/elsewhere")))


@pytest.mark.parametrize("way", ["drop", "delete", "step"])
def test_of_the_dropped_outputs_just_those_that_a_forgotten_collect_took_are_lost(tmp_path, way):
    shell = Shell(tmp_path)
    write_files(tmp_path / "raw", 3, 100)
    shell.init("--time-scale", 5_000, "--coordinators", 1)
    with shell.cluster() as local, Client(shell.site) as client:
        client.add_inventory(tmp_path / shell.json("library", "ingest", "raw")["inventory"])
        command, there = ["echo", "bad", ">", "old"], {"url": "results", "drop": way == "drop"}
        there["path"] = "{output_id}/{file}"
        reco = shell.campaign("reco", command, {"datasets": ["raw"]}, destination=there)
        shell("submit", reco, "--wait")
        if way == "step":
            shell("submit", shell.campaign("skim", command, {"outputs_of": "reco"}), "--wait")
        if way != "drop":
            shell("outputs", "reco", "--delete", "--yes")
        shell("backup", "catalog.tar")
        redo = ["redo", "reco", "--name", "fix", "--task", 0]
        shell(*redo, "--yes", "--", "echo", "good", ">", "new")
        shell("wait", "reco")
        shell("collect", "reco", "--yes")
        shell("wait", "reco")
        local.stop("c1")
        shell("restore", "catalog.tar", "--yes")
        local.start()
        local.wait_ready()
        shell("wait", "reco", status=3)
        shell("accept", "reco", "--yes")
        shell("wait", "reco", status=7)
        row = client.campaign("reco")
        assert (row.delivered, row.outputs_lost) == (2, 1)
        shell(*redo, "--yes", "--", "echo", "good", ">", "new")
        shell("wait", "reco")
        row = client.campaign("reco")
        assert (row.delivered, row.outputs_lost) == (3, 0)


@pytest.mark.parametrize("again", [True, False], ids=["given again", "not given again"])
def test_outputs_that_a_forgotten_redo_superseded_are_not_handed_out(tmp_path, again: bool):
    shell, results = Shell(tmp_path), tmp_path / "results"
    write_files(tmp_path / "raw", 3, 100)
    shell.init("--time-scale", 5_000, "--coordinators", 1)
    redo = ["redo", "reco", "--name", "fix", "--revision", 1, "--yes"]
    redo += ["--", "echo", "good", ">", "new"]
    with shell.cluster() as local, Client(shell.site) as client:
        client.add_inventory(tmp_path / shell.json("library", "ingest", "raw")["inventory"])
        command, destination = ["echo", "bad", ">", "old"], {"url": "results"}
        reco = shell.campaign("reco", command, {"datasets": ["raw"]}, destination=destination)
        shell("submit", reco, "--wait")
        shell("backup", "catalog.tar")
        shell(*redo)
        shell("wait", "reco")
        local.stop("c1")
        assert "are held" in shell("restore", "catalog.tar", "--yes")
        local.start()
        local.wait_ready()
        shell("wait", "reco", status=3)
        row = client.campaign("reco")
        assert (row.ending, row.delivered) == ("held", 0)
        assert "carousel accept reco" in shell("outputs", "reco", "--fetch", "got", status=2)
        assert not (tmp_path / "got").exists()
        if again:
            shell(*redo)
            shell("wait", "reco", status=3)
            assert not client.campaign("fix").delivered
        shell("accept", "reco", "--yes")
        shell("wait", "reco")
        shell("outputs", "reco", "--fetch", "got")
    wanted = b"good\n" if again else b"bad\n"
    assert list(tree(tmp_path / "got").values()) == [wanted] * 3
    assert list(standing(results).values()) == [wanted] * 3


def test_acceptance_says_how_many_listed_outputs_went_to_an_earlier_destination():
    move(site := delivered_and_held(drop=True, flags=DROPPED | r.TaskFlag.LISTED))
    site.engine.context.record(r.ManifestsRead(site.now, 0, "/elsewhere/", 0))
    assert "4 outputs went to an earlier destination" in site.command(ACCEPT).message
    assert site.kept("reco") == []
