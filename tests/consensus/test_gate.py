"""The start gate, with real etcd: an old or empty disk never costs an acknowledged entry."""

import os
import signal
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from carousel.consensus import membership, rules, witness
from carousel.consensus.blobs import BlobStore
from carousel.errors import Unavailable
from carousel.net import ports
from carousel.site import credentials, init
from tests.support.logs import lose_entries, needs_etcd, rig, started

pytestmark = needs_etcd
PORTS = ("port", "etcd_client_port", "etcd_peer_port")


@pytest.mark.parametrize("size", [3, 5])
@pytest.mark.parametrize("how", ["rolled back", "wiped"])
async def test_a_stale_majority_waits_and_says_for_what(
    tmp_path: Path, size: int, how: str
) -> None:
    async with started(tmp_path, size) as cluster:
        keeps, stale = await lose_entries(cluster, how)
        cluster.start(*stale)
        await cluster.all_wait_for("whose log reaches entry 21")
        await cluster.all_wait_for("start c1")
        cluster.start(*keeps)
        await cluster.settled()


@pytest.mark.parametrize("size", [3, 5])
@pytest.mark.parametrize("how", ["rolled back", "wiped"])
async def test_all_start_together_after_a_roll_back(tmp_path: Path, size: int, how: str) -> None:
    """The freshest starts last, which is the order that loses entries without the gate."""
    async with started(tmp_path, size) as cluster:
        keeps, stale = await lose_entries(cluster, how)
        cluster.start(*stale, *keeps)
        await cluster.settled()


async def test_without_the_gate_acknowledged_entries_are_lost(tmp_path: Path, monkeypatch) -> None:
    async with started(tmp_path) as cluster:
        _, stale = await lose_entries(cluster, "rolled back")
        monkeypatch.setattr(
            rules, "obstacle", lambda roster, disks, _: None if len(disks) > 1 else "a majority"
        )
        cluster.start(*stale)
        leader = await cluster.leader()
        assert len({*cluster.acknowledged} - {*leader.catalog}) == 20


