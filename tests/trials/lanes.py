"""Random sites on which many owners' work falls sick for good, beside healthy campaigns.

The lanes' invariant is checked after every step. Each healthy campaign must end, unless it came
when the buffer had no room left for its task. `python -m tests.trials.lanes FIRST END` runs many.
"""

import sys
from collections import Counter
from random import Random

from carousel.core.campaigns.signer import Signature
from carousel.core.catalog.records import GroupSet
from tests.support.scheduler import FILE_BYTES, FOR_GOOD, Site, each, groups, tidy

SICK_FILES, OWN_FILES = 600, 60  # the sick share the first. Each healthy campaign has its own
SICKNESSES = ("paused", "no worker", "bad files", "failing", "failing late", "hung", "slow")
QUIET_S, WITHIN_S = 6_000, 200_000


class LanedSite(Site):
    def _step(self):
        super()._step()
        assert not self.engine.scheduler.steering.room.lanes.shortfall_bytes()


def shaped(rng: Random, files: list[int], widest: int) -> list[list[int]]:
    """Return tasks with one input, with several, in a chain, or with one input in common."""
    shape, width = rng.choice(["one", "one", "several", "chain", "hub"]), rng.randint(2, widest)
    if shape == "one" or len(files) <= width:
        return each(files) if shape == "one" else [files]
    if shape == "chain":
        return [[files[n], files[n + width - 1]] for n in range(len(files) - width + 1)]
    return groups(files, width) if shape == "several" else [[it, files[0]] for it in files[1:]]


