"""Seeded walks that mix steps, redos, `collect`, restores, outages and late requests."""

import contextlib
from collections import Counter
from random import Random

import numpy as np

from carousel.core.catalog.records import TaskFlag, TaskState
from carousel.core.catalog.succession import unvouched
from carousel.core.outputs.delivery.owed import flagged
from carousel.core.outputs.replicas.needs import kept
from carousel.errors import Unavailable
from carousel.protocol import commands as c
from carousel.protocol.storage import OutputKey
from tests.support.deliveries import OWN, URL, Follower, Moving, Restorable
from tests.support.scheduler import FILE_BYTES

NAMES = ("reco", "skim")
MOVES = 25


def commits(campaign) -> int:
    return sum(campaign.facts.counts[TaskState.COMMITTED :])


class Walk:
    tasks, with_raw = 4, False

    def __init__(self, seed: int) -> None:
        self.rng = rng = Random(seed)
        path = rng.choice([OWN, "{campaign}/{task}/{file}"])
        self.site = site = Restorable(False, self.tasks, path=path, drop=rng.random() < 0.5)
        path = rng.choice([OWN, "skim/{task}/{attempt}", "skim/{task}/{file}"])
        destination = c.Destination(url=URL, path=path)
        site.step("skim", "reco", {"with_raw": self.with_raw}, destination=destination)
        self.backups, self.seen = [site.back_up()], Counter()

    def redo(self, name: str, keys: list[int]) -> None:
        root = self.site.catalog.campaign(name)
        keys = np.array([key for key in keys if key < root.versions.count], np.int64)
        if len(keys := keys[root.versions.states(keys) == TaskState.COMMITTED]):
            self.seen["redos"] += 1
            self.site.redo(name, keys.tolist(), f"fix-{self.seen['redos']}")

    def resume(self) -> None:
        for name in NAMES:
            self.site.command(c.AcceptRestore(campaign=name))
            self.site.command(c.ChangeCampaign(campaign=name, verb="resume"))

    def restore(self) -> None:
        self.seen["restores"] += 1
        site, saved = self.site, self.rng.choice(self.backups)
        site.restore(saved, accept=False)
        for now, then in zip(
            site.catalog.campaigns, site.catalog_in(saved[0]).campaigns, strict=False
        ):
            assert commits(now) == commits(then)  # until it is accepted, nothing runs or goes
            assert kept(now, slice(then.tasks.count))[kept(then, slice(None))].all()

    def land_late(self) -> None:
        """Any request that was ever sent may reach the destination, once more or at last."""
        site, self.site.down = self.site, False
        for order in self.rng.sample(site.orders, min(len(site.orders), 10)):
            site.carry_out(order)

    def move(self) -> None:
        site, rng = self.site, self.rng
        moves = [
            lambda: self.redo(rng.choice(NAMES), sorted(rng.sample(range(4), 2))),
            lambda: site.command(c.Collect(campaign=rng.choice(NAMES), unreplaced=True)),
            lambda: self.backups.append(site.back_up()),
            lambda: setattr(site, "down", rng.random() < 0.3),
            self.resume,
            self.land_late,
            self.restore,
            site.restart,
        ]
        lost = rng.choice([0, 0, 0.4])
        site.holds = lambda _: rng.random() < lost
        rng.choices(moves, [3, 3, 1, 1, 2, 2, 1, 1])[0]()
        site.wait(rng.choice([1, 30, 300]))

    def check(self) -> None:
        """What counts as delivered is there."""
        there = set(self.site.place.files.values())
        for member in (it for it in self.site.catalog.campaigns if not unvouched(it)):
            delivered = flagged(member, slice(None), TaskFlag.DELIVERED)
            assert set(member.attempt[delivered & (member.state == TaskState.COMMITTED)]) <= there

    def end(self) -> None:
        """With no more faults, the manifests come to list just what counts as delivered."""
        site = self.site
        site.down, site.holds = False, lambda _: False
        site.restart()  # a node answers each order for as long as its connection lasts
        site.wait(2_000)
        self.resume()
        site.wait(2_000)
        self.check_manifests()
        for order in site.orders_of("WriteManifest"):  # any may still land late
            site.carry_out(order)
        self.check_manifests()
        self.seen["tombstones"] += len(site.place.tombstones)

    def check_manifests(self) -> None:
        site = self.site
        self.check()
        delivered = {
            attempt
            for member in site.catalog.campaigns
            for attempt in member.attempt[flagged(member, slice(None), TaskFlag.DELIVERED)]
        }
        assert site.place.standing() == site.winners() & delivered


def walk_all(kind: type[Walk], seeds: range) -> Counter:
    seen = Counter()
    for seed in seeds:
        print("seed", seed)
        walk = kind(seed)
        for _ in range(MOVES):
            walk.move()
            walk.check()
        walk.end()
        seen += walk.seen
    return seen


def test_what_counts_as_delivered_is_there_and_the_manifests_say_so():
    seen = walk_all(Walk, range(20))
    assert seen["redos"] and seen["restores"] and seen["tombstones"]


