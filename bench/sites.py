#!/usr/bin/env python3
"""Write a random but realistic site as a scenario (FORMAT.md). The seed decides all of it.

A site has Helix's proportions at a size that simulates in seconds: a pass of two to four weeks,
and a buffer of about 1% to 3% of the archive. Its first line lists what was drawn.
"""

import argparse
import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
import polars as pl
from hard import DAY, Ints, names
from numpy.typing import NDArray

HOUR = 3_600
FILES = 60_000
DATASETS = 400
CROWDED_FROM, CROWD = 10_000, 300  # the sites from this seed on have so many further requests
LARGEST_FILE = 1 / 80  # of the buffer
LARGEST_TASK = 1 / 40  # of the buffer, on average
HOT_FILES = 1 / 12  # of the buffer: the most for one campaign's files that are read throughout
MAX_FAILS = 3  # the default number of retries
CALENDAR_DAYS = 150  # for which nights and weekends are written out
# Bytes a second, and of a cartridge.
MEDIA = [(160e6, 2.5e12), (252e6, 4e12), (291_666_667, 6.67e12), (360e6, 6e12)]


@dataclass
class Pool:
    name: str
    calendar: str = "always"  # or "nights" or "weekdays"
    slot_days: float = 0  # of the work that counts on it
    first_day: float = float("inf")


@dataclass
class Tasks:
    """A row for each task and input. Only a task's `own` bytes add to its run time."""

    task: Ints
    file: Ints
    own: NDArray[np.bool_] = field(init=False)

    def __post_init__(self) -> None:
        self.task = np.unique(self.task, return_inverse=True)[1]
        self.own = np.ones(len(self.task), np.bool_)

    def __len__(self) -> int:
        return int(self.task.max()) + 1

    def share(self, files: Ints) -> None:
        """Give each task one more input."""
        self.own = np.r_[self.own, np.zeros(len(self), np.bool_)]
        self.task, self.file = np.r_[self.task, np.arange(len(self))], np.r_[self.file, files]