class ManyOwners:
    def __init__(self, seed: int) -> None:
        self.seed, self._rng, self.story = seed, Random(f"lanes {seed}"), list[str]()
        rng, pools = self._rng, {"grid": (2, 4), "sick": (4, 16), "away": (1, 4)}
        nodes, self._cap = rng.choice([1, 3]), rng.choice([30, 60, 120])
        table, shares = tidy(SICK_FILES + 3 * OWN_FILES), [self._cap / nodes] * nodes
        planning_s, drives = rng.choice([0, 0, 20]), rng.choice([2, 4])
        self.site = LanedSite(table, shares, drives, pools, planning_s=planning_s)
        self._owners = [f"owner{number}" for number in range(rng.randint(2, 6))]
        self._healthy: dict[str, int] = {}  # the most files that each needs at once
        self._had_room: set[str] = set()
        self.seen = Counter[str]()

    def run(self) -> Counter[str]:
        rng, site = self._rng, self.site
        site.set_pool("away", up=False)
        for owner in (*self._owners, "well0", "well1", "well2"):
            site.engine.context.record(GroupSet(site.now, f"{owner}s", 0))
            site.join(owner, f"{owner}s")
        events = [self._sicken] * rng.randint(3, 10) + [self._fail_over] * rng.randint(0, 3)
        events += [self._add_healthy] * rng.randint(0, 2)
        rng.shuffle(events)
        for event in (self._add_healthy, *events):
            event()
            site.wait(rng.choice([0, 30, 200, 800]))
            self._note_lanes()
        self._judge()
        return self.seen

    def _add_healthy(self) -> None:
        rng, number = self._rng, len(self._healthy)
        first, name = SICK_FILES + number * OWN_FILES, f"well{number}"
        files = list(range(first, first + rng.choice([2, 9, OWN_FILES, OWN_FILES])))
        tasks = shaped(rng, files, self._cap // 5)
        spec = {"seconds": rng.choice([20, 100]), "max_running": rng.choice([0, 1])}
        self._offer(name, name, tasks, {"pools": ["grid"], **spec})
        self._healthy[name] = max(len(tasks[0]), abs(tasks[0][-1] - tasks[0][0]) + 1)
        self._tell(f"{name}: {len(tasks)} tasks like {tasks[0]}, {spec}")

    def _sicken(self) -> None:
        rng, site = self._rng, self.site
        owner, sickness = rng.choice(self._owners), rng.choice(SICKNESSES)
        count = rng.choice([1, 4, self._cap // 4, self._cap // 4, 3 * self._cap // 2])
        names = []
        for _ in range(1 if count > self._cap else rng.choice([1, 4, 10])):
            first = rng.randrange(SICK_FILES - count)
            tasks = shaped(rng, list(range(first, first + count)), self._cap // 4)
            name, spec = f"c{len(site.catalog.campaigns)}", self._symptoms(sickness, len(tasks))
            self._offer(owner, name, tasks, spec)
            names.append(name)
        self._tell(f"{owner}: {names} with {count} files each, like {tasks[0]}, {sickness}")
        site.wait(rng.choice([0, 100, 600]))
        for name in names if sickness == "paused" else ():
            if name in site.catalog.campaign_ids:
                site.tell(name, "pause")

    def _offer(self, owner: str, name: str, tasks: list[list[int]], spec: dict) -> None:
        """A queued campaign's submission has no answer for a while."""
        site = self.site
        with site.engine.signer.signing(Signature(owner, "submit", by_owner=True)):
            request = site.offer(name, tasks, **spec)
        site.until(lambda: request in site.replies or name in site.catalog.campaign_ids)

    def _symptoms(self, sickness: str, tasks: int) -> dict[str, object]:
        spec: dict[str, object] = {"pools": ["away" if sickness == "no worker" else "sick"]}
        if every := {"bad files": 3, "failing": 1, "failing late": 1}.get(sickness):
            spec |= {"fails": dict.fromkeys(range(0, tasks, every), FOR_GOOD), "retries": 0}
        seconds = {"paused": 900, "failing late": 900, "hung": 10**7, "slow": 10**7}
        spec |= {"max_running": 1} if sickness == "slow" else {}
        spec |= {"keep_for": "started"} if self._rng.random() < 0.3 else {}
        return spec | {"seconds": seconds.get(sickness, 20)}

    def _fail_over(self) -> None:
        self.site.fail_over()
        self._tell("failover")

    def _note_lanes(self) -> None:
        steering = self.site.engine.scheduler.steering
        for need in steering.books.needs.values():
            name = need.queue.campaign.name
            if name in self._healthy and steering.room.lanes.covers(need):
                self._had_room.add(name)

    def _judge(self) -> None:
        site, until, before = self.site, self.site.now + WITHIN_S, None
        campaigns = [site.catalog.campaign(name) for name in self._healthy]
        while site.now < until and any(it.unfinished for it in campaigns):
            if before == (before := [list(it.facts.counts) for it in campaigns]):
                break
            site.wait(QUIET_S)
            self._note_lanes()
        books = site.engine.scheduler.steering.books
        free_bytes = site.cap_bytes - site.used_bytes - books.lanes.unused_bytes
        for campaign in campaigns:
            name = campaign.name
            if not campaign.unfinished:
                self.seen["ended"] += 1
                continue
            assert name not in self._had_room, self._told(name, "it had a lane, and has stopped")
            is_forced = free_bytes < self._healthy[name] * FILE_BYTES
            self.seen["came too late" if is_forced else "waits for the guard"] += 1
            row = site.status(name)
            assert is_forced or len(campaign.inputs(0)) > 1, self._told(name, "it has room")
            may_free = any(queue.runs for queue in site.engine.scheduler.queues.running.values())
            assert may_free or row.attention == "alarm", self._told(name, "it has no alarm")

    def _tell(self, what: str) -> None:
        self.story.append(f"{self.site.now:.0f} s: {what}")

    def _told(self, name: str, what: str) -> str:
        row, site = self.site.status(name), self.site
        heading = f"seed {self.seed}, {name}, with {site.used_bytes} of {site.cap_bytes}: {what}"
        return "\n".join([heading, *self.story, f"{row.committed}/{row.tasks}: {row.why.message}"])


if __name__ == "__main__":
    for seed in range(*map(int, sys.argv[1:])):
        try:
            print(seed, dict(ManyOwners(seed).run()), flush=True)
        except AssertionError as failure:
            print(seed, "FAILED", failure, flush=True)