class RawWalk(Walk):
    """Its step reads tape too, as does a third, through a buffer that holds half of the files."""

    tasks, with_raw = 12, True

    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.site.command(c.Limit(buffer_bytes=self.tasks // 2 * FILE_BYTES))
        self.site.step("third", "skim", {"with_raw": True}, seconds=300)
        self.backups = [self.site.back_up()]

    def move(self) -> None:
        if self.rng.random() < 0.1:
            self.site.tell(self.rng.choice(NAMES), "suspend")
        super().move()

    def end(self) -> None:
        site = self.site
        site.command(c.Amend(campaign="skim", destination=c.DestinationChange(path=OWN)))
        site.tell("third", "resume")
        super().end()
        for name in ("skim", "third"):  # a restore may leave tasks whose inputs have been dropped
            reader = site.engine.scheduler.step_manager.readers[site.catalog.campaign(name).id]
            if rows := reader.follower.hopeless().tolist():
                site.tell(name, "abandon", rows)
        site.settle()
        assert not site.used_bytes
        for raw, output in site.given("third"):
            assert output == f"skim/{raw.removeprefix('/raw/')}/out"
            self.seen["pairs"] += 1


def test_steps_with_raw_files_deliver_and_finish_through_restores():
    seen = walk_all(RawWalk, range(4))
    assert seen["redos"] and seen["restores"] and seen["pairs"]


class RoutedWalk(Walk):
    """Its campaigns have routes to a tape site that loses files, and a client follows each. Their
    destinations change, and a backup is then taken.
    """

    def __init__(self, seed: int) -> None:
        self.rng = rng = Random(seed)
        tape = c.Route(files=("out",), url="davs://site/tape", until="on_tape")
        routes = (tape, c.Route(files=(rng.choice(["*", "*.log"]),), url="/disk"))
        self.site = site = Moving(path=OWN, drop=rng.random() < 0.7, routes=routes, settle=False)
        own = c.Destination(url="davs://site/skim", path=OWN, until="on_tape", drop=True)
        site.step("skim", "reco", destination=own)
        self.backups, self.seen = [site.back_up()], Counter()
        self.followers = {name: Follower(site, name) for name in NAMES}

    def move(self) -> None:
        site, rng = self.site, self.rng
        for place in site.places.values():
            place.archive(rng)
        if rng.random() < 0.1 and not self.seen["restores"]:
            site.amend(url=rng.choice([URL, "s3://other"]))
            self.backups, self.seen["moves"] = [site.back_up()], 1
        site.dead = {url for url in site.places if rng.random() < 0.1}
        super().move()
        with contextlib.suppress(Unavailable):
            self.followers[rng.choice(NAMES)].standing()

    def delivered(self, name: str) -> set[int]:
        return {
            attempt
            for it in self.site.catalog.campaign(name).family
            for attempt in it.attempt[flagged(it, slice(None), TaskFlag.DELIVERED)].tolist()
        } & self.site.winners()

    def check(self) -> None:
        for root in (it for it in map(self.site.catalog.campaign, NAMES) if not unvouched(it)):
            safe = (place.safe(root.destination) for place in self.site.places.values())
            assert self.delivered(root.name) <= set().union(*safe)

    def end(self) -> None:
        site = self.site
        site.dead, site.holds = set(), lambda _: False
        site.restart()
        for _ in range(3):
            for place in site.places.values():
                place.taped |= place.files.keys()
            site.wait(1_000)
            self.resume()
        site.wait(1_000)
        self.check()
        for name, follower in self.followers.items():
            assert follower.standing() == self.delivered(name)
            self.seen["deliveries"] += len(self.delivered(name))


def test_routed_outputs_are_on_tape_and_a_follower_hears_of_just_those():
    seen = walk_all(RoutedWalk, range(15))
    assert seen["redos"] and seen["restores"] and seen["moves"] and seen["deliveries"]


class SealedWalk(Walk):
    """Its campaign has no step and no redo at first, so the faults meet it sealed."""

    def __init__(self, seed: int) -> None:
        self.rng = Random(seed)
        self.site = Restorable(path=OWN, drop=self.rng.random() < 0.3, settle=False)
        self.backups, self.seen = [self.site.back_up()], Counter()

    def restore(self) -> None:
        super().restore()
        self.site.command(c.AcceptRestore(campaign="reco"))  # a held campaign is not sealed

    def lose_a_copy(self) -> None:
        site, task = self.site, self.rng.randrange(4)
        campaign = site.catalog.campaign("reco")
        if kept(campaign, np.array([task]))[0] and min(holders := campaign.holders[task]) >= 0:
            node, attempt = int(self.rng.choice(holders.tolist())), campaign.attempt_at[task]
            site.engine.at(site.now).outputs.strike(node, [OutputKey(campaign.id, task, attempt)])

    def move(self) -> None:
        site, rng = self.site, self.rng
        self.seen["moves"] += 1
        if self.seen["moves"] > MOVES - 5:
            super().move()
            return
        moves = {
            "a lost copy": self.lose_a_copy,
            "a backup": lambda: self.backups.append(site.back_up()),
            "a restore": self.restore,
            "a restart": site.restart,
            "a reader": lambda: site.page("0"),
        }
        if last := self.seen["moves"] == MOVES - 5:
            moves = {"a redo": lambda: self.redo("reco", [1]), "a step": lambda: None}
        name = rng.choice(list(moves))
        self.seen[f"sealed at {name}"] += site.catalog.campaign("reco").sealed
        moves[name]()
        if last:
            site.step("skim", "reco", destination=c.Destination(url=URL, path=OWN))
            self.backups = [site.back_up()]  # nobody reads the manifests of a forgotten campaign
        site.wait(rng.choice([1, 300]))

    def end(self) -> None:
        super().end()
        for it in self.site.catalog.campaigns:
            assert (it.holders[kept(it, slice(None))] >= 0).all()


def test_a_sealed_campaign_is_repaired_restored_redone_and_read():
    seen = walk_all(SealedWalk, range(10))
    assert sum(name.startswith("sealed at") for name in seen) == 7
