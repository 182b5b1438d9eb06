#!/usr/bin/env python3
"""Bad weeks (FORMAT.md): linked productions, crowds, sickness and urgent newcomers at once.

    badweek.py NAME OUT_DIR [--seed N] [--without requests|sickness|urgent ...]
    badweek.py --list

`week.py` runs and scores one, and `scoreboard.py` many.
`--without` leaves one part out and the rest as it was, to show what that part costs.

Why each can be finished. A file is either a hub (a calibration or the like) or in one block (a run,
a month, a field). Keep on disk the hubs and the inputs of tasks that span blocks. Then take one
block at a time: read what is claimed in it, run all its tasks, and release it. That needs
hubs + spanning inputs + the largest block, whenever the campaigns arrive, so none need be queued.
The generator refuses to write a scenario in which this passes 80% of the cap. All sickness ends.
`facts.json` has those figures, and each urgent campaign's least time on an empty site.
"""

import argparse
import json
from collections import Counter
from pathlib import Path

import numpy as np
import polars as pl

HOUR, DAY = 3_600, 86_400
MB, GB, TB = 10**6, 10**9, 10**12
HUB = -1
END_TO_END_S = 104  # the longest locate; a cartridge of any capacity takes about this


class Site:
    def __init__(self, seed, drives, rate, cartridge, cap):
        self.rng = np.random.default_rng(seed)
        self.drives, self.rate, self.cartridge, self.cap = drives, rate, cartridge, cap
        self.size, self.block, self.tape, self.position = np.zeros((4, 0), np.int64)
        self.campaigns, self.events, self.pools, self.made = [], [], {}, Counter()
        self.share = 0.7

    # The archive.

    def family(self, sizes, blocks, stripe=1, at_once=1, repacked=0.0):
        """Files on cartridges of their own, oldest first. `at_once` blocks are written interleaved
        to `stripe` drives. A `repacked` share of the bursts lands anywhere in the family."""
        rng, size = self.rng, np.maximum(sizes, 1_000).astype(np.int64)
        count = len(size)
        blocks = np.broadcast_to(blocks, count)
        when = np.arange(count, dtype=float)
        if at_once > 1:
            _, first, rank, n = np.unique(
                blocks, return_index=True, return_inverse=True, return_counts=True
            )
            when = rank // at_once + (np.arange(count) - first[rank]) / n[rank]
        burst = np.cumsum(size) // (100 * GB)
        bursts = burst[-1] + 1
        moved = (rng.random(bursts) < repacked)[burst]
        when = np.where(moved, rng.uniform(0, when.max(), bursts)[burst], when)
        drive = rng.integers(stripe, size=bursts)[burst]
        tape, position = np.empty((2, count), np.int64)
        number, used, last = self.tape.max(initial=-1), 0, -1
        for i in np.lexsort((when, drive)):
            if drive[i] != last or used + size[i] > self.cartridge:
                number, used, last = number + 1, 0, drive[i]
            tape[i], position[i] = number, used
            used += size[i]
        ids = len(self.size) + np.arange(count)
        self.size, self.block = np.r_[self.size, size], np.r_[self.block, blocks]
        self.tape, self.position = np.r_[self.tape, tape], np.r_[self.position, position]
        return ids

    def sizes(self, count, mean, spread):
        return mean * self.rng.lognormal(-(spread**2) / 2, spread, count)

    def zipf(self, count, power):
        odds = 1 / (1 + self.rng.permutation(count)) ** power
        return odds / odds.sum()

    def some(self, odds, count):
        return np.sort(self.rng.choice(len(odds), count, replace=False, p=odds))

    def stretch(self, files, median, most):
        """Consecutive files, of a heavy-tailed number."""
        count = int(np.clip(self.rng.lognormal(np.log(median), 1), 1, min(most, len(files))))
        start = self.rng.integers(len(files) - count + 1)
        return files[start : start + count]

    # The work. A task is an array of files.

    def campaign(self, name, tasks, seconds, day=0.0, part="base", pool="grid", **keys):
        rng, count = self.rng, len(tasks)
        task = np.repeat(np.arange(count), [len(t) for t in tasks])
        run = np.maximum(self.sizes(count, seconds, 0.3), 0.6 * seconds).round(1)
        fails = (rng.random(count) < 0.02).astype(np.int8)
        slow = (rng.random(count) < 0.001) & (part == "base")
        rows = pl.DataFrame(
            {
                "task": task,
                "id": np.concatenate(tasks),
                "seconds": run[task],
                "fails": fails[task],
                "straggle": np.where(slow, 8.0, 1.0)[task],
            }
        ).unique(["task", "id"], maintain_order=True)
        head = {"name": name, "tasks": f"{name}.parquet", "start_s": round(day * DAY)}
        self.campaigns.append((part, head | {"pools": [pool]} | keys, rows))
        return float(run @ (1 + fails)) / DAY  # slot-days

    def urgent(self, name, tasks, seconds, day):
        self.campaign(name, tasks, seconds, day, "urgent", priority=2)

    def request(self, group, tasks, day, pool="users"):
        self.made[group] += 1
        name = f"{group}-{self.made[group]:04}"
        self.campaign(name, tasks, 900, day, "requests", pool, group=group)
        return name

    def crowd(self, count, days, groups=30):
        """Who asks and on which day: mostly in office hours, in bursts, from uneven groups."""
        rng, odds, found = self.rng, self.zipf(groups, 0.8), []
        while len(found) < count:
            day, group = rng.uniform(0.02, days), f"g{rng.choice(groups, p=odds):02}"
            if 8 <= day % 1 * 24 < 18 or rng.random() < 0.2:
                gaps = rng.exponential(120, rng.geometric(0.5))
                found += [(group, day + t / DAY) for t in np.cumsum(gaps)]
        return found[:count]

    def pool(self, name, slots):
        self.pools[name] = max(1, round(slots / 10))

    def event(self, kind, from_day, to_day, **keys):
        span = {"from_s": round(from_day * DAY), "to_s": round(to_day * DAY)}
        self.events.append({"kind": kind} | span | keys)

    # The proof, and the files.

    def facts(self, campaigns):
        rows = pl.concat(r.select("task", "id", c=n) for n, (*_, r) in enumerate(campaigns))
        rows = rows.with_columns(block=self.block[rows["id"].to_numpy()])
        plain = rows.filter(pl.col("block") != HUB)
        spanning = plain.filter(pl.col("block").n_unique().over("c", "task") > 1)["id"].unique()
        inside = self.block != HUB
        room = {
            "hubs": self.size[~inside].sum(),
            "spanning": self.size[spanning.to_numpy()].sum(),
            "largest_block": np.bincount(self.block[inside], self.size[inside]).max(),
        }
        if sum(room.values()) > 0.8 * self.cap:
            raise SystemExit(f"cannot show that this seed is feasible: {room}")
        asked = [r["id"].to_numpy() for part, _, r in campaigns if part == "requests"]
        facts = {
            "files": len(self.size),
            "pb": round(self.size.sum() / 1e15, 2),
            "cartridges": int(self.tape.max() + 1),
            "drives": self.drives,
            "cap_tb": self.cap / TB,
            "tasks": rows.n_unique(["c", "task"]),
            "requests": len(asked),
            "share_of_cap": {k: round(float(v / self.cap), 3) for k, v in room.items()},
            "urgent": {},
        }
        if asked:
            every = self.size[np.unique(np.concatenate(asked))].sum()
            facts["all_requested_files_share_of_cap"] = round(float(every / self.cap), 2)
        for part, head, table in campaigns:
            if part == "urgent":
                ids = table["id"].unique().to_numpy()
                tape = np.bincount(self.tape[ids], self.size[ids]) / self.rate
                tape = tape[tape > 0] + 90
                least = max(tape.max(), tape.sum() / self.drives) + table["seconds"].min()
                facts["urgent"][head["name"]] = {
                    "start_day": round(head["start_s"] / DAY, 3),
                    "share_of_cap": round(float(self.size[ids].sum() / self.cap), 2),
                    "least_hours": round(float(least / HOUR), 1),
                }
        return facts

    def save(self, out, without):
        campaigns = [c for c in self.campaigns if c[0] not in without]
        campaigns.sort(key=lambda c: c[1]["start_s"])
        known = {head["name"] for _, head, _ in campaigns}
        events = [
            e
            for e in self.events
            if e["kind"] == "drives_down"
            or ("sickness" not in without and e.get("campaign") in known | {None})
        ]
        facts = self.facts(campaigns)
        out.mkdir(parents=True, exist_ok=True)
        (out / "facts.json").write_text(json.dumps(facts) + "\n")

        def text(values, width):
            return pl.Series(values).cast(pl.String).str.zfill(width)

        dataset = "set" + text(self.block + 1, 5)
        name = "/archive/" + dataset + "/" + text(np.arange(len(self.size)), 7)
        barcode = np.random.default_rng(0).permutation(self.tape.max() + 1)[self.tape]
        inventory = {"file": name, "cartridge": "T" + text(barcode, 5), "position": self.position}
        inventory |= {"size": self.size, "dataset": dataset}
        pl.DataFrame(inventory).write_parquet(out / "inventory.parquet")
        for _, head, rows in campaigns:
            rows = rows.with_columns(file=name.gather(rows["id"]))
            rows.select("task", "file", "seconds", "fails", "straggle").write_parquet(
                out / head["tasks"]
            )
        library = {
            "inventory": "inventory.parquet",
            "drives": self.drives,
            "drive_bytes_per_s": self.rate,
            "mount_s": 90,
            "unmount_s": 30,
            "locate_s": 12,  # a real locate between wraps is seldom quicker
            "locate_bytes_per_s": self.cartridge // END_TO_END_S,
        }
        parts = [("[library]", library), ("[buffer]", {"cap_bytes": self.cap})]
        parts += [
            ("[[pool]]", {"name": n, "nodes": nodes, "slots_per_node": 10})
            for n, nodes in self.pools.items()
        ]
        parts += [("[[group]]", {"name": "production", "share": self.share})]
        parts += [("[[campaign]]", h) for _, h, _ in campaigns]
        parts += [("[[event]]", e) for e in events]
        blocks = [
            "\n".join([title, *(f"{k} = {json.dumps(v)}" for k, v in keys.items())])
            for title, keys in parts
        ]
        (out / "scenario.toml").write_text("\n\n".join(blocks) + "\n")
        return facts