class Site:
    def __init__(self, out: Path, seed: int, files: int) -> None:
        self.out, self.rng, self.files = out, np.random.default_rng([seed, 1]), files
        self.traits: set[str] = set()
        self.drives = self.pick({4: 2, 6: 3, 8: 3, 12: 2, 24: 1})
        self.rate, self.cartridge_bytes = MEDIA[self.rng.integers(len(MEDIA))]
        self.days = self.between(14, 28)  # of one pass
        self.archive_bytes = self.drives * self.rate * self.days * DAY
        self.cap_bytes = self.archive_bytes * self.between(0.01, 0.03)
        if self.happens(0.12, "tight"):
            self.cap_bytes /= 2.5
        self.size, self.dataset, self.cartridge, self.position = np.zeros((4, 0), np.int64)
        self.families: list[Ints] = []
        self.pools: dict[str, Pool] = {}
        self.campaigns: list[dict[str, Any]] = []
        self.events: list[dict[str, Any]] = []
        self.shares: dict[str, float] = {}
        out.mkdir(parents=True, exist_ok=True)

    def between(self, low: float, high: float) -> float:
        """Evenly on a logarithmic scale."""
        return float(np.exp(self.rng.uniform(np.log(low), np.log(high))))

    def pick(self, odds: dict[Any, float]) -> Any:
        weights = np.array(list(odds.values()), float)
        return list(odds)[self.rng.choice(len(odds), p=weights / weights.sum())]

    def happens(self, chance: float, trait: str) -> bool:
        if drawn := bool(self.rng.random() < chance):
            self.traits.add(trait)
        return drawn

    def write_archive(self) -> None:
        """Each family has cartridges of its own, and lists its files oldest first."""
        shares = self.rng.dirichlet([3] * self.pick({1: 3, 2: 4, 3: 2, 4: 1}))
        counts = shares * [self.between(0.6, 1.6) for _ in shares]
        for share, count in zip(shares, counts / counts.sum() * self.files, strict=True):
            size = self.rng.lognormal(0, self.pick({0.05: 1, 0.4: 5, 0.9: 2}), round(count))
            size = np.minimum(
                size * share * self.archive_bytes / size.sum(), LARGEST_FILE * self.cap_bytes
            )
            stripe = self.pick({1: 3, 2: 2, 4: 4, 8: 1.5})
            late = self.pick({0: 4, 0.01: 4, 0.06: 1})
            self.traits |= {"striped"} if stripe > 1 else set()
            self.traits |= {"scattered"} if late > 0.01 else set()
            self.families.append(self.write(size, stripe, late, self.pick({1: 3, 3: 1})))

    def write(
        self, sizes: NDArray[np.float64], stripe: int = 1, late: float = 0, streams: int = 1
    ) -> Ints:
        """`streams` are recorded at once, to `stripe` drives. A `late` share lands elsewhere."""
        rng, size, count = self.rng, sizes.astype(np.int64) + 1, len(sizes)
        weight = rng.lognormal(0, 0.9, max(round(DATASETS * size.sum() / self.archive_bytes), 1))
        dataset = np.sort(rng.choice(len(weight), count, p=weight / weight.sum()))
        burst = np.cumsum(size) // int(self.cartridge_bytes * self.between(0.01, 0.1))
        moment = (np.arange(burst[-1] + 1) / (burst[-1] + 1) * streams % 1)[burst]
        moment = np.where(rng.random(count) < late, rng.random(count), moment)
        drive = rng.integers(0, stripe, burst[-1] + 1)[burst]
        order = np.lexsort((moment, drive))
        offset = np.cumsum(size[order]) - size[order]
        tape = offset // int(self.cartridge_bytes) + drive[order]
        cartridge, position = np.empty((2, count), np.int64)
        cartridge[order], position[order] = tape, offset - offset[np.searchsorted(tape, tape)]
        self.size, self.position = np.r_[self.size, size], np.r_[self.position, position]
        self.dataset = np.r_[self.dataset, dataset + self.dataset.max(initial=-1) + 1]
        self.cartridge = np.r_[self.cartridge, cartridge + self.cartridge.max(initial=-1) + 1]
        return np.arange(len(self.size) - count, len(self.size))

    def datasets(self, files: Ints, share: float) -> Ints:
        every = np.unique(self.dataset[files])
        chosen = self.rng.choice(every, max(round(share * len(every)), 1), replace=False)
        return files[np.isin(self.dataset[files], chosen)]

    def selection(self, number: int) -> Ints:
        """The first campaign is a large pass. The others take a family, or a part of one."""
        rng, everything = self.rng, np.concatenate(self.families)
        family = self.families[number % len(self.families)]
        if not number:
            return self.pick_files(everything, family, 0.45 if len(self.families) > 1 else 1)
        files = self.pick_files(everything, family, 0.3)
        match self.pick({"whole": 3 if len(files) < len(everything) else 0.5, "datasets": 4,
                         "period": 1.5, "sample": 1}):  # fmt: skip
            case "datasets":
                return self.datasets(files, self.between(0.05, 0.5))
            case "period":
                count = round(len(files) * self.between(0.08, 0.5))
                return files[rng.integers(len(files) - count) :][:count]
            case "sample":
                self.traits.add("thin sample")
                return files[rng.random(len(files)) < self.between(0.01, 0.08)]
        return files

    def pick_files(self, these: Ints, others: Ints, chance: float) -> Ints:
        return these if self.rng.random() < chance else others

    def link(self, files: Ints) -> Tasks:
        """How a campaign's own files make tasks."""
        serial = np.arange(len(files))
        most = max(int(LARGEST_TASK * self.cap_bytes / self.size[files].mean()), 2)
        strangers = [family for family in self.families if not np.isin(family, files).any()]
        kind = self.pick({"single": 5, "groups": 3.5, "overlapping": 1, "paired": bool(strangers)})
        self.traits.add(kind)
        if kind == "single":
            return Tasks(serial, files)
        if kind == "paired":  # with the file that another instrument took at the same time
            other = strangers[self.rng.integers(len(strangers))]
            when = (files - files.min()) / (np.ptp(files) + 1)
            return Tasks(
                np.r_[serial, serial], np.r_[files, other[(when * len(other)).astype(int)]]
            )
        task = serial // min(round(self.between(2, 20)), most)
        if kind == "groups":
            return Tasks(task, files)
        first = np.flatnonzero(np.diff(task)) + 1  # each also needs the next one's first file
        return Tasks(np.r_[task, task[first] - 1], np.r_[files, files[first]])

    def calibrate(self, tasks: Tasks) -> None:
        """Inputs that many of the tasks read."""
        rng, count, typical = self.rng, len(tasks), float(np.median(self.size))
        kind = self.pick(
            {"": 10, "one for all": 1, "conditions": 2, "dusk and dawn": 1.5, "hot": 1.5}
        )
        self.traits |= {kind} - {""}
        if kind == "one for all":
            tasks.share(np.repeat(self.write(np.array([typical])), count))
        elif kind == "hot":
            hot = max(int(rng.uniform(0.2, 1) * HOT_FILES * self.cap_bytes / self.size.mean()), 1)
            odds = 1 / np.arange(1, hot + 1)
            tasks.share(rng.choice(rng.choice(len(self.size), hot), count, p=odds / odds.sum()))
        elif kind == "conditions":  # small, and the same for every campaign over these runs
            runs = self.conditions()
            first = tasks.file[np.unique(tasks.task, return_index=True)[1]]
            tasks.share(runs[self.moment(first) * len(runs) // len(self.size)])
        elif kind == "dusk and dawn":
            nights = max(min(count // 8, round(self.between(100, 600))), 1)
            flats = self.write(np.full(nights + 1, self.cap_bytes * self.between(0.001, 0.004)))
            night = np.arange(count) * nights // count
            tasks.share(flats[night])
            tasks.share(flats[night + 1])

    def moment(self, files: Ints) -> Ints:
        """When in its family's life each file was taken, from 0 up to the number of files."""
        starts = np.array([family[0] for family in self.families])
        family = np.searchsorted(starts, files, "right") - 1
        lengths = np.array([len(family) for family in self.families])
        return (files - starts[family]) * len(self.size) // lengths[family]

    def conditions(self) -> Ints:
        if not hasattr(self, "_conditions"):
            runs = round(self.files / self.between(8, 60))
            total_bytes = self.cap_bytes * self.between(0.02, 0.2)
            self._conditions = self.write(np.full(runs, total_bytes / runs))
        return self._conditions

    def run_time(self, tasks: Tasks, pools: list[Pool]) -> float:
        """Running tasks hold their inputs, so the larger a campaign, the shorter they must be."""
        input_bytes = self.size[np.unique(tasks.file)].sum()
        most_s = 0.3 * self.days * DAY * self.cap_bytes / input_bytes
        if any(pool.calendar != "always" for pool in pools):
            return min(self.between(900, HOUR), most_s)
        if most_s > 4 * HOUR and self.happens(0.4, "long tasks"):
            return min(self.between(4 * HOUR, 24 * HOUR), most_s)
        return min(self.between(900, 2 * HOUR), most_s)

    def campaign(
        self, name: str, tasks: Tasks, seconds: float, pools: list[Pool], day: float, **keys: Any
    ) -> None:
        rng, count = self.rng, len(tasks)
        volume = np.bincount(tasks.task, self.size[tasks.file] * tasks.own)
        spread = self.pick({0.1: 1, 0.25: 4, 0.6: 1})
        duration = seconds * volume / volume.mean() * rng.lognormal(-(spread**2) / 2, spread, count)
        duration = duration.clip(seconds / 20, seconds * 5).round(1)
        fails = np.minimum(
            rng.geometric(1 - self.pick({0: 1, 0.02: 4, 0.08: 1}), count) - 1, MAX_FAILS
        )
        straggle = np.where(rng.random(count) < self.pick({0: 1, 0.001: 1}), 30.0, 1.0)
        listed = np.arange(count)
        if count > 1_000 and self.happens(0.2, "listed out of order"):  # say by field of the sky
            listed = np.argsort(np.argsort(rng.integers(0, 300, count), kind="stable"))
        rows = {"task": listed[tasks.task], "file": names(tasks.file)}
        payload = {"seconds": duration, "fails": fails, "straggle": straggle}
        table = pl.DataFrame(rows | {key: column[tasks.task] for key, column in payload.items()})
        table = table.unique(["task", "file"], maintain_order=True)
        table.sort("task", maintain_order=True).write_parquet(self.out / f"{name}.parquet")
        for pool in pools:
            pool.slot_days += float(duration @ (1 + fails)) / DAY / len(pools)
            pool.first_day = min(pool.first_day, day)
        head = {"name": name, "tasks": f"{name}.parquet", "start_s": round(day * DAY)}
        self.campaigns.append(head | {"pools": [pool.name for pool in pools]} | keys)

    def pool(self, name: str, calendar: str = "always") -> Pool:
        self.traits |= {calendar} - {"always"}
        return self.pools.setdefault(name, Pool(name, calendar))

    def add_production(self, number: int) -> None:
        rng, files = self.rng, self.selection(number)
        tasks, grid = self.link(files), self.pool("grid")
        self.calibrate(tasks)
        pools = [grid]
        if number and self.happens(0.55, "several pools"):
            calendar = self.pick({"always": 7, "nights": 2, "weekdays": 1})
            pools = [self.pool(f"farm{number}", calendar)] + [grid] * bool(rng.random() < 0.2)
        late = number and self.happens(0.4, "late arrival")
        day = rng.uniform(0.03, 0.65) * self.days if late else 0
        keys: dict[str, Any] = {}
        if self.happens(0.25, "priorities"):
            keys["priority"] = self.pick({1: 4, 5: 1, -1: 2})
        if number and self.happens(0.12, "may step aside"):
            keys["may_step_aside"] = True
        share = self.size[np.unique(tasks.file)].sum() / self.archive_bytes
        if share < 0.4 and self.happens(0.25, "deadline"):
            keys["deadline_s"] = round((day + self.days * rng.uniform(share + 0.3, 0.9)) * DAY)
        self.campaign(f"pass{number}", tasks, self.run_time(tasks, pools), pools, day, **keys)

    def add_requests(self) -> None:
        """Users ask for a dataset or two, now and then."""
        urgent, own_pool = self.pick({0: 2, 0.3: 1, 1: 1.5}), self.rng.random() < 0.3
        pools = [self.pool("users" if own_pool else "grid")]
        days = np.sort(self.rng.uniform(0.02, 0.7, round(self.between(2, 25)))) * self.days
        for number, day in enumerate(days.tolist()):
            files = self.datasets(np.concatenate(self.families), self.between(0.002, 0.008))
            tasks = Tasks(np.arange(len(files)) // self.pick({1: 4, 3: 1}), files)
            keys: dict[str, Any] = {"priority": 1} if self.rng.random() < urgent else {}
            if self.happens(0.1, "deadline"):
                keys["deadline_s"] = round((day + self.between(2, 6)) * DAY)
            self.campaign(f"request{number}", tasks, self.between(900, HOUR), pools, day, **keys)

    def add_crowd(self) -> None:
        """Teams ask for a few files each, in bursts. Many of their tasks have several inputs."""
        rng, everything = self.rng, np.concatenate(self.families)
        self.traits.add("crowd")
        if self.happens(0.7, "shares"):
            self.shares["production"] = self.pick({0.4: 1, 0.6: 2, 0.9: 1})
            for campaign in self.campaigns:
                campaign["group"] = "production"
        popular, pools = rng.choice(everything, 40), [self.pool("grid")]
        days = rng.uniform(0.02, 0.8, CROWD // 5) * self.days
        for number, day in enumerate(np.sort(rng.choice(days, CROWD) + rng.random(CROWD) / 100)):
            team, count = f"team{min(rng.geometric(0.25), 12)}", round(self.between(2, 12))
            files = everything[rng.integers(len(everything) - count) :][:count]
            if (scope := self.pick({"run": 3, "scattered": 1, "popular": 1})) != "run":
                files = np.unique(rng.choice(popular if scope == "popular" else everything, count))
            tasks = Tasks(np.arange(len(files)) // self.pick({1: 2, 2: 2, 4: 1, 12: 1}), files)
            if rng.random() < 0.25:
                tasks.share(np.repeat(rng.choice(popular), len(tasks)))
            keys = {"group": team} if self.shares else {}
            self.campaign(f"{team}-{number:04}", tasks, self.between(900, HOUR), pools, day, **keys)

    def add_groups(self) -> None:
        """Groups run short campaigns on their own data and their own pools. Most fall sick."""
        count = round(self.between(3, 12))
        for number in range(count):
            size = self.rng.lognormal(0, 0.4, round(self.files * self.between(0.004, 0.015)))
            files = self.write(size * np.median(self.size))
            name, day = f"group{number}", (number + self.rng.random()) / count * self.days / 2
            tasks, keys = Tasks(np.arange(len(files)), files), {"priority": self.pick({0: 1, 1: 1})}
            self.campaign(
                name, tasks, self.between(1_800, 2 * HOUR), [self.pool(name)], day, **keys
            )
            if self.rng.random() < 0.75:
                self.sicken(self.campaigns[-1], day + self.between(0.1, 0.5))

    def sicken(self, campaign: dict[str, Any], day: float) -> None:
        pool, length = campaign["pools"][0], self.days * self.between(0.08, 0.8)
        if pool == "grid":  # everyone would notice
            length /= 4
        kind = self.pick({"pool_down": 2, "pool_slow": 1.5, "campaign_broken": 2})
        taken = any(event.get("pool") == pool for event in self.events)
        if kind == "campaign_broken" or taken or self.pools[pool].calendar != "always":
            self.event("campaign_broken", day, day + length, campaign=campaign["name"])
        elif kind == "pool_slow":
            self.event(kind, day, day + length, pool=pool, factor=self.pick({3: 1, 5: 1, 10: 1}))
        else:
            self.event(kind, day, day + length, pool=pool)
        self.traits.add(self.events[-1]["kind"])

    def event(self, kind: str, from_day: float, to_day: float, **keys: Any) -> None:
        span = {"from_s": round(from_day * DAY), "to_s": round(to_day * DAY)}
        self.events.append({"kind": kind} | span | keys)

    def furnish(self, pool: Pool) -> dict[str, Any]:
        """Enough slots to do its work in some part of a pass, so that either may set the pace."""
        days = (self.days - pool.first_day / 2) * self.between(0.4, 1.1)
        if pool.name.startswith("group") or pool.name == "users":
            days = self.days * (self.between(0.04, 0.1) if pool.name != "users" else 0.2)
        if pool.calendar == "nights":
            off = self.rng.uniform(0.35, 0.55)
            days *= 1 - off
            for day in range(CALENDAR_DAYS):
                self.event("pool_down", day + 1 - off, day + 1, pool=pool.name)
        elif pool.calendar == "weekdays":
            days *= 5 / 7
            for day in range(self.rng.integers(1, 6), CALENDAR_DAYS, 7):
                self.event("pool_down", day, day + 2, pool=pool.name)
        slots = max(round(pool.slot_days / days), 4)
        per_node = min(self.pick({4: 1, 8: 2, 20: 2}), slots // 2)
        return {"name": pool.name, "nodes": -(-slots // per_node), "slots_per_node": per_node}

    def save(self) -> None:
        barcode = self.rng.permutation(self.cartridge.max() + 1)[self.cartridge]
        inventory = {
            "file": names(np.arange(len(self.size))),
            "cartridge": "HX" + pl.Series(barcode).cast(pl.String).str.zfill(5),
            "position": self.position,
            "size": self.size,
            "dataset": "run" + pl.Series(self.dataset).cast(pl.String).str.zfill(5),
        }
        table = pl.DataFrame(inventory).sort("cartridge", "position")  # as a library lists it
        table.write_parquet(self.out / "inventory.parquet")
        library = {
            "inventory": "inventory.parquet",
            "drives": self.drives,
            "drive_bytes_per_s": round(self.rate),
            "mount_s": round(self.between(45, 150)),
            "unmount_s": round(self.between(15, 40)),
            "locate_s": 3,
            "locate_bytes_per_s": round(self.cartridge_bytes / self.between(70, 130)),
        }
        sections = [("[library]", library), ("[buffer]", {"cap_bytes": int(self.cap_bytes)})]
        sections += [("[[pool]]", self.furnish(pool)) for pool in self.pools.values()]
        sections += [("[[group]]", {"name": n, "share": x}) for n, x in self.shares.items()]
        sections += [("[[campaign]]", campaign) for campaign in self.campaigns]
        sections += [("[[event]]", event) for event in self.events]
        blocks = [
            "\n".join([head, *(f"{key} = {json.dumps(value)}" for key, value in keys.items())])
            for head, keys in sections
        ]
        text = "\n\n".join([f"# {', '.join(sorted(self.traits))}", *blocks])
        (self.out / "scenario.toml").write_text(text + "\n")


def generate(seed: int, out: Path, files: int = FILES) -> None:
    site = Site(out, seed, files)
    site.write_archive()
    for number in range(site.pick({1: 1.5, 2: 4, 3: 3, 4: 1.5})):
        site.add_production(number)
    if site.happens(0.45, "sickness"):
        chosen = site.rng.permutation(len(site.campaigns))[: site.pick({1: 3, 2: 1})]
        for campaign in (site.campaigns[number] for number in chosen):
            site.sicken(campaign, campaign["start_s"] / DAY + site.days * site.between(0.02, 0.4))
    if site.happens(0.4, "requests"):
        site.add_requests()
    if site.happens(0.15, "groups on their own pools"):
        site.add_groups()
    if site.happens(0.15, "drives_down"):
        day, count = site.days * site.rng.uniform(0.1, 0.7), site.rng.integers(site.drives // 2) + 1
        site.event("drives_down", day, day + site.between(0.5, 5), count=int(count))
    if seed >= CROWDED_FROM:
        site.add_crowd()
    site.save()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--files", type=int, default=FILES, help="more are smaller, and slower")
    args = parser.parse_args()
    generate(args.seed, args.out, args.files)


if __name__ == "__main__":
    main()
