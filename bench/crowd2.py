#!/usr/bin/env python3
"""Two more crowds (FORMAT.md), on which 0.5.0 is far behind model/express.py.

Needs numpy and polars. A small request is named GROUP-NNNN; a production's name has no hyphen.
`--requests` changes only the requests: the archive and the productions depend on the seed alone.
An inventory lists one collaboration's files. The gaps between them are other owners' data.

Why all are feasible under the promises: a task reads one file, or one fixed bundle of neighbours
on one cartridge, and bundles never overlap. So reading a bundle lets every task that claims any
of it run, and then frees it. `save` checks that a bundle for each drive fits in half of the cap.
A task fails once at most, and every outage ends. Nobody needs to be queued or to stand aside.
There are no stragglers, so that a request's wait measures the scheduler and not its luck.
"""

import argparse
import json
from collections import Counter
from pathlib import Path

import numpy as np
import polars as pl

MINUTE, HOUR, DAY = 60, 3_600, 86_400
MB, GB, TB = 10**6, 10**9, 10**12
GROUPS = 50


def zipf(n: int, exponent: float) -> np.ndarray:
    odds = np.arange(1, n + 1) ** -float(exponent)
    return odds / odds.sum()


class Site:
    def __init__(self, out: Path, seed: int):
        self.out, self.rng = out, np.random.default_rng([seed, 2])
        self.sections: list[tuple[str, dict]] = []
        self.requests: list[tuple[int, int, np.ndarray, float]] = []
        self.label = self.rng.permutation(GROUPS + 1)  # a name does not tell who is busy
        self.bundle = 1
        out.mkdir(parents=True, exist_ok=True)

    def hardware(self, drives, rate, mount_s, cap, nodes, slots_per_node) -> None:
        self.drives, self.cap = drives, cap
        library = {
            "inventory": "inventory.parquet",
            "drives": drives,
            "drive_bytes_per_s": rate,
            "mount_s": mount_s,
            "unmount_s": 30,
            "locate_s": 5,
            "locate_bytes_per_s": 150 * GB,
        }
        self.sections += [
            ("[library]", library),
            ("[buffer]", {"cap_bytes": cap}),
            ("[[pool]]", {"name": "farm", "nodes": nodes, "slots_per_node": slots_per_node}),
        ]

    def archive(self, count, mean, spread, chunk, lanes, tape_bytes, cartridges) -> None:
        """Datasets of `count` files, oldest first, dealt to `lanes` drives `chunk` at a time."""
        rng, n = self.rng, int(count.sum())
        self.count, self.first = count, np.cumsum(count) - count
        self.dataset = np.repeat(np.arange(len(count)), count)
        self.serial = np.arange(n) - self.first[self.dataset]
        scale = np.exp(spread * rng.normal(size=len(count)).clip(-2.5, 2.5))
        size = scale[self.dataset] * rng.uniform(0.6, 1.4, n)
        self.size = (size * mean / size.mean()).astype(np.int64)
        self.ranking = rng.permutation(len(count))
        self.odds = zipf(len(count), 0.9)
        self.cumulative = np.cumsum(self.odds)

        opens = self.serial % chunk == 0
        piece, heads = np.cumsum(opens) - 1, np.flatnonzero(opens)
        written = self.dataset[heads] + 3 * self.serial[heads] / count[self.dataset[heads]]
        repacked = rng.random(len(heads)) < 0.02
        written[repacked] = rng.uniform(0, len(count), repacked.sum())
        order = np.lexsort((written, rng.integers(0, lanes, len(heads))))
        volume = np.add.reduceat(self.size, heads)[order]
        gap = rng.uniform(0.5, 1.5, len(heads))
        gap = (gap / gap.sum() * (cartridges * tape_bytes - volume.sum())).astype(np.int64)
        start = np.empty(len(heads), np.int64)
        start[order] = np.cumsum(gap + volume) - volume
        before = np.cumsum(self.size) - self.size
        table = pl.DataFrame(
            {
                "set": self.dataset,
                "serial": self.serial,
                "tape": rng.permutation(cartridges)[start // tape_bytes][piece],
                "position": (start % tape_bytes - before[heads])[piece] + before,
                "size": self.size,
            }
        ).select(
            file=pl.format("/d{}/f{}", "set", "serial"),
            cartridge=pl.format("V{}", pl.col("tape").cast(pl.String).str.zfill(5)),
            position="position",
            size="size",
            dataset=pl.format("d{}", "set"),
        )
        table.write_parquet(self.out / "inventory.parquet")
        self.name = table["file"].rechunk()

    def uneven(self, files: int, datasets: int) -> np.ndarray:
        weight = self.rng.lognormal(0, 1, datasets)
        return 1 + self.rng.multinomial(files - datasets, weight / weight.sum())

    def datasets(self, share: float) -> np.ndarray:
        """The files of whole datasets, popular ones first, up to `share` of the bytes."""
        order = self.ranking[np.argsort(self.rng.exponential(size=len(self.odds)) / self.odds)]
        volume = np.cumsum(np.add.reduceat(self.size, self.first)[order])
        return np.flatnonzero(np.isin(self.dataset, order[volume <= share * volume[-1]]))

    def rank(self) -> int:
        return min(int(np.searchsorted(self.cumulative, self.rng.random())), len(self.odds) - 1)

    def stretch(self, group: int, median: float, most: int) -> np.ndarray:
        """Consecutive files of a Zipf-drawn dataset: everyone's favourite, or the group's own."""
        taste = (group + 1) * 37 * (self.rng.random() < 0.5)
        dataset = self.ranking[(self.rank() + taste) % len(self.count)]
        count = self.count[dataset]
        n = int(np.clip(self.rng.lognormal(np.log(median), 1.2), 1, min(most, count)))
        skip = self.rng.integers(0, count - n + 1) * (self.rng.random() < 0.6)
        return self.first[dataset] + skip + np.arange(n)

    def arrivals(self, n: int, days: float) -> list[tuple[float, int]]:
        """(second, group): visits by day, fewer at the weekend, each a heavy-tailed burst."""
        rng, clock = self.rng, np.arange(10 * MINUTE, days * DAY, MINUTE)
        busy = 1 + 0.8 * np.cos(2 * np.pi * (clock - 14 * HOUR) / DAY)
        busy *= np.where(clock // DAY % 7 >= 5, 0.4, 1)
        visit = np.repeat(np.arange(n), rng.zipf(2.1, n).clip(max=60))[:n]
        at = rng.choice(clock, n, p=busy / busy.sum())[visit] + rng.exponential(2 * MINUTE, n)
        return list(zip(at, self.groups(n)[visit], strict=True))

    def groups(self, n: int) -> np.ndarray:
        return self.rng.choice(GROUPS, n, p=zipf(GROUPS, 1))

    def request(self, at: float, group: int, files: np.ndarray, seconds: float) -> None:
        self.requests.append((int(at), int(group), files, seconds * self.rng.uniform(0.6, 1.4)))

    def campaign(self, name, files, seconds, start_s=0, bundled=False) -> None:
        task = np.arange(len(files))
        if bundled:
            task = np.unique(files - self.serial[files] % self.bundle, return_inverse=True)[1]
        tasks = task[-1] + 1
        duration = (seconds * self.rng.uniform(0.6, 1.4, tasks)).round(1)
        fails = (self.rng.random(tasks) < 0.01).astype(np.int8)
        rows = {"task": task, "file": self.name.gather(files), "seconds": duration[task]}
        pl.DataFrame(rows | {"fails": fails[task]}).write_parquet(self.out / f"{name}.parquet")
        head = {"name": name, "tasks": f"{name}.parquet", "start_s": int(start_s)}
        head["group"] = name.rpartition("-")[0] or "production"
        self.sections.append(("[[campaign]]", head))

    def drives_down(self, count: int, from_day: float, to_day: float) -> None:
        span = {"from_s": int(from_day * DAY), "to_s": int(to_day * DAY)}
        self.sections.append(("[[event]]", {"kind": "drives_down", "count": count} | span))

    def save(self) -> None:
        if self.drives * self.bundle * int(self.size.max()) > self.cap / 2:
            raise SystemExit("this seed's files are too large for the buffer")
        made = Counter()
        for at, group, files, seconds in sorted(self.requests, key=lambda r: r[0]):
            made[group] += 1
            self.campaign(f"g{self.label[group]:02}-{made[group]:04}", files, seconds, at)
        blocks = [
            "\n".join([head, *(f"{key} = {json.dumps(value)}" for key, value in keys.items())])
            for head, keys in self.sections
        ]
        (self.out / "scenario.toml").write_text("\n\n".join(blocks) + "\n")


def flood(s: Site, requests: int = 4_000) -> None:
    """One group cuts twelve buffers of data into requests that each look small, in half an hour."""
    s.hardware(20, 360 * MB, 80, 100 * TB, 200, 24)
    s.archive(s.uneven(700_000, 2_500), 10 * GB, 0.4, 16, 4, 9 * TB, 1_200)
    s.campaign("rereco", s.datasets(0.45), 3_600)
    s.campaign("mini", s.datasets(0.08), 1_800)
    order = np.argsort(s.rng.permutation(len(s.count))[s.dataset], kind="stable")
    many = requests * 5 // 8
    for i in range(many):
        files = np.sort(order.take(np.arange(48 * i, 48 * i + 48), mode="wrap"))
        s.request(1.4 * DAY + s.rng.uniform(0, 30 * MINUTE), GROUPS, files, 600)
    s.rng = np.random.default_rng(s.ranking[:4])  # the others draw from a stream of their own
    for at, group in s.arrivals(requests - many, 5):
        s.request(at, group, s.stretch(group, 6, 150), 600)


def series(s: Site, requests: int = 5_000) -> None:
    """An archive written by date and read as time series: sparse, recent, and twice a day."""
    s.hardware(64, 400 * MB, 45, 40 * TB, 100, 16)
    dates, kinds = 3_650, 160
    s.archive(np.full(dates, kinds), 8 * GB, 0.3, 20, 4, 15 * TB, 9_000)
    s.campaign("reanalysis", np.flatnonzero(s.serial % 3 == 0), 600)
    s.campaign("training", np.flatnonzero((s.serial % 10 == 0) & (s.dataset > dates // 3)), 300)
    timed = requests * 3 // 10  # scripts that start when a forecast is out
    cycle = s.rng.integers(0, 4, timed) * 12 * HOUR + 7 * HOUR + s.rng.exponential(300, timed)
    odds = zipf(kinds, 1)[s.rng.permutation(kinds)]
    for at, group in [*zip(cycle, s.groups(timed), strict=True), *s.arrivals(requests - timed, 2)]:
        steps = int(np.clip(s.rng.lognormal(np.log(4), 1.2), 1, 120))
        days = dates - 1 - s.rank() - np.arange(steps) * s.rng.choice([1, 1, 7, 30])
        s.request(at, group, s.first[days[days >= 0][::-1]] + s.rng.choice(kinds, p=odds), 90)


SHARES = {"flood": 0.9, "series": 0.3}
WORKLOADS = {w.__name__: w for w in (flood, series)}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("name", nargs="?", choices=WORKLOADS)
    parser.add_argument("out", nargs="?", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--requests", type=int, help="small requests; --list shows the defaults")
    parser.add_argument("--list", action="store_true")
    args = parser.parse_args()
    if args.list:
        for name, workload in WORKLOADS.items():
            print(f"{name:9} {workload.__defaults__[0]:5} requests  {workload.__doc__}")
    elif args.out is None or args.seed < 0 or (args.requests or 0) < 0:
        parser.error("give NAME and OUT_DIR, and no negative number")
    else:
        site = Site(args.out, args.seed)
        WORKLOADS[args.name](site, *([] if args.requests is None else [args.requests]))
        site.sections.append(("[[group]]", {"name": "production", "share": SHARES[args.name]}))
        site.save()