def cut(files, inputs, *shared):
    """Tasks of so many consecutive files, each with the `shared` ones too."""
    return [np.r_[(files[i : i + inputs], *shared)] for i in range(0, len(files), inputs)]


def by_block(files, counts):
    return np.split(files, np.cumsum(counts)[:-1])


def trains(seed):
    """A collider's Tier-1. Three derivations merge the same popular runs in fours, fives and sevens
    beside a reconstruction. One has a bad release for a day and a half. Data taking borrows a
    quarter of the drives each night. Analysts merge parts of hot runs. A conference cannot wait."""
    s = Site(seed, drives=12, rate=400 * MB, cartridge=7 * TB, cap=90 * TB)
    counts = np.clip(s.sizes(700, 150, 1.0), 8, 600).astype(int)
    block = np.repeat(np.arange(700), counts)
    files = s.family(s.sizes(len(block), 16 * GB, 0.5), block, stripe=4, at_once=3, repacked=0.02)
    runs, conditions = by_block(files, counts), s.family(s.sizes(35, 20 * GB, 0.5), HUB)
    odds = s.zipf(700, 1.1)

    def over(chosen, inputs):
        return [t for r in chosen for t in cut(runs[r], inputs, conditions[r // 20])]

    work = s.campaign("reco", over(range(700), 2), 4 * HOUR / 3)
    work += s.campaign("phys", over(s.some(odds, 250), 5), HOUR)
    work += s.campaign("lite", over(s.some(odds, 150), 7), HOUR, day=0.5)
    work += s.campaign("jets", over(s.some(odds, 80), 4), HOUR, day=1)
    s.pool("grid", work / 3)
    s.pool("users", 300)
    s.event("campaign_broken", 1.5, 3, campaign="jets")
    for day in range(8):
        s.event("drives_down", day + 0.85, day + 1.1, count=3)
    s.urgent("conference", over(np.argsort(-odds)[:8], 6), 0.5 * HOUR, day=2.4)
    for group, day in s.crowd(600, 4.5):
        r = s.rng.choice(700, p=odds)
        part = s.stretch(runs[r], 5, 60)
        s.request(group, cut(part, s.rng.choice([1, 1, 3, 10]), conditions[r // 20]), day)
    return s


def weather(seed):
    """A weather archive, written by date in three tape families. A training set joins all three for
    each day, and a verification joins each forecast to five analyses. The GPUs are away for a day
    and a half. Users want time series, recent months and famous storms. Then a storm comes."""
    s = Site(seed, drives=20, rate=300 * MB, cartridge=5 * TB, cap=100 * TB)
    months, days = 240, 240 * 30
    month = np.arange(days) // 30
    growth = np.exp(np.linspace(-1, 0.6, days))  # the model's resolution rises over the years

    def stream(per_day, mean, stripe):
        size = s.sizes(days * per_day, mean, 0.3) * np.repeat(growth, per_day)
        ids = s.family(size, np.repeat(month, per_day), stripe, repacked=0.03)
        return ids.reshape(days, per_day)

    analysis, forecast, ensemble = (
        stream(4, 3 * GB, 1),
        stream(2, 25 * GB, 2),
        stream(6, 40 * GB, 3),
    )
    climate = s.family(s.sizes(12, 50 * GB, 0.1), HUB)
    odds = 0.5 * s.zipf(months, 1.3) + 0.5 * (r := 1 / np.arange(months, 0, -1)) / r.sum()

    def whole(d):
        return np.r_[analysis[d], forecast[d], ensemble[d], climate[month[d] % 12]]

    def check(d, f):
        return np.r_[f, analysis[d : min(d + 5, month[d] * 30 + 30), 0]]

    work = s.campaign("scores", [check(d, f) for d in range(days) for f in forecast[d]], HOUR)
    work += s.campaign("regrid", [t for d in range(days) for t in cut(ensemble[d], 3)], HOUR)
    s.pool("grid", work / 2.5)
    learn = [whole(d) for d in range(days * 2 // 3, days)]
    s.pool("gpu", s.campaign("training", learn, HOUR, pool="gpu") / 1.5)
    s.pool("users", 300)
    s.event("pool_down", 1, 2.5, pool="gpu")
    cases = [d for m in s.some(odds, 12) for d in range(m * 30 + 10, m * 30 + 15)]
    s.urgent("storm", [whole(d) for d in cases], 0.5 * HOUR, day=1.6)
    for group, day in s.crowd(700, 4.5):
        d, kind = s.rng.choice(months, p=odds) * 30 + s.rng.integers(30), s.rng.random()
        if kind < 0.25:  # one date in each of several years, a task for each
            tasks = cut(analysis[d::-360, 0][: s.rng.integers(3, 20)], 1)
        elif kind < 0.35:  # the same, averaged by one task
            tasks = [analysis[d::-360, 0][: s.rng.integers(3, 10)]]
        elif kind < 0.9:
            tasks = [check(d, f) for f in forecast[d]]
        else:
            tasks = [whole(d)]
        s.request(group, tasks, day)
    return s


def sky(seed):
    """A sky survey, written night by night with eight fields interleaved. One pass calibrates each
    exposure, a second stacks each field's exposures, and a late third subtracts neighbours. The
    stacking farm slows sixfold for two days. Users cut out fields. Each day brings an alert."""
    s = Site(seed, drives=16, rate=360 * MB, cartridge=6 * TB, cap=70 * TB)
    counts = np.clip(s.sizes(900, 120, 0.6), 12, 400).astype(int)
    block = np.repeat(np.arange(900), counts)
    files = s.family(s.sizes(len(block), 15 * GB, 0.2), block, stripe=2, at_once=8, repacked=0.01)
    fields, flats = by_block(files, counts), s.family(s.sizes(60, 40 * GB, 0.3), HUB)
    odds = s.zipf(900, 0.9)

    def pairs(f):
        return [fields[f][i : i + 2] for i in range(len(fields[f]) - 1)]

    every = [t for f in range(900) for t in cut(fields[f], 1, flats[f // 15])]
    work = s.campaign("calibrate", every, 0.4 * HOUR)
    work += s.campaign("subtract", [t for f in s.some(odds, 200) for t in pairs(f)], 900, day=1.2)
    s.pool("grid", work / 2.5)
    stacks = [t for f in s.some(odds, 450) for t in cut(fields[f], 20)]
    s.pool("farm", s.campaign("stack", stacks, 1.5 * HOUR, pool="farm") / 2)
    s.pool("users", 200)
    s.event("pool_slow", 0.8, 2.8, pool="farm", factor=6)
    for n in range(3):
        s.urgent(f"alert{n}", [t for f in s.some(odds, 3) for t in pairs(f)], 900, day=0.9 + n)
    for group, day in s.crowd(600, 4):
        f = s.rng.choice(900, p=odds)
        s.request(
            group, cut(s.stretch(fields[f], 4, 40), s.rng.choice([1, 4]), flats[f // 15]), day
        )
    return s


def biobank(seed):
    """Genomes by cohort, with their variant files in a second family. A realignment and a joint
    calling run beside users on the same pool. One group floods a pool of its own, which is down,
    with over a buffer of requests. One request in ten has a bad release. An outbreak is urgent."""
    s = Site(seed, drives=14, rate=400 * MB, cartridge=9 * TB, cap=80 * TB)
    counts = np.clip(s.sizes(500, 60, 0.7), 10, 180).astype(int)
    block = np.repeat(np.arange(500), counts)
    reads = by_block(s.family(s.sizes(len(block), 55 * GB, 0.3), block, 3, 2, 0.02), counts)
    calls = by_block(s.family(s.sizes(len(block), 6 * GB, 0.3), block, 1, 4, 0.02), counts)
    reference, odds = s.family(s.sizes(3, 30 * GB, 0.2), HUB), s.zipf(500, 1.0)

    def samples(c):
        return [np.r_[r, v, reference[c % 3]] for r, v in zip(reads[c], calls[c], strict=True)]

    work = s.campaign("realign", [t for c in range(500) for t in cut(reads[c], 1)], 1.2 * HOUR)
    work += s.campaign("joint", [t for c in range(500) for t in cut(calls[c], 30)], 2 * HOUR)
    work += s.campaign("phase", [t for c in s.some(odds, 120) for t in samples(c)], HOUR, day=0.4)
    s.pool("grid", work / 2.8)
    s.pool("cloud", 200)
    s.event("pool_down", 0.9, 2.6, pool="cloud")
    s.urgent("outbreak", [t for c in s.some(odds, 4) for t in samples(c)], 0.5 * HOUR, day=1.8)
    for _ in range(150):
        part = s.stretch(reads[s.rng.integers(500)], 12, 40)
        s.request("flood", cut(part, 2), s.rng.uniform(1, 1.2), pool="cloud")
    for group, day in s.crowd(500, 4):
        c = s.rng.choice(500, p=odds)
        tasks = s.stretch(samples(c), 2, 10) if s.rng.random() < 0.6 else [calls[c][:20]]
        name = s.request(group, tasks, day, pool="grid")
        if s.rng.random() < 0.1:
            s.event("campaign_broken", day, day + 1, campaign=name)
    return s


def beamlines(seed):
    """A light source. Eight beamlines reprocess their own experiments on their own pools, while
    a checksum pass reads half of everything. Three beamlines fall sick in turn. A quarter of the
    drives go for two days. Users fetch scans. Each day a running shift needs old ones."""
    s = Site(seed, drives=24, rate=300 * MB, cartridge=4 * TB, cap=60 * TB)
    experiments, darks = [], s.family(s.sizes(8, 25 * GB, 0.3), HUB)
    for line in range(8):
        counts = np.clip(s.sizes(120, 110, 0.8), 6, 300).astype(int)
        block = np.repeat(np.arange(120), counts) + 120 * line
        size = s.sizes(len(block), s.rng.uniform(8, 28) * GB, 0.6)
        experiments += by_block(s.family(size, block, 1 + line % 2, 2, 0.03), counts)
        tasks = [t for e in experiments[-120:] for t in cut(e, 1 + line, darks[line])]
        name = f"line{line}"
        s.pool(name, s.campaign(name, tasks, 0.7 * HOUR, day=line / 8, pool=name) / 2)
    odds = s.zipf(960, 0.9)
    checked = [t for e in np.sort(s.rng.permutation(960)[:480]) for t in cut(experiments[e], 1)]
    s.pool("grid", s.campaign("verify", checked, 600) / 2 + 100)
    s.pool("users", 300)
    s.event("pool_down", 0.7, 1.9, pool="line1")
    s.event("campaign_broken", 1.3, 2.5, campaign="line4")
    s.event("pool_slow", 2, 3, pool="line6", factor=8)
    s.event("drives_down", 1.5, 3.5, count=6)
    for n in range(3):
        tasks = [t for e in s.some(odds, 3) for t in cut(experiments[e], 5, darks[e // 120])]
        s.urgent(f"shift{n}", tasks, 1_200, day=1.1 + n)
    for group, day in s.crowd(800, 4, groups=50):
        e = s.rng.choice(960, p=odds)
        s.request(group, cut(s.stretch(experiments[e], 5, 50), s.rng.choice([1, 2, 50])), day)
    return s


def seismic(seed):
    """Ground motion from two networks, by week. A correlation joins each day of both to the next,
    in one chain of tasks, and a detection reads single files. The correlation has a bad release,
    and the users' pool is down for a morning. Users ask about famous days. Then a quake comes."""
    s = Site(seed, drives=10, rate=400 * MB, cartridge=8 * TB, cap=64 * TB)
    weeks, days = 700, 700 * 7
    week = np.arange(days) // 7

    def network(per_day, mean, stripe):
        size = s.sizes(days * per_day, mean, 0.4)
        return s.family(size, np.repeat(week, per_day), stripe, repacked=0.02).reshape(days, -1)

    land, sea, odds = network(10, 20 * GB, 2), network(5, 12 * GB, 1), s.zipf(weeks, 1.1)

    def window(d, k):
        both = slice(d, min(d + 2, week[d] * 7 + 7))
        return np.r_[land[both, 2 * k : 2 * k + 2].ravel(), sea[both, k]]

    windows = [window(d, k) for d in range(days) for k in range(5)]
    work = s.campaign("correlate", windows, 0.6 * HOUR)
    work += s.campaign("detect", cut(land[days // 3 :].ravel(), 1), 0.5 * HOUR, day=0.3)
    s.pool("grid", work / 2.5)
    s.pool("users", 200)
    s.event("campaign_broken", 1.2, 2, campaign="correlate")
    s.event("pool_down", 2.35, 2.55, pool="users")
    earlier = [d for w in s.some(odds, 6) for d in range(w * 7, w * 7 + 7)]
    s.urgent("quake", [np.r_[land[d], sea[d]] for d in earlier], 0.5 * HOUR, day=1.7)
    for group, day in s.crowd(500, 4):
        d = s.rng.choice(weeks, p=odds) * 7 + s.rng.integers(7)
        tasks = cut(s.stretch(land[d], 3, 10), 1) if s.rng.random() < 0.6 else [window(d, 0)]
        s.request(group, tasks, day)
    return s


def films(seed):
    """A broadcaster's archive, with files of very uneven size and one input a task. A migration
    reads all, on a pool that is away each working day. A thin pass makes subtitles, with a bad
    release. A third restores a few series slowly. Editors fetch whole series. Then news breaks."""
    s = Site(seed, drives=8, rate=360 * MB, cartridge=12 * TB, cap=60 * TB)
    counts = np.clip(s.sizes(600, 40, 1.0), 3, 200).astype(int)
    block = np.repeat(np.arange(600), counts)
    files = s.family(np.minimum(s.sizes(len(block), 36 * GB, 1.1), 400 * GB), block, 1, 2, 0.05)
    series, odds = by_block(files, counts), s.zipf(600, 1.0)
    s.pool("nights", s.campaign("migrate", cut(files, 1), 0.5 * HOUR, pool="nights") / 1.5)
    thin = files[s.rng.random(len(files)) < 0.1]
    s.pool("grid", s.campaign("subtitle", cut(thin, 1), 600, day=0.3) + 100)
    old = [t for e in s.some(odds, 40) for t in cut(series[e], 1)]
    s.pool("gpu", s.campaign("restore", old, 3 * HOUR, day=0.1, pool="gpu") / 3)
    s.pool("users", 200)
    for day in range(12):
        s.event("pool_down", day + 0.4, day + 0.65, pool="nights")
    s.event("campaign_broken", 1.1, 1.9, campaign="subtitle")
    s.urgent("news", [t for e in s.some(odds, 5) for t in cut(series[e], 1)], 900, day=1.5)
    for group, day in s.crowd(300, 3.5, groups=12):
        s.request(group, cut(s.stretch(series[s.rng.choice(600, p=odds)], 3, 40), 1), day)
    return s


def radio(seed):
    """A radio telescope, whose observations are striped over eight cartridges. Imaging takes
    sixteen sub-bands and a calibrator, and a search takes every third file. A second imaging
    starts late, and fails at first. Half of the drives go for a day. A transient is urgent."""
    s = Site(seed, drives=16, rate=300 * MB, cartridge=6 * TB, cap=80 * TB)
    counts = 16 * np.clip(s.sizes(500, 6, 0.6), 1, 20).astype(int)
    block = np.repeat(np.arange(500), counts)
    files = s.family(s.sizes(len(block), 28 * GB, 0.2), block, stripe=8, repacked=0.01)
    seen, odds = by_block(files, counts), s.zipf(500, 0.8)
    calibrators = s.family(s.sizes(25, 60 * GB, 0.2), HUB)

    def images(chosen):
        return [t for o in chosen for t in cut(seen[o], 16, calibrators[o // 20])]

    work = s.campaign("image", images(s.some(odds, 400)), 0.8 * HOUR)
    work += s.campaign("deep", images(s.some(odds, 80)), 1.5 * HOUR, day=0.9)
    s.pool("grid", work)
    s.pool("gpu", s.campaign("search", cut(files[::3], 1), 1_200, pool="gpu") / 2)
    s.pool("users", 150)
    s.event("campaign_broken", 0.9, 1.4, campaign="deep")
    s.event("drives_down", 1.8, 2.8, count=8)
    s.urgent("transient", images(s.some(odds, 4)), 0.5 * HOUR, day=2.1)
    for group, day in s.crowd(300, 3.5, groups=20):
        o = s.rng.choice(500, p=odds)
        s.request(group, cut(s.stretch(seen[o], 4, 32), s.rng.choice([1, 16])), day)
    return s


WORKLOADS = {
    w.__name__: w for w in (trains, weather, sky, biobank, beamlines, seismic, films, radio)
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("name", nargs="?", choices=WORKLOADS)
    parser.add_argument("out", nargs="?", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--without", nargs="+", default=[], choices=["requests", "sickness", "urgent"]
    )
    parser.add_argument("--list", action="store_true")
    args = parser.parse_args()
    if args.list:
        print("\n".join(WORKLOADS))
    elif args.out is None:
        parser.error("give NAME and OUT_DIR, or --list")
    else:
        print(json.dumps(WORKLOADS[args.name](args.seed).save(args.out, args.without)))