@pytest.mark.parametrize("size", [3, 5])
async def test_after_all_have_died_a_bare_majority_resumes(tmp_path: Path, size: int) -> None:
    """The leader is among those that never return, and the witnesses restart too."""
    async with started(tmp_path, size) as cluster:
        everyone = [*cluster.coordinators, *cluster.witnesses]
        await cluster.kill(*everyone)
        cluster.start(*everyone)
        await cluster.settled()
        leader = await cluster.write(10)
        epoch = leader.term.epoch
        await cluster.kill(*everyone)
        others = [name for name in cluster.coordinators if name != leader.name]
        cluster.start(*cluster.witnesses, *others[: size // 2 + 1])
        await cluster.settled()
        assert (await cluster.leader()).term.epoch > epoch


async def test_an_old_witness_cannot_vouch_for_an_old_coordinator(tmp_path: Path) -> None:
    async with started(tmp_path) as cluster:
        await cluster.stop("s3", "s1")
        cluster.copy_disk("s1")
        cluster.start("s1")
        await cluster.kill(*cluster.coordinators)
        cluster.copy_disk("c2")
        cluster.start("c1", "c2", "c3")
        await cluster.settled()
        await cluster.kill("c3")
        await cluster.write(5)
        await cluster.kill("c1", "c2", "s1", "s2")
        cluster.roll_back("c2")
        cluster.roll_back("s1")
        cluster.start("c2", "c3", "s1", "s3")
        await cluster.all_wait_for("c1, or for the witnesses s2")
        cluster.start("c1")
        await cluster.settled()


@pytest.mark.parametrize("witnesses", [3, 5])
async def test_a_blackout_that_takes_a_coordinator_and_a_witness_loses_nothing(
    tmp_path: Path, witnesses: int
) -> None:
    """With three it looks just like the test above, until an empty disk shows which was lost."""
    async with started(tmp_path, storage=witnesses) as cluster:
        await cluster.write(10)
        await cluster.kill(*cluster.coordinators, *cluster.witnesses)
        cluster.wipe("c1")
        cluster.start("c2", "c3", *cluster.witnesses[1:])
        if witnesses == 3:
            await cluster.all_wait_for("gone for good on an empty one")
            cluster.start("c1")
        await cluster.settled()


async def test_a_rack_on_old_disks_cannot_vouch_for_its_coordinator(tmp_path: Path) -> None:
    a, b, c = ("c1", "s1", "s2"), ("c2", "s3"), ("c3", "s4", "s5")
    async with started(tmp_path, storage=5, racks=[*"aabcc"]) as cluster:
        await cluster.kill(*a, *b, *c)
        for name in a:
            cluster.copy_disk(name)
        cluster.start(*a, *b, *c)
        await cluster.settled()
        await cluster.kill(*c)
        await cluster.write(5)
        await cluster.kill(*a, *b)
        for name in a:
            cluster.roll_back(name)
        cluster.start(*a, *c)
        await cluster.all_wait_for("c2, or for the witnesses s3:")
        cluster.start(*b)
        await cluster.settled()


async def test_half_of_the_witnesses_do_not_let_old_disks_serve(tmp_path: Path) -> None:
    async with started(tmp_path, storage=4, racks=[*"aabb"]) as cluster:
        await cluster.kill(*cluster.coordinators, *cluster.witnesses)
        for name in (old := (*cluster.coordinators, "s1", "s2")):
            cluster.copy_disk(name)
        cluster.start(*cluster.coordinators, *cluster.witnesses)
        await cluster.write(5)
        await cluster.kill(*cluster.coordinators, *cluster.witnesses)
        for name in old:  # s1 and s2 are then as if they had been down
            cluster.roll_back(name)
        cluster.start(*old)
        await cluster.all_wait_for("3 of the witnesses (s3, s4 not answering)")
        cluster.start("s3", "s4")
        await cluster.all_wait_for("whose log reaches entry 6")


async def test_a_wiped_witness_counts_again(tmp_path: Path) -> None:
    async with started(tmp_path) as cluster:
        await cluster.stop("s1")
        cluster.wipe("s1")
        cluster.start("s1")
        await cluster.stop("s2")
        await cluster.write(3)
        await cluster.kill(*cluster.coordinators)
        cluster.start("c2", "c3")
        await cluster.settled()


async def test_a_founders_marker_never_founds_the_cluster_again(tmp_path: Path) -> None:
    async with rig(tmp_path) as cluster:
        for name in cluster.coordinators:
            cluster.copy_disk(name)
        cluster.start("c1", "c2", *cluster.witnesses)
        await cluster.all_wait_for("c3: no log is here, and a first start needs every coordinator")
        cluster.start("c3")
        await cluster.settled()
        await cluster.kill(*cluster.coordinators)
        for name in cluster.coordinators:
            cluster.roll_back(name)
        cluster.start(*cluster.coordinators)
        await cluster.all_wait_for("which the witnesses have marked")
        await cluster.stop(*cluster.witnesses)
        await cluster.all_wait_for("2 of the witnesses")


async def test_empty_folders_found_nothing(tmp_path: Path) -> None:
    async with rig(tmp_path) as cluster:
        for name in cluster.coordinators:
            cluster.wipe(name)
        cluster.start(*cluster.coordinators, *cluster.witnesses)
        await cluster.all_wait_for("carousel restore")


@pytest.mark.parametrize("size", [3, 5])
async def test_each_rejoins_in_turn_with_any_disk(tmp_path: Path, size: int) -> None:
    """The etcd cluster goes on throughout, and the last to lead has every blob."""
    async with started(tmp_path, size) as cluster:
        leader = await cluster.leader()
        blob = await leader.publish(b"an inventory")
        await leader.append(b"named", (blob,))
        generation = leader.log.membership.gate.standing.generation
        for number, name in enumerate(cluster.coordinators):
            await cluster.kill(name)
            if number % 2 == 0:
                cluster.wipe(name)
            await cluster.write(3)
            cluster.start(name)
            await cluster.settled()
        for keeper in cluster.keepers.values():
            assert keeper.log.membership.gate.standing.generation == generation
            assert keeper.log.blobs.path(blob).read_bytes() == b"an inventory"


@pytest.mark.parametrize("named", ["before it starts", "while it joins", "once it votes"])
async def test_one_that_lacks_a_bulk_file_neither_gains_a_vote_nor_answers(
    tmp_path: Path, monkeypatch, named: str
) -> None:
    receive, catch_up, blobs = BlobStore.receive, membership.Membership._catch_up, []

    async def refuse_at_c3(store, *arguments):
        if cluster.site.data("c3") in store._folder.parents:
            raise Unavailable("the file does not get through")
        await receive(store, *arguments)

    async def name_a_blob():
        while (leader := await cluster.leader()).name == "c3":
            await leader.term.resign()
        blobs.append(await leader.publish(b"an inventory"))
        await leader.append(b"named", tuple(blobs))

    async def catch_up_late(*arguments):
        if not blobs:
            await name_a_blob()
        await catch_up(*arguments)

    async with started(tmp_path) as cluster:
        with monkeypatch.context() as patch:
            patch.setattr(BlobStore, "receive", refuse_at_c3)
            patch.setattr(membership.Membership, "_catch_up", catch_up_late)
            if named != "once it votes":
                await cluster.kill("c3")
                cluster.wipe("c3")
            if named != "while it joins":
                await name_a_blob()
            if named != "once it votes":
                cluster.start("c3")
            await cluster.until(lambda: blobs and blobs[0] in (cluster.waiting()["c3"] or ""))
            third = cluster.keepers["c3"]
            assert b"named" not in third.catalog and not third.term
            assert bool(third.log.membership.store) == (named == "once it votes")
        await cluster.settled()


async def test_two_of_five_rejoin_at_once(tmp_path: Path) -> None:
    async with started(tmp_path, 5) as cluster:
        await cluster.kill("c1", "c2")
        cluster.wipe("c1")
        await cluster.write(3)
        cluster.start("c1", "c2")
        await cluster.settled()
        members = await cluster.keepers["c3"].log.membership.store.gateway.members()
        assert sorted(one.name for one in members if not one.is_learner) == cluster.coordinators


async def test_a_member_that_lost_its_quorum_is_not_replaced_at_once_but_a_killed_one_is(
    tmp_path: Path, monkeypatch
) -> None:
    async with started(tmp_path) as cluster:
        monkeypatch.setattr(membership, "LINGER_S", 1_000)
        third = cluster.keepers["c3"].log.membership
        before = await third.store.gateway.members()
        monkeypatch.setattr(third, "_hopeless", lambda *_: True)
        os.kill(third.process.pid, signal.SIGSTOP)
        await cluster.until(lambda: "its last etcd member" in (cluster.waiting()["c3"] or ""))
        leader = await cluster.write(3)
        assert await leader.log.membership.store.gateway.members() == before
        await cluster.kill("c3")
        cluster.start("c3")
        await cluster.settled()


async def test_a_lone_survivor_and_one_that_returns_resume(tmp_path: Path) -> None:
    async with started(tmp_path) as cluster:
        await cluster.kill("c1", "c2")
        await cluster.until(lambda: "majority" in (cluster.waiting()["c3"] or ""))
        cluster.wipe("c2")
        cluster.start("c2")
        await cluster.settled()


async def test_one_that_dies_while_joining_keeps_no_other_out(tmp_path: Path, monkeypatch) -> None:
    monkeypatch.setattr(membership, "ABANDONED_S", 0.5)
    async with started(tmp_path, 5) as cluster:
        await cluster.kill("c1", "c2")
        leader = await cluster.write(1)
        assert (await leader.log.membership.store.take_seat("c1"))[0] == "c1"
        cluster.start("c2")
        await cluster.until(lambda: "c1 to finish joining" in cluster.waiting()["c2"])
        await cluster.settled()


async def test_one_coordinator_grows_to_three_only_with_all_present(tmp_path: Path) -> None:
    """The log is the same whichever way it is kept. These also go by host names."""
    async with started(tmp_path, 1) as cluster:
        await cluster.stop("c1")
        (first,) = cluster.site.cluster.coordinator
        added = [
            replace(first, name=name, host="localhost", **{key: ports.free_port() for key in PORTS})
            for name in ("c2", "c3")
        ]
        grown = replace(cluster.site.cluster, consensus="etcd", coordinator=[first, *added])
        cluster.site = init.save(cluster.site.folder, grown)
        for node in added:
            credentials.issue(cluster.site, node)
            cluster.coordinators.append(node.name)
        cluster.start("c1", "c2")
        await cluster.all_wait_for("c3: after a change of coordinators or witnesses")
        cluster.start("c3")
        await cluster.settled()
        await cluster.kill("c3")
        cluster.start("c3")
        await cluster.settled()


async def test_a_witness_that_is_needed_may_be_slow_to_seal(tmp_path: Path, monkeypatch) -> None:
    write, seals = witness.Witness._write, set()

    def slowly(self: witness.Witness, known: witness.WitnessReply) -> None:
        if "s3" in self._path.parts and known.sealed > self._known.sealed:
            seals.add(known.sealed)
            time.sleep(2.3)
        write(self, known)

    async with started(tmp_path) as cluster:
        await cluster.write(1)
        await cluster.kill(*cluster.coordinators, *cluster.witnesses)
        monkeypatch.setattr(witness.Witness, "_write", slowly)
        cluster.start("c1", "c2", *cluster.witnesses)
        assert (await cluster.leader()).catalog == cluster.acknowledged
        assert seals
