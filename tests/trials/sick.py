"""Random sites on which some campaigns fall sick for good, beside a production that goes on."""

from collections import Counter
from random import Random

from carousel.client.waiting import behind_held
from carousel.protocol.commands import HoldCartridge, Limit
from tests.support.productions import Works
from tests.support.scheduler import FOR_GOOD, each, groups

OWN_FILES, PRODUCTION_FILES = 240, 240
TASK_S = 150  # of the production, which runs one at a time
LOOK_S, SILENCE_S = 250, 6_000
SICKNESSES = ("none", "none", "none", "paused", "no worker", "bad files", "bad files", "failing")


class SickSite:
    def __init__(self, seed: int) -> None:
        self.seed, self._rng, self.seen = seed, Random(f"sick {seed}"), Counter()
        rng, pools = self._rng, {"grid": (3, 4), "away": (1, 4)}
        shares, drives = [rng.choice([10, 20, 40])] * 3, rng.choice([2, 4])
        self.site = Works(OWN_FILES + PRODUCTION_FILES, shares=shares, drives=drives, pools=pools)
        self.story: list[str] = []
        self._marks: dict[str, tuple[int, float]] = {}
        self._silent: dict[str, tuple[int, str]] = {}
        self._held: dict[str, int] = {}

    def begin(self) -> None:
        rng, site = self._rng, self.site
        site.set_pool("away", up=False)
        if rng.random() < 0.2:
            site.command(Limit(yield_after_s=600))
            self.story.append("claims yield")
        files = range(OWN_FILES, OWN_FILES + PRODUCTION_FILES)
        site.head("production", each(files), seconds=TASK_S, max_running=1, pools=["grid"])
        for number in range(rng.randint(1, 5)):
            if rng.random() < 0.1:
                site.command(HoldCartridge(cartridge=f"T{rng.randrange(OWN_FILES // 20)}"))
                self.story.append("a cartridge is held")
            self._submit(f"c{number}")

    def run(self) -> Counter:
        site = self.site
        self.begin()
        self.watch(1.6 * SILENCE_S)
        is_going = self._marks["production"][1] > site.now - SILENCE_S
        assert is_going, self._told("production", "it shares nothing, and has stopped")
        site.tell("production", "cancel")
        # Its room sets others going, so alarms may rightly lapse for a while.
        self._marks = {name: (done, site.now) for name, (done, _) in self._marks.items()}
        self.watch(1.1 * SILENCE_S)
        for name, (done, told) in self._silent.items():  # right, if it only waited its turn
            assert self._marks[name][0] != done, told
        self._fail_over_at_rest()
        return self.seen

    def _submit(self, name: str) -> None:
        rng, site = self._rng, self.site
        count, width = rng.choice([1, 2, 20, 80, 160]), rng.choice([1, 1, 2, 2, 4, 12])
        first = rng.randrange(OWN_FILES - count)
        files, sickness = list(range(first, first + count)), rng.choice(SICKNESSES)
        tasks = groups(files, width)
        if width == 2 < count and rng.random() < 0.5:
            tasks = [[file, file + count // 2] for file in files[: count // 2]]
        every = {"bad files": rng.choice([3, 7]), "failing": 1}.get(sickness)
        fails = dict.fromkeys(range(every - 1, len(tasks), every), FOR_GOOD) if every else None
        pool = "away" if sickness == "no worker" else "grid"
        if isinstance(site.head(name, tasks, fails=fails, retries=0, pools=[pool]), Exception):
            return
        self.story.append(f"{name}: {count} files from {first} as {tasks[0]}, {sickness}")
        if rng.random() < 0.3:
            raw = rng.random() < 0.4
            reading = {"with_raw": True} if raw else {"group_by": "input"}
            bad = range(2, len(tasks), 3) if Random(f"{self.seed} {name}").random() < 0.5 else ()
            self.story += ["some tasks of its step fail"] * bool(bad)
            fails = dict.fromkeys(bad, FOR_GOOD)
            site.step(
                f"{name}-step", name, reading, seconds=20, fails=fails, retries=0, pools=["grid"]
            )
            self.story.append(f"its step has {reading}")
        site.wait(rng.choice([0, 100, 600]))
        if sickness == "paused":
            site.tell(name, "pause")

    def watch(self, seconds: float) -> None:
        for _ in range(int(seconds / LOOK_S)):
            self.site.wait(LOOK_S)
            self._look()

    def _look(self) -> None:
        now, status = self.site.now, self.site.status()
        alarmed = {alarm.subject for alarm in status.alarm_details}
        stopped = behind_held(status.campaigns)
        for row in status.campaigns:
            name, done = row.name, row.committed + row.held
            if self._marks.get(name, (-1, 0))[0] != done:
                self._marks[name] = done, now
            if name in stopped:
                self._held.setdefault(name, row.committed)
                self.seen["held with open tasks"] += bool(row.open)
            went_on = self._held.get(name, row.committed) != row.committed
            assert not went_on, self._told(name, "`wait` has ended early")
            if now > self._marks[name][1] + SILENCE_S and not row.ended:
                if alarmed.isdisjoint([name, row.reads]) and row.why.limit != "owner":
                    self._silent[name] = done, self._told(name, "it stood still with no alarm")
                self.seen["behind another"] += ", where " in row.why.message

    def _fail_over_at_rest(self) -> None:
        """Work that a new leader starts shows a missed wake-up, or stale books."""
        site = self.site
        if site.now < max(at for _, at in self._marks.values()) + SILENCE_S / 2:
            return
        before = {row.name: row.committed for row in site.status().campaigns}
        site.fail_over()
        site.wait(SILENCE_S / 4)
        for row in site.status().campaigns:
            assert row.committed == before[row.name], self._told(row.name, "a failover freed it")
        self.seen["failovers at rest"] += 1

    def _told(self, name: str, what: str) -> str:
        rows = [
            f"{row.name} is {row.state} at {row.committed}/{row.tasks}: {row.why.message}"
            for row in self.site.status().campaigns
        ]
        heading = f"seed {self.seed}, {name}, at {self.site.now:.0f} s: {what}"
        return "\n".join([heading, *self.story, *rows])
